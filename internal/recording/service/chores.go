package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/recording/replica"
)

const (
	// settle is how long after its time a live piece is compared with the other copies'. By then its neighbours are saved too.
	settle = 2*recording.PieceSpan + lateness
	// longestWait is how long the webhook is not told of an incomplete recording, while relays that may have the rest are away.
	longestWait = 10 * time.Minute
)

// chores is a holder's work on the disk and the network. Repairs wait for neither the bucket nor the webhook.
type chores struct {
	repairs, deliveries lane
	comparisons         map[cluster.RelayID]*comparison
	receipt             *receipt // or nil

	// These belong to the round of repairs.
	readers map[cluster.RelayID]*reader
	traces  []recording.Trace // that have been sought

	// These belong to the round of deliveries.
	upload   *bucket.Upload
	lookedAt time.Time // for a stop in the bucket
}

// lane runs one round at a time.
type lane struct {
	busy              bool
	cancel            context.CancelFunc
	beganAt, warnedAt time.Time
	// failure is the last round's. All have failed since failingSince.
	failure      error
	failingSince time.Time
}

// plan is what a round goes by.
type plan struct {
	held    *replica.Replica
	rank    int
	sources []source
	until   time.Duration // on the recording's clock
	// unattended has the windows in which no relay can have recorded.
	unattended recording.Windows
	// unmet names the holders that have not answered since a restart, which came before this copy was finished.
	unmet  []string
	mayEnd bool
	// final says that what is missing is no longer waited for.
	final    bool
	readyFor time.Duration
}

type source struct {
	cluster.Relay
	status
}

// jointAccount is that of all the copies together.
func jointAccount(sources []source) (joint recording.Account) {
	for _, s := range sources {
		joint.Merge(s.Meta.Account)
	}
	return joint
}

func (c *chores) lanes() []*lane {
	lanes := []*lane{&c.repairs, &c.deliveries}
	for _, comparison := range c.comparisons {
		lanes = append(lanes, &comparison.lane)
	}
	return lanes
}

func (c *chores) busy() bool {
	return slices.ContainsFunc(c.lanes(), func(l *lane) bool { return l.busy })
}

func (l *lane) stop() {
	if l.cancel != nil {
		l.cancel()
	}
}

func (l *lane) behind() bool { return l.failure != nil || l.busy && time.Since(l.beganAt) > settle }

// stuck gives the failure, if it has lasted.
func (l *lane) stuck() error {
	if time.Since(l.failingSince) < lingerFor {
		return nil
	}
	return l.failure
}

// sources gives the other holders, and then this one if it has a copy.
func (j *job) sources(reach *reach) (all []source) {
	for _, relay := range j.holders(reach) {
		all = append(all, source{relay, j.peers[relay.ID].status})
	}
	if self, _ := reach.layout.Find(j.Self); j.held.Load() != nil {
		all = append(all, source{self, j.status()})
	}
	return all
}

func (j *job) startChores(ctx context.Context, reach *reach) {
	p := plan{held: j.held.Load(), rank: j.rank(j.Self), until: recording.Forever, readyFor: time.Since(j.changedAt)}
	if p.held == nil {
		return
	}
	all := j.sources(reach)
	own := all[len(all)-1]
	due := recording.Before(endOf(all)).Without(own.Meta.Covers)
	adds := func(s source) bool { return s.Meta.Covers.Within(due) != nil }
	p.sources = slices.SortedStableFunc(slices.Values(all[:len(all)-1]), func(a, b source) int {
		return cmp.Or(last(!adds(a), !adds(b)), last(a.Unfit, b.Unfit), last(a.Region != own.Region, b.Region != own.Region))
	})
	if own.Running > 0 {
		p.until = own.Clock - settle
	}
	p.unmet = j.unmet(reach)
	j.startComparisons(ctx, p)
	p.mayEnd = own.Meta.State != recording.Live && j.heardAll(reach) && !j.uncompared(reach, 0) && (own.Meta.Lacking() != nil || !awaitsLarger(reach, all)) &&
		!slices.ContainsFunc(p.sources, func(s source) bool { return s.Meta.State == recording.Live && !s.Unfit })
	p.final = j.allPresent(reach) && !j.mayCloseGap(reach) && p.readyFor > lingerFor || p.readyFor > longestWait
	if own.Running > 0 {
		p.unattended = j.unattended(reach, all, recording.Before(p.until-settle))
	} else if p.mayEnd {
		p.unattended = j.unattended(reach, all, recording.Before(recording.Forever))
	}
	j.startRound(ctx, &j.chores.repairs, func(ctx context.Context) error { return cmp.Or(j.repair(ctx, p), p.held.Save()) })
	if r := j.chores.receipt; !r.isFor(own.Meta) || !told(own.Meta, r.record.State) || time.Since(r.at) > rarely {
		j.startRound(ctx, &j.chores.deliveries, func(ctx context.Context) error { return j.deliver(ctx, p) })
	}
}

func (j *job) startRound(ctx context.Context, l *lane, work func(context.Context) error) {
	if l.busy || time.Since(l.beganAt) < briskly*3/4 {
		return
	}
	ctx, l.cancel = context.WithCancel(ctx)
	l.busy, l.beganAt = true, time.Now()
	j.running.Go(func() {
		err := work(ctx)
		j.mu.Lock()
		defer j.mu.Unlock()
		if err != nil && !errors.Is(err, context.Canceled) && time.Since(l.warnedAt) > time.Minute {
			l.warnedAt = time.Now()
			j.Log.Warn("a recording was not copied, which is tried again", "meeting", j.info.Meeting, "recording", j.info.ID, "error", err)
		}
		l.cancel()
		if l.failure == nil {
			l.failingSince = l.beganAt
		}
		l.busy, l.failure = false, err
	})
}

// last orders those for which something holds behind the rest.
func last(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
