package session

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// virtualRig runs stores on virtual time, over a network that loses nothing unless it is cut.
type virtualRig struct {
	t       *testing.T
	now     mono.Time
	layout  *cluster.Layout
	relays  []*virtualRelay
	random  *rand.ChaCha8
	unaware bool // paths seem to lead to all relays, so that none is given up
	// carry and sync run the delivery of a datagram and the end of a commit: at once, unless a test replaces them.
	carry func(from, to *virtualRelay, deliver func())
	sync  func(write func())
}

type virtualRelay struct {
	cluster.Relay
	store   *Store // nil while it is down
	disk    [][]byte
	cut     bool // from all that are not
	alone   bool // cut from all
	paused  bool
	misled  bool          // it takes the last relay to be out of reach
	removed bool          // from the cluster file
	unsure  bool          // whether it has been
	clock   time.Duration // how far its monotonic clock is from the rig's
	turnAt  mono.Time
}

// newVirtual lays out a chain of regions of these sizes, whose relays are all down.
func newVirtual(t *testing.T, sizes ...int) *virtualRig {
	r := &virtualRig{t: t, now: mono.Time(time.Hour), random: rand.NewChaCha8([32]byte{1}), layout: &cluster.Layout{}}
	r.carry, r.sync = func(_, _ *virtualRelay, deliver func()) { deliver() }, func(write func()) { write() }
	for region, size := range sizes {
		for range size {
			r.relays = append(r.relays, &virtualRelay{Relay: cluster.Relay{ID: cluster.RelayID(len(r.relays) + 1), Region: region}})
		}
	}
	r.reload()
	return r
}

func startVirtual(t *testing.T, sizes ...int) *virtualRig {
	r := newVirtual(t, sizes...)
	r.start(r.relays...)
	r.run(time.Second)
	return r
}

// reload gives every running relay a new file, with those that are not removed.
func (r *virtualRig) reload() {
	r.layout = &cluster.Layout{Epoch: r.layout.Epoch + 1}
	last := -1
	for _, relay := range r.relays {
		if relay.removed {
			continue
		}
		if relay.Region != last {
			last, r.layout.Regions = relay.Region, append(r.layout.Regions, cluster.Region{})
			if added := len(r.layout.Regions) - 1; added > 0 {
				r.layout.Trunks = append(r.layout.Trunks, cluster.Trunk{Between: [2]int{added - 1, added}})
			}
		}
		region := len(r.layout.Regions) - 1
		r.layout.Regions[region].Relays = append(r.layout.Regions[region].Relays, cluster.Relay{ID: relay.ID, Region: region, Zone: relay.Zone})
	}
	for _, relay := range r.relays {
		if relay.store != nil {
			relay.store.Reload(r.layout, []cluster.Key{{1}})
		}
	}
}

func (r *virtualRig) remove(relays ...*virtualRelay) {
	for _, relay := range relays {
		relay.store, relay.removed = nil, true
	}
	r.reload()
}

func (r *virtualRig) start(relays ...*virtualRelay) {
	for _, relay := range relays {
		send := func(id cluster.RelayID, payload []byte) {
			to, payload := r.relays[id-1], slices.Clone(payload)
			r.carry(relay, to, func() {
				if to.hears(relay) {
					to.store.HandleDatagram(relay.ID, payload)
				}
			})
		}
		save := func(commit quorum.Commit) {
			saver := relay.store
			r.sync(func() {
				if relay.store != saver {
					return
				}
				if commit.Snapshot {
					relay.disk = nil
				}
				relay.disk = append(slices.Clip(relay.disk), slices.Clone(commit.Data))
				saver.Saved(nil)
			})
		}
		var err error
		relay.store, err = New(Config{Layout: r.layout, Self: relay.ID, Keys: []cluster.Key{{1}}, Send: send, MayBeRemoved: func(mono.Time) bool { return relay.unsure }, Reaches: func(id cluster.RelayID) bool { return r.reaches(relay, r.relays[id-1]) }}, Driver{
			Now: func() mono.Time { return r.now.Add(relay.clock) }, Random: r.random, Wake: func() { relay.turnAt = 0 }, Save: save,
		}, relay.disk)
		must(r.t, err)
		relay.turnAt = 0
	}
}

func (r *virtualRelay) hears(from *virtualRelay) bool {
	return r.store != nil && !r.paused && r.cut == from.cut && !r.alone && !from.alone
}

func (r *virtualRig) reaches(from, to *virtualRelay) bool {
	return r.unaware || to.hears(from) && !to.removed && (!from.misled || to != r.relays[len(r.relays)-1])
}

// run gives turns to the stores that are due, 5 ms apart or more.
func (r *virtualRig) run(span time.Duration) {
	for end := r.now.Add(span); r.now < end; {
		awake := func(relay *virtualRelay) bool { return relay.store != nil && !relay.paused }
		for _, relay := range r.relays {
			if awake(relay) && relay.turnAt <= r.now {
				relay.turnAt = mono.Never
				due := relay.store.Turn().Add(-relay.clock)
				relay.turnAt = min(relay.turnAt, due)
			}
		}
		next := end
		for _, relay := range r.relays {
			if awake(relay) {
				next = min(next, relay.turnAt)
			}
		}
		r.now = max(next, r.now.Add(5*time.Millisecond))
	}
}

func (r *virtualRig) await(start func(done func(error))) error {
	outcome := errors.New("no answer")
	start(func(err error) { outcome = err })
	r.run(3 * time.Second)
	return outcome
}

func (r *virtualRig) write(s *Session, version uint64) error {
	return r.await(func(done func(error)) { s.Write(stateWith(version, 1), done) })
}

func (r *virtualRig) resume(on *virtualRelay, token string, events Events) (s *Session, version uint64, outcome error) {
	outcome = r.await(func(done func(error)) {
		var err error
		s, err = on.store.Resume(token, meeting, events, func(got State, err error) { version = got.View.Version; done(err) })
		must(r.t, err)
		s.InUse()
	})
	return s, version, outcome
}

// drop loses a session's connection, and returns its last token.
func (r *virtualRig) drop(s *Session) string {
	s.Detach()
	return s.Token()
}
