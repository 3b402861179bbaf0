// Package visitlog keeps who attended, and their troubles, in replicated streams, so that a report outlives any relay.
//
//   - A meeting is a topic. Each relay commits a Batch of its own connections at a time, so no record passes between writers.
//   - A connection is written when it opens and closes, and when its trouble has doubled. A bad hour thus costs a dozen entries.
//   - A stream that ends with connections open, and is not Last, shows a relay that failed. A reader can so say what it lacks.
//   - Records trickle beyond the next regions. A reader first has every relay Flush, which hurries them, and waits for all that the Marks name.
//   - Records go by date: after Retention, or up to an erasure. That is a record in a second topic, so no old disk undoes it.
//     A writer follows that topic, and writes its open connections anew. It may hear late, so a closing entry is whole by itself.
package visitlog

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/persist"
	"trunkline/internal/store/quorum"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits"
)

const (
	// logPath is within a relay's data directory.
	logPath = "visits/streams.log"
	// maxBytes gives one meeting 64 MiB.
	maxBytes = 256 << 20
	// maxInbox bounds the datagrams that wait for a turn.
	maxInbox = 8192
	// WriteEvery is how often a relay writes what has changed. Who has come or gone is written at every look.
	WriteEvery = 5 * time.Second
	lookEvery  = time.Second
	saveEvery  = 200 * time.Millisecond
	// parting is how long a relay that stops waits for its last batches to be saved.
	parting = 2 * saveEvery
	// pollEvery is how often a caller that waits looks again.
	pollEvery = 10 * time.Millisecond
)

// Config describes a Log.
type Config struct {
	Name, Region, Dir string
	// Sweep is visits.Tracker's.
	Sweep func(onlyNews bool, take func(visits.Sample))
	// Holds is too.
	Holds func(session [16]byte, serial uint64) bool
	// Date is the cluster's, and SteadyDate the one by which records expire.
	Date, SteadyDate func() time.Time
	// Reach gives no layout until the relay has started.
	Reach func() (layout *cluster.Layout, reachable, neighbours []cluster.Relay)
	// Send offers a datagram to the HandleDatagram of another relay.
	Send func(to cluster.RelayID, payload []byte)
	Log  *slog.Logger
}

// Log is one relay's part. Any goroutine may call its methods.
type Log struct {
	config              Config
	self                stream.ID // with no topic
	runner              *persist.Runner
	inbox               chan datagram
	reading             chan struct{} // has an item while a caller follows a meeting
	leaving, handedOver atomic.Bool

	mu                        sync.Mutex
	streams                   *stream.Node
	writers                   map[string]*writer    // by meeting
	debts                     map[uint64]*ownDebt   // by serial
	debtors                   map[stream.ID]*Debtor // as far as they have been read
	viewings                  map[viewing]mono.Time // that have been noted lately
	fetched                   string                // the meeting that a caller follows
	stood                     time.Duration         // since the last sweep
	last                      bool
	sweptAt, lookAt, expireAt mono.Time
}

type datagram struct {
	from    cluster.RelayID
	payload []byte
}

// Open reads the log in a data directory, and runs until Close.
func Open(config Config) (*Log, error) {
	disk, contents, err := disklog.Open(filepath.Join(config.Dir, logPath))
	if err != nil {
		return nil, err
	}
	disk.KeepSpare()
	if contents.Corrupt {
		config.Log.Error("the log of visits is damaged, so this relay fetches it from the others")
	}
	l := &Log{
		config: config, self: stream.ID{Relay: cluster.IDOf(config.Name), Boot: rand.Uint64() >> 15},
		inbox: make(chan datagram, maxInbox), reading: make(chan struct{}, 1), writers: map[string]*writer{}, debts: map[uint64]*ownDebt{}, viewings: map[viewing]mono.Time{}, sweptAt: mono.Now(),
	}
	l.runner = persist.New(persist.Config{
		Log: disk, Logger: config.Log, Contents: "records of visits", Turn: l.turn,
		Saved: func(err error) { l.do(func() { l.streams.Saved(mono.Now(), err) }) },
	})
	l.streams = stream.New(stream.Config{
		Self: l.self.Relay, Boot: l.self.Boot, Send: config.Send, MaxBytes: maxBytes, SaveEvery: saveEvery, Scrub: true, Discard: disk.Discard, Bulky: true,
		Trickles: func(topic string) bool { return strings.HasPrefix(topic, visitsOf) },
		Save:     func(frame []byte, snapshot bool) { l.runner.Save(quorum.Commit{Data: frame, Snapshot: snapshot}) },
	}, contents.Frames)
	l.runner.Start()
	return l, nil
}

// do runs a task under the lock, and asks for a turn.
func (l *Log) do(task func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	task()
	l.runner.Wake()
}

// HandleDatagram takes what another relay gave to Config.Send. It neither blocks nor keeps payload.
func (l *Log) HandleDatagram(from cluster.RelayID, payload []byte) {
	select {
	case l.inbox <- datagram{from, slices.Clone(payload)}:
		l.runner.Wake()
	default:
	}
}

func (l *Log) turn() mono.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := mono.Now()
	for range len(l.inbox) {
		d := <-l.inbox
		l.streams.Receive(now, d.from, d.payload)
	}
	if now >= l.lookAt {
		l.noteDelay(now)
		l.lookAt = now.Add(lookEvery)
		if layout, reachable, neighbours := l.config.Reach(); layout != nil {
			l.streams.SetUnreached(cluster.CountMembers(layout.Relays()) - cluster.CountMembers(reachable))
			l.streams.SetNeighbours(now, layout, neighbours)
			l.expire(now)
		}
		l.writeNews()
		l.writeDebts(now, false)
	}
	leaving := l.leaving.Load()
	if now.Sub(l.sweptAt) >= WriteEvery || leaving && !l.last {
		l.last = l.last || leaving
		l.sweep(now, "")
	}
	next := l.lookAt
	if leaving {
		l.handedOver.Store(l.streams.HandedOver(now))
		next = now.Add(pollEvery)
	}
	return min(next, l.streams.Advance(now))
}

// noteDelay sees from a late turn that the process has stood still.
func (l *Log) noteDelay(now mono.Time) {
	if late := now.Sub(l.lookAt); l.lookAt > l.sweptAt && late >= lookEvery {
		l.stood += late
	}
}

// HandedOver reports whether active relays have all that this one holds. Call it after the drain, until then. It does not block.
func (l *Log) HandedOver() bool {
	l.leaving.Store(true)
	l.runner.Wake()
	return l.handedOver.Load()
}

// Close writes what is left. All connections must have closed.
func (l *Log) Close() error {
	l.do(func() {
		l.last = true
		l.sweep(mono.Now(), "")
		l.writeDebts(mono.Now(), true)
	})
	l.await(parting, func() bool {
		return !l.streams.Saving() && !slices.ContainsFunc(l.streams.Topics(), func(topic string) bool { return !l.streams.Committed(topic, math.MaxUint64) })
	})
	return l.runner.Close()
}

// await calls done under the lock.
func (l *Log) await(patience time.Duration, done func() bool) (is bool) {
	for began := time.Now(); time.Since(began) < patience; {
		l.do(func() { is = done() })
		if is {
			return true
		}
		select {
		case <-l.runner.Stopping():
			return false
		case <-time.After(pollEvery):
		}
	}
	return false
}
