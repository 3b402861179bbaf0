package service

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/backfill"
	"trunkline/internal/recording/capture"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/mono"
)

const (
	// overdue is the age at which a sound will no longer come live.
	overdue = time.Second
	// mostDoubt is how much longer than its path a listing may have taken, each way. Its times are no surer than that.
	mostDoubt = 200 * time.Millisecond
)

// backfiller has a recorder compare its voices with their homes', and save what it lacks. The capture's goroutine drives it.
type backfiller struct {
	*recorder
	cancel   context.CancelFunc
	roundsAt mono.Time
	inTouch  map[cluster.RelayID]stretch
	homes    map[cluster.RelayID]*voiceHome

	taking sync.Mutex // guards taker
	taker  *capture.Capture
}

type stretch struct{ since, until mono.Time }

type voiceHome struct {
	listedAt mono.Time     // when it last had a voice
	done     chan struct{} // closed once its last round is
}

func (r *recorder) newBackfiller(c *capture.Capture, cancel context.CancelFunc) *backfiller {
	return &backfiller{recorder: r, cancel: cancel, taker: c, inTouch: map[cluster.RelayID]stretch{}, homes: map[cluster.RelayID]*voiceHome{}}
}

// advance begins a round with each home, once a second. A slow round holds up only its own home's next.
func (b *backfiller) advance(ctx context.Context, now mono.Time, follower *capture.Follower) {
	b.noteReach(now)
	for id := range follower.Homes {
		if b.homes[id] == nil {
			b.homes[id] = &voiceHome{done: make(chan struct{})}
			close(b.homes[id].done)
		}
		b.homes[id].listedAt = now
	}
	if now.Sub(b.roundsAt) < steadily {
		return
	}
	b.roundsAt = now
	for _, id := range slices.Sorted(maps.Keys(b.homes)) {
		select {
		case <-b.homes[id].done:
			if now.Sub(b.homes[id].listedAt) > backfill.Keep {
				delete(b.homes, id)
			} else {
				b.begin(ctx, id, now.Add(-overdue), false)
			}
		default:
		}
	}
}

// noteReach leaves a partition to the recorders beyond it. Their recording.Trace would take backfilled sound for a sign that their copy has come.
func (b *backfiller) noteReach(now mono.Time) {
	for _, relay := range b.reach.Load().relays {
		touch, met := b.inTouch[relay.ID]
		if !met || now.Sub(touch.until) >= capture.RecordsWithin {
			touch.since = now.Add(-capture.Tick)
		}
		b.inTouch[relay.ID] = stretch{touch.since, now}
	}
}

// finish begins a last round with each home, for all that a closed capture could have had live. It gives a function that waits for them.
func (b *backfiller) finish(ctx context.Context, closedAt mono.Time) (wait func()) {
	for id := range b.homes {
		b.begin(ctx, id, closedAt.Add(-b.Backbone.Delay(id)), true)
	}
	limit := time.AfterFunc(2*patience, b.cancel)
	return func() {
		defer limit.Stop()
		for _, home := range b.homes {
			<-home.done
		}
	}
}

func (b *backfiller) begin(ctx context.Context, id cluster.RelayID, until mono.Time, last bool) {
	since := b.inTouch[id].since
	if b.inTouch[id].until < b.tickedAt || until <= since {
		return
	}
	before, done := b.homes[id].done, make(chan struct{})
	b.homes[id].done = done
	b.running.Go(func() {
		defer close(done)
		<-before
		relay, _ := b.reach.Load().layout.Find(id)
		b.round(ctx, relay, stretch{since, until}, last)
	})
}

// round vouches for a home's voices as far as it has saved all that they have said. That takes back any break in them.
func (b *backfiller) round(ctx context.Context, home cluster.Relay, of stretch, last bool) {
	listing, shift, err := b.list(ctx, home.ID, of)
	if err != nil { // also from a release that keeps no sound
		return
	}
	var lacks []backfill.Span
	var samples []capture.Dated
	var whole recording.Windows
	b.withCapture(func(c *capture.Capture) { lacks = c.Lacks(listing) })
	packets := b.fetchSound(ctx, home.ID, lacks, shift)
	b.withCapture(func(c *capture.Capture) {
		samples, whole = c.Backfill(packets), c.Whole(listing, mono.Time(b.origin.Load()))
	})
	if (samples != nil || last) && !b.saveAfter(ctx, of.until, samples) {
		return
	}
	whole = whole.Within(recording.Millis(0, recording.StartOf(int(b.awaited.Load()))))
	b.held.Update(func(m *replica.Meta) { m.Followed = m.Followed.With(recording.ByRelay{home.Name: whole}) })
	if samples != nil {
		_ = b.held.Save() // or the next piece does
	}
}

func (b *backfiller) withCapture(do func(*capture.Capture)) {
	b.taking.Lock()
	defer b.taking.Unlock()
	do(b.taker)
}

// list gives a listing on this relay's clock, and what that adds to the home's. It asks again if it was slow.
func (b *backfiller) list(ctx context.Context, home cluster.RelayID, of stretch) (backfill.Listing, time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		delay, askedAt := b.Backbone.Delay(home), mono.Now()
		q := backfill.Question{Meeting: b.info.Meeting, Oldest: askedAt.Sub(of.since) + delay, Newest: askedAt.Sub(of.until) + delay}
		text, _ := json.Marshal(request{Sound: q.Encode(), Compares: true}) // of plain data
		data, unread := b.transfer.Get(ctx, home, text)
		listing, damaged := backfill.ParseListing(data)
		half := mono.Now().Sub(askedAt) / 2
		if err := cmp.Or(unread, damaged); err != nil || half-delay <= mostDoubt {
			shift := askedAt.Add(half).Sub(listing.Now)
			listing.Shift(shift)
			return listing, shift, err
		}
	}
}

// fetchSound gives as much as it can get.
func (b *backfiller) fetchSound(ctx context.Context, home cluster.RelayID, lacks []backfill.Span, shift time.Duration) (packets []backfill.Packet) {
	for spans := range slices.Chunk(lacks, backfill.MostSpans) {
		data, unread := b.fetch(ctx, home, request{Sound: backfill.Question{Meeting: b.info.Meeting, Spans: spans}.Encode()})
		more, damaged := backfill.ParsePackets(data, shift)
		if unread != nil || damaged != nil {
			break
		}
		packets = append(packets, more...)
	}
	return packets
}

// saveAfter waits for the writer to pass a time, so that the samples find their places among the live ones. It fails only for good.
func (b *backfiller) saveAfter(ctx context.Context, at mono.Time, samples []capture.Dated) bool {
	pieces := batch{}
	for _, s := range samples {
		s.Vantage, at = recording.Vantage(b.vantage.Load()), max(at, s.Date)
		pieces.add(b.timeOf(s.Date), s.Sample)
	}
	for int(b.awaited.Load()) <= recording.WindowOf(b.timeOf(at)) {
		if !mono.Sleep(ctx, capture.Tick) {
			return false
		}
	}
	return !slices.ContainsFunc(slices.Sorted(maps.Keys(pieces)), func(window int) bool { return !b.save(ctx, pieces[window]) })
}
