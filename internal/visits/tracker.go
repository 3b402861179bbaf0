// Package visits writes one record for each visit to a meeting: its relays, and when and why its pictures were bad.
//
// A record is in the memory of the client's relay. When the client moves, its next relay claims the record, and the
// last one writes it. A relay keeps what it has given until that is confirmed, so a fault can split a record, or repeat a part
// of it. After a crash, package orphans writes it. docs/visits.md describes them.
package visits

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/pack"
	"trunkline/internal/inquiry"
	"trunkline/internal/sys/logs"
)

const (
	// tick gathers the claims of clients that move together, and calmTick is for when none waits.
	tick     = 20 * time.Millisecond
	calmTick = time.Second
	// claimSize fills a question.
	claimSize = inquiry.MaxQuestion / 24
	// A claim is tried for claimPatience at a time, until the relay would have written its part itself.
	claimPatience = 2 * time.Second
	// parting is how long a relay that stops waits for the claims of those who have just moved.
	parting = 500 * time.Millisecond
)

// Config describes a Tracker.
type Config struct {
	Name string
	// Dir, if set, keeps across a restart which records were written at the stop.
	Dir    string
	Layout func() *cluster.Layout
	// ResumeSpan is how long a session outlives its connection.
	ResumeSpan time.Duration
	// Send offers a datagram to the HandleDatagram of another relay.
	Send func(to cluster.RelayID, payload []byte)
	Log  *slog.Logger
	// Written, if set, is given each record too. It must not block.
	Written func(Record)
	// Swept says that Sweep will be called, so closed connections wait for it.
	Swept bool
}

// Tracker holds a relay's open records. Any goroutine may call its methods.
type Tracker struct {
	config   Config
	wall     func() time.Time
	exchange *inquiry.Exchange
	wake     chan struct{}
	stop     func()
	running  sync.WaitGroup
	absences absences
	pauses   pauses

	mu        sync.Mutex
	bySession map[[16]byte][]*visit
	watched   map[*visit]struct{} // those that are closed, or lack an earlier part
	written   written             // by the processes before this one
	saved     int                 // how many of those the file has
	startedAt time.Time
	begun     uint64
	unswept   []*visit
}

// Start runs a Tracker until Close.
func Start(config Config) *Tracker {
	b := &Tracker{config: config, wall: time.Now, wake: make(chan struct{}, 1), bySession: map[[16]byte][]*visit{}, watched: map[*visit]struct{}{}}
	b.written, b.startedAt = b.readWritten(), time.Now()
	b.absences.bySender = map[sender]*absence{}
	b.saved = len(b.written)
	b.exchange = inquiry.New(config.Send, b.answer)
	ctx, stop := context.WithCancel(context.Background())
	b.stop = stop
	b.running.Go(func() { b.pauses.watch(ctx) })
	b.running.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-b.wake:
				time.Sleep(tick)
			case <-time.After(calmTick):
			}
			b.tend(ctx, false)
			b.absences.expire(config.ResumeSpan)
			b.saveWritten(nil)
		}
	})
	return b
}

func (b *Tracker) now() time.Time { return b.wall().UTC().Truncate(time.Millisecond) }

// HandleDatagram takes what another relay's Tracker sent. It does not block.
func (b *Tracker) HandleDatagram(from cluster.RelayID, payload []byte) {
	b.exchange.Handle(from, payload)
}

// Begin opens a connection's part of a record.
func (b *Tracker) Begin(arrival inspect.Arrival) inspect.Diary {
	v := newVisit(b, arrival)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bySession[v.session] = append(b.bySession[v.session], v)
	b.begun++
	v.serial = b.begun
	if b.config.Swept {
		b.unswept = append(b.unswept, v)
	}
	return v
}

// Close writes every record that no other relay claims at once. All connections must have closed.
func (b *Tracker) Close() {
	for began := time.Now(); b.expectsClaims() && time.Since(began) < parting; {
		time.Sleep(tick)
	}
	b.stop()
	b.running.Wait()
	b.saveWritten(b.tend(context.Background(), true))
}

func (b *Tracker) expectsClaims() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for v := range b.watched {
		if v.dueAt.Sub(v.closedAt) > claimPatience && v.now().Sub(v.closedAt) < claimPatience {
			return true
		}
	}
	return false
}

