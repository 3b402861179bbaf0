package mesh

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

const (
	// hopCost is added for each trunk, since every hop loses packets and takes some time of its own.
	hopCost = 1500 * time.Microsecond
	// A round trip that is more than longestQueue above its least is no passing queue: the trunk lags.
	longestQueue = 300 * time.Millisecond
	// A trunk that goes down twice within flapSpan costs flapCost more until it has been up that long.
	flapSpan = 10 * time.Second
	flapCost = time.Second
	// A trunk that comes back costs the same for returnSpan, since each time that it fails under a tree takes keyframes.
	returnSpan = 2400 * time.Millisecond

	// A path may be so much longer to go round a trunk that would lower a source's layers, or those of the speaker,
	// or that loses much, or that would shed the source altogether.
	loweredCost = 300 * time.Millisecond
	speakerCost = 700 * time.Millisecond
	lossyCost   = 900 * time.Millisecond
	shedCost    = 10 * time.Second

	// Loss is judged in batches of lossBatch packets, batchGap apart or more. A trunk is lossy once their loss beyond
	// heavyLoss adds up to lossyExcess. One burst or outage cannot do that, since a batch adds mostExcess at most.
	// It is sound again when soundBatches or more, over soundSpan, have less than lightLoss on average.
	lossBatch               = 40
	batchGap                = 40 * time.Millisecond
	heavyLoss, lightLoss    = 0.1, 0.05
	lossyExcess, mostExcess = 0.45, 0.2
	soundBatches            = 4
	soundSpan               = 3 * time.Second
)

// cost is what is advertised for a trunk. Its delay follows the measured delay only in large
// steps, so that noise moves no tree.
type cost struct {
	delay           time.Duration
	lastDown, until mono.Time
	loss            lossWatch
	bars            Bars

	// From the cluster file:
	stated   cluster.Trunk
	terminal bool // see advert
	bypassed bool // another path joins its ends
}

type lossWatch struct {
	lossy   bool
	sum     float64 // of the excess; while it is lossy, of the batches' loss
	batches int
	since   mono.Time
	lookAt  mono.Time
}

// follow judges a link's latest batch, if one is due.
func (w *lossWatch) follow(now mono.Time, p *Peer) {
	if now < w.lookAt {
		return
	}
	loss, ok := p.Link.TakeLoss(lossBatch)
	if !ok {
		return
	}
	w.lookAt = now.Add(batchGap)
	if !w.lossy {
		w.sum = max(0, w.sum+min(loss-heavyLoss, mostExcess))
		// The sources leave a flooded trunk, and later batches would be seconds apart.
		if w.sum >= lossyExcess || w.sum > 0 && p.Link.Flooded() {
			*w = lossWatch{lossy: true, since: now}
			p.mesh.changed = true
			p.mesh.config.Log.Info("trunk loses too much, so trees go round it", "peer", p.Name)
		}
		return
	}
	w.sum, w.batches = w.sum+loss, w.batches+1
	if w.batches >= soundBatches && now.Sub(w.since) >= soundSpan {
		*w = lossWatch{lossy: w.sum >= lightLoss*float64(w.batches), since: now}
		if !w.lossy {
			p.mesh.config.Log.Info("trunk loses little again", "peer", p.Name)
		}
	}
}

func (c *cost) wentDown(now mono.Time) {
	if now.Sub(c.lastDown) < flapSpan {
		c.until = now.Add(flapSpan)
	}
	c.lastDown = now
}

func (c *cost) cameUp(now mono.Time) {
	if c.lastDown != 0 {
		c.until = max(c.until, now.Add(returnSpan))
	}
}

// inherit takes the figures of the trunk's present advertiser, so that a takeover changes nothing.
func (c *cost) inherit(end *trunkEnd) {
	if end.delay < flapCost {
		c.delay = end.delay
	}
	c.bars, c.loss = end.bars, lossWatch{lossy: end.lossy}
}

// measuredDelay leaves out queues. The least round trip does that, but is seconds behind one that climbs.
func measuredDelay(l *link.Link) time.Duration { return max(l.LeastRTT(), l.RTT()-longestQueue) / 2 }

// advertised takes the measured delay, or zero for none, and returns zero while it knows of none.
// The trunk of a gateway that is unsteady costs as much as one that flaps.
func (c *cost) advertised(now mono.Time, measured time.Duration, unsteady bool) time.Duration {
	shorter := measured < c.delay-c.delay/20-time.Millisecond
	longer := measured > c.delay+c.delay/5+3*time.Millisecond
	if measured > 0 && (c.delay == 0 || shorter || longer) {
		c.delay = max(measured, time.Microsecond)
	}
	if (unsteady || now < c.until) && c.delay > 0 {
		return c.delay + flapCost
	}
	return c.delay
}
