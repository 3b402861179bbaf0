package moderation

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/agenda"
	"trunkline/internal/membership"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation/decision"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// noticeAfter is how long the backbone takes to see that a path has come or gone.
const noticeAfter = 600 * time.Millisecond

// world is some stores on virtual time, with a network and disks that fail. The test plays the log of members.
type world struct {
	*rand.Rand
	t      testing.TB
	now    mono.Time
	agenda agenda.Agenda[func()]
	layout *cluster.Layout
	relays []*relay
	voters []cluster.RelayID
	era    uint64
	loss   float64
	jitter time.Duration // it reorders
	// path gives the delay between two regions, and how many times loss applies.
	path func(from, to int) (time.Duration, int)
	// late is the share of datagrams that are held up for seconds.
	late float64
	// lose, if set, picks datagrams of the log of decisions.
	lose func(from, to *relay, datagram []byte) bool
	// unpushed, if set, gets none of the ledger's datagrams.
	unpushed *relay
	// learnt, if set, is told of each change of a participant's rulings on any relay.
	learnt func(r *relay, meeting, participant string)
}

type relay struct {
	*world
	cluster.Relay
	store        *Store // nil while it is down
	rulings, log disklog.Contents
	diskFails    bool
	ledgerFails  bool // only its rulings are not saved
	skew         time.Duration
	side         int
	deaf         bool // it sends, and hears nothing
	cedes        bool // it is out of touch, whomever it reaches
	pausedUntil  mono.Time
	wakeAt       mono.Time
	away         []cluster.RelayID
}

func newWorld(t testing.TB, seed uint64, regions ...int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, now: mono.Time(time.Hour), layout: new(cluster.Layout), era: 1}
	w.path = func(from, to int) (time.Duration, int) {
		return 40 * time.Millisecond * time.Duration(min(1, max(from-to, to-from))), 1
	}
	for i, size := range regions {
		region := cluster.Region{Name: fmt.Sprint("region-", i)}
		for range size {
			r := &relay{world: w, Relay: cluster.Relay{ID: cluster.RelayID(len(w.relays) + 1), Name: fmt.Sprint("relay-", len(w.relays)+1), Region: i}}
			w.relays, region.Relays = append(w.relays, r), append(region.Relays, r.Relay)
		}
		if w.layout.Regions = append(w.layout.Regions, region); i > 0 {
			w.layout.Trunks = append(w.layout.Trunks, cluster.Trunk{Between: [2]int{i - 1, i}})
		}
	}
	w.voters = membership.FirstVoters(w.layout.Relays())
	return w
}

// begin starts every relay, and waits for a leader.
func (w *world) begin() *world {
	for _, r := range w.relays {
		r.start()
	}
	w.run(6 * time.Second)
	return w
}

func (w *world) within(span time.Duration) time.Duration { return time.Duration(w.Int64N(int64(span))) }

func (w *world) after(wait time.Duration, task func()) { w.agenda.Add(w.now.Add(wait), task) }

func (w *world) run(span time.Duration) { w.runUntil(span, func() bool { return false }) }

func (w *world) runUntil(span time.Duration, over func() bool) {
	end := w.now.Add(span)
	for w.agenda.Next() <= end {
		if over() {
			return
		}
		w.now = w.agenda.Next()
		w.agenda.Take()()
	}
	w.now = end
}

func (w *world) any() *relay { return w.relays[w.IntN(len(w.relays))] }

func (w *world) leader() *relay {
	for _, r := range w.relays {
		if r.store != nil && r.store.Deciding().Leads && !r.deaf {
			return r
		}
	}
	return nil
}

func (r *relay) linked(other *relay) bool {
	return other.store != nil && other.side == r.side && !r.deaf && !other.deaf && other.pausedUntil <= r.now
}

// notice follows each change of the network.
func (w *world) notice() {
	for _, r := range w.relays {
		w.after(noticeAfter/2+w.within(noticeAfter), func() {
			r.away = nil
			for _, other := range w.relays {
				if other != r && !r.linked(other) {
					r.away = append(r.away, other.ID)
				}
			}
		})
	}
}

func (r *relay) view() decision.View {
	view := decision.View{Voters: r.voters, Era: r.era, Layout: r.layout, Away: r.away, InTouch: !r.cedes && membership.InTouch(r.layout, r.voters, r.away)}
	first := slices.IndexFunc(r.voters, func(id cluster.RelayID) bool { return !slices.Contains(r.away, id) })
	view.Founds = first >= 0 && r.voters[first] == r.ID
	return view
}