func (b *Tracker) watch(v *visit) {
	if slices.Contains(b.bySession[v.session], v) {
		b.watched[v] = struct{}{}
	}
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

func (b *Tracker) forget(v *visit) {
	delete(b.watched, v)
	b.bySession[v.session] = slices.DeleteFunc(b.bySession[v.session], func(other *visit) bool { return other == v })
	if len(b.bySession[v.session]) == 0 {
		delete(b.bySession, v.session)
	}
}

// tend makes the claims and writes the records that are due. It returns those.
func (b *Tracker) tend(ctx context.Context, last bool) (due []Record) {
	claims := map[cluster.RelayID][]*visit{}
	b.mu.Lock()
	for v := range b.watched {
		at := v.now()
		lacks := v.Previous != 0 && !v.connectedAt.IsZero() && at.Sub(v.connectedAt) < b.config.ResumeSpan && !v.refused && !v.given
		over := v.closed && (last || !at.Before(v.dueAt) && (!lacks || v.asked))
		switch {
		case v.asking:
		case over:
			b.forget(v)
			if v.hasRecord() {
				due = append(due, v.finish())
			}
		case lacks:
			v.asking, claims[v.Previous] = true, append(claims[v.Previous], v)
		case !v.closed:
			delete(b.watched, v)
		}
	}
	b.mu.Unlock()
	for relay, all := range claims {
		for some := range slices.Chunk(all, claimSize) {
			b.running.Go(func() { b.claim(ctx, relay, some) })
		}
	}
	slices.SortFunc(due, func(a, b Record) int { return a.Left.Compare(b.Left) })
	for _, record := range due {
		b.Write(record)
	}
	return due
}

// Write gives a record to the log and to Config.Written.
func (b *Tracker) Write(record Record) {
	b.config.Log.Info(logs.Visit, "visit", logged{record})
	if b.config.Written != nil {
		b.config.Written(record)
	}
}

// Holds reports whether a connection's part has been neither written nor handed on.
func (b *Tracker) Holds(session [16]byte, serial uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.bySession[session], func(v *visit) bool { return v.serial == serial })
}

// logged is JSON in a log of either format.
type logged struct{ Record }

func (l logged) String() string {
	text, _ := json.Marshal(l.Record) // it is plain data
	return string(text)
}

// claim fetches some visits' earlier parts from a relay, and then lets it forget them.
func (b *Tracker) claim(ctx context.Context, relay cluster.RelayID, visits []*visit) {
	ask := func(confirm bool) ([]byte, error) {
		question := pack.Writer{}.Bool(confirm)
		for _, v := range visits {
			question = question.Fixed(v.session[:]).Uint(uint64(v.incarnation))
		}
		if relay == cluster.IDOf(b.config.Name) {
			return b.answer(ctx, relay, question), nil
		}
		patience, cancel := context.WithTimeout(ctx, claimPatience)
		defer cancel()
		return b.exchange.Ask(patience, relay, question)
	}
	var parts [][]part
	var taken []*visit
	sent := time.Now()
	text, err := ask(false)
	received := time.Now()
	answered := err == nil && json.Unmarshal(text, &parts) == nil && len(parts) == len(visits)
	b.mu.Lock()
	for i, v := range visits {
		v.asking, v.asked = false, true
		if answered && !v.given { // or its next relay will make the same claim
			taken = append(taken, v)
			v.refused = len(parts[i]) == 0 // it has restarted, or has written its part
			for _, earlier := range slices.Backward(parts[i]) {
				v.follow(&earlier, earlier.skew(v.dateOf(sent), v.dateOf(received)))
			}
		}
		b.watch(v)
	}
	b.mu.Unlock()
	visits = taken
	if len(taken) > 0 {
		_, _ = ask(true) // or it writes them as well
	}
}

// answer gives, or forgets, each session's parts from before an incarnation, oldest first.
func (b *Tracker) answer(_ context.Context, _ cluster.RelayID, question []byte) []byte {
	r := pack.NewReader(question)
	confirmed, parts := r.Bool(), [][]part{}
	b.mu.Lock()
	for r.More() && r.OK() {
		session, incarnation, found := [16]byte(r.Fixed(16)), r.Uint(), []part{}
		for _, v := range slices.Clone(b.bySession[session]) {
			switch {
			case uint64(v.incarnation) >= incarnation:
			case confirmed && v.given:
				b.forget(v)
			case !confirmed:
				found = append(found, v.give())
			}
		}
		if id := fmt.Sprintf("%x", session); confirmed {
			delete(b.written, id)
		} else if left, known := b.written[id]; known {
			found = slices.Insert(found, 0, part{Record: Record{Joined: left, Left: left}, GivenAt: b.now(), Written: true})
		}
		parts = append(parts, found)
	}
	b.mu.Unlock()
	text, _ := json.Marshal(parts) // it is plain data
	return text
}