func (r *relay) start() {
	var store *Store
	save := func(disk *disklog.Contents, commit quorum.Commit, saved func(error)) {
		data := slices.Clone(commit.Data)
		r.after(time.Millisecond+r.within(20*time.Millisecond), func() {
			err := errors.New("the disk is full")
			if r.store == store && !r.diskFails && (!r.ledgerFails || disk != &r.rulings) {
				if err = nil; commit.Snapshot {
					*disk = disklog.Contents{}
				}
				disk.Frames = append(slices.Clip(disk.Frames), data)
			}
			r.do(store, func() { saved(err) })
		})
	}
	store, err := New(Config{
		Layout: r.layout, Self: r.ID, View: r.view, Region: r.layout.Regions[r.Region].Name, Log: slog.New(slog.DiscardHandler),
		SendRulings: r.sender((*Store).HandleRulings, false), SendDecisions: r.sender((*Store).HandleDecisions, true),
	}, Driver{
		Now: func() mono.Time { return r.now }, Random: rand.New(rand.NewPCG(r.Uint64(), 0)), Wake: func() { r.wake(store, r.now) },
		Date: func(at mono.Time) ledger.Date {
			return ledger.DateOf(time.Unix(1_800_000_000, 0).Add(at.Sub(0) + r.skew))
		},
		Save:    func(commit quorum.Commit) { save(&r.rulings, commit, store.Saved) },
		SaveLog: func(frame []byte) { save(&r.log, quorum.Commit{Data: frame, Snapshot: true}, store.LogSaved) },
	}, r.rulings, r.log)
	if err != nil {
		r.t.Fatal(err)
	}
	r.store, r.wakeAt, r.pausedUntil, r.away = store, mono.Never, 0, nil
	store.SetWatcher(r)
	r.wake(store, r.now)
	r.notice()
}

func (r *relay) crash() {
	r.store = nil
	r.notice()
}

func (r *relay) pause(span time.Duration) {
	r.pausedUntil = max(r.pausedUntil, r.now.Add(span))
	r.notice()
	r.after(span, r.notice)
}

// do gives a process an input, once it runs.
func (r *relay) do(store *Store, input func()) {
	switch {
	case store == nil || r.store != store:
	case r.now < r.pausedUntil:
		r.agenda.Add(r.pausedUntil, func() { r.do(store, input) })
	default:
		input()
	}
}

func (r *relay) wake(store *Store, at mono.Time) {
	if r.store != store || at >= r.wakeAt {
		return
	}
	r.wakeAt = at
	r.agenda.Add(at, func() {
		r.do(store, func() {
			if r.wakeAt == at {
				r.wakeAt = mono.Never
				r.wake(store, max(store.Turn(), r.now+1))
			}
		})
	})
}

func (r *relay) sender(handle func(*Store, cluster.RelayID, []byte), logs bool) func(cluster.RelayID, []byte) {
	return func(id cluster.RelayID, payload []byte) {
		to, payload := r.relays[id-1], slices.Clone(payload)
		if len(payload) > quorum.MaxPacket {
			r.t.Errorf("a datagram has %d bytes", len(payload))
		}
		if to.side != r.side || to.deaf || logs && r.lose != nil && r.lose(r, to, payload) || !logs && to == r.unpushed {
			return
		}
		for range 1 + r.IntN(101)/100 {
			delay, hops := r.path(r.Region, to.Region)
			delay += 100*time.Microsecond + r.within(r.jitter+1)
			if r.Float64() < r.late {
				delay += r.within(20 * time.Second)
			}
			if r.Float64() >= r.loss*float64(hops) {
				r.after(delay, func() { to.do(to.store, func() { handle(to.store, r.ID, payload) }) })
			}
		}
	}
}

func (r *relay) Ruled(meeting, participant string) {
	if r.learnt != nil && r.store != nil {
		r.learnt(r, meeting, participant)
	}
}

func (*relay) NewVersion(string)            {}
func (*relay) Retry()                       {}
func (*relay) ListChanged(string, HostList) {}

// call starts a request to the API. Its outcome is unknown until it is over.
func (r *relay) call(request Request) (o *Outcome, over *bool) {
	o, over = &Outcome{Err: ErrUnknown}, new(bool)
	request.Arrived = r.now
	if request.Meeting == "" {
		request.Meeting = "m"
	}
	r.store.Call(request, func(outcome Outcome) { *o, *over = outcome, true })
	return o, over
}

func (r *relay) ask(request Request) Outcome {
	o, over := r.call(request)
	r.runUntil(time.Minute, func() bool { return *over })
	return *o
}

func (r *relay) must(request Request) uint64 {
	r.t.Helper()
	o := r.ask(request)
	if o.Err != nil {
		r.t.Fatalf("%s through %s: %v", request.Type, r.Name, o.Err)
	}
	return o.Version
}

// read is linearizable.
func (r *relay) read(request Request) Reading {
	r.t.Helper()
	err, over := ErrUnknown, false
	r.store.Refresh("m", func(failure error) { err, over = failure, true })
	if r.runUntil(time.Minute, func() bool { return over }); err != nil {
		r.t.Fatalf("a read through %s: %v", r.Name, err)
	}
	reading, _ := r.store.Read("m", request.Message)
	return reading
}

func on(kind protocol.Type, participant string) Request {
	return Request{Message: &protocol.Message{Type: kind, Participant: participant, Kind: protocol.Microphone}}
}
