// Package moderation holds what hosts have decided, and who is on stage or has a hand raised, for the whole cluster.
// It is the thin driver of packages ledger, decision and attendance. docs/moderation.md says what holds when.
//
// Every method may be called from any goroutine. Callbacks run one at a time on the store's
// goroutine, and may call the store.
package moderation

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/auth/access"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/store/moderation/decision"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/persist"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// FirstStartWait is how long relays that no file lists get to make themselves known to one with an empty disk.
const FirstStartWait = 500 * time.Millisecond

// maxInbox bounds the datagrams that wait for a turn.
const maxInbox = 8192

var errUnfetched = errors.New("no relay that keeps this meeting's rulings is in reach, so nothing was done")

// Config is what a Store needs.
type Config struct {
	// Joined says that the cluster ran before this relay was a member, so an empty disk shows no first start.
	Joined bool
	Layout *cluster.Layout
	Self   cluster.RelayID
	Dir    string // this relay's data directory
	// These offer datagrams to HandleRulings, HandleAttendance and HandleDecisions on another relay. They must not block.
	SendRulings, SendAttendance, SendDecisions func(to cluster.RelayID, payload []byte)
	// Listen leads to SetListener on the relays that serve a meeting. It must not block.
	Listen func(meeting string, listens bool)
	// Forbid, if set, is told of each ruling on a participant, under each name that they may go by, and must not block.
	// stops says whether that stops one of their sources. It calls the store, so call it only afterwards.
	Forbid func(meeting, participant string, stops func(kind media.Kind, host bool) bool)
	// Ended, if set, is told of each ending of a meeting, and its date. It must not block.
	Ended func(meeting string, unixMs uint64)
	// Pinned, if set, is told of the pin of each meeting that has a client or a recorder here, and gets version zero when there is none. It must not block.
	Pinned func(meeting string, version uint64, pin media.Pin)
	// Recorded, if set, is told when a meeting's recording may have begun, ended or been deleted, of a ruling on a sender, and of a
	// recorded meeting's first client here. It must not block. Unless rolling is nil, it has that called soon, when the recorders run.
	Recorded func(meeting string, rolling func())
	// View is decision.Config's, and must not block. Without it the relay is out of touch.
	View func() decision.View
	// Region is this relay's, and so that of the recordings which it starts.
	Region string
	// Issuers, if set, lists the identity providers, whose users have two names.
	Issuers func() []string
	Log     *slog.Logger
}

// Driver gives a Store its clocks, its disk and its turns.
type Driver struct {
	Now    func() mono.Time
	Date   func(mono.Time) ledger.Date // the wall clock's at an instant
	Random *rand.Rand
	// Save starts a commit, during a Turn. There is no other until Store.Saved.
	Save func(quorum.Commit)
	// SaveLog starts to replace the log of decisions, during a Turn. There is no other call until Store.LogSaved.
	SaveLog func(frame []byte)
	// Discard, if set, is ledger.Config's.
	Discard func(failure error) bool
	// Wake asks for a Turn. It must not block.
	Wake func()
	// FirstStartAt is ledger.Config's.
	FirstStartAt mono.Time
}

// Watcher is told of changes.
type Watcher interface {
	// Ruled says that a participant's standing may have changed, or everybody's if participant is empty.
	Ruled(meeting, participant string)
	// NewVersion says that a meeting's Version may have risen.
	NewVersion(meeting string)
	// Retry says that Knows may now have another answer.
	Retry()
	// ListChanged gives the list of a meeting that has a host here.
	ListChanged(meeting string, list HostList)
}

// Store is one relay's part.
type Store struct {
	handedOver atomic.Bool

	config   Config
	driver   Driver
	runner   *persist.Runner // nil unless it was opened
	writer   *persist.Writer // of the log of decisions; likewise
	close    func() error
	current  chan struct{}
	announce func() // closes current, once

	mu        sync.Mutex
	ledger    *ledger.Node
	decisions *decision.Node
	inbox     []func(mono.Time) // its inputs, which wait for a turn
	replacing map[string]bool   // the meetings whose recorders have a request under way
	board     *attendance.Board
	shown     shownTokens
	watcher   Watcher
	calls     []func() // to make without the lock
	waits     []wait
	lastKey   uint64
	issuers   []string // all since its start, as their users' sessions go on
	events    parsed[protocol.Event]
	lists     parsed[access.List]
	copies    map[string]*int // by recording
	assured   map[string]*assurance

	justUpgraded bool                      // its disk may be of release 0e3df26c, which had no log of decisions
	pinFollowers map[string]int            // by meeting
	unfetched    ordered.Map[string, bool] // the meetings whose pins an office waits for
}

// wait is a task that is due at an instant, or sooner once the store knows a meeting.
type wait struct {
	until   mono.Time
	meeting string // or empty
	task    func(now mono.Time, known bool)
}

// New starts a store from the rulings and the log of decisions on its disk. Config.Dir is not used.
func New(config Config, driver Driver, saved, log disklog.Contents) (s *Store, err error) {
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.View == nil {
		config.View = func() decision.View { return decision.View{} }
	}
	s = &Store{replacing: map[string]bool{}, config: config, driver: driver, current: make(chan struct{}), copies: map[string]*int{}, shown: shownTokens{newest: map[string][]shownToken{}}}
	s.events, s.lists, s.pinFollowers, s.assured = parsed[protocol.Event]{}, parsed[access.List]{}, map[string]int{}, map[string]*assurance{}
	s.justUpgraded = len(saved.Frames) > 0 && len(log.Frames) == 0
	s.noteIssuers()
	s.announce = sync.OnceFunc(func() { close(s.current) })
	s.board = attendance.New(attendance.Config{
		Listen: config.Listen, Send: config.SendAttendance, Date: func(now mono.Time) uint64 { return uint64(driver.Date(now)) },
		Changed: func(meeting string, roll attendance.Roll) {
			s.tell(func(w Watcher) { w.ListChanged(meeting, s.hostList(meeting, roll)) })
		},
	})
	s.ledger, err = ledger.New(ledger.Config{
		Layout: config.Layout, Self: config.Self, Random: driver.Random, Date: driver.Date, Send: config.SendRulings, Save: driver.Save,
		Past: pastOf(saved, config.Joined), Fetched: func() { s.tell(Watcher.Retry) }, Changed: s.changed, FirstStartAt: driver.FirstStartAt, Discard: driver.Discard,
		NeedsUpgrade: s.needsUpgrade,
	}, saved.Frames)
	if err != nil {
		return nil, err
	}
	s.decisions, err = decision.New(decision.Config{
		Self: config.Self, Random: driver.Random, Ledger: s.ledger, View: config.View, Aliases: s.aliases, Judge: s.draft, Committed: s.dateStops,
		Refusals: refusals, Kept: !log.Copied, Send: config.SendDecisions, Save: driver.SaveLog, Log: config.Log,
	}, slices.Concat(log.Frames...)) // there is one at most
	return s, err
}

// changed passes on a ruling that is news. The caller holds the lock.
func (s *Store) changed(r ledger.Ruling) {
	if r.Topic == ledger.Reused || r.Topic == ledger.Missed || r.Topic == ledger.WentLive && !s.ledger.Lookup(ledger.Question{Meeting: r.Meeting, Topic: ledger.Backstage}).Yes {
		return
	}
	if r.Topic == ledger.Cast {
		s.castChanged(r)
		return
	}
	if r.Topic == ledger.Part {
		s.partChanged(r)
		return
	}
	if r.Topic == ledger.Recording || r.Topic == ledger.RecordingDeleted || r.Topic == ledger.Ended {
		r.Participant = "" // it concerns everybody
		s.tellRecorders(r.Meeting)
	} else if mayStopSources(r.Topic) || r.Topic == ledger.Pinned {
		s.tellRecorders(r.Meeting)
	}
	s.board.Touch(r.Meeting)
	if r.Participant == "" && s.followsPin(r.Meeting) {
		s.tellPin(s.driver.Now(), r.Meeting)
	}
	if r.Topic == ledger.Ended {
		s.completeEnding(r)
		if s.config.Ended != nil {
			s.config.Ended(r.Meeting, uint64(r.At))
		}
	}
	if r.Participant != "" && s.config.Forbid != nil {
		others := s.subsOf(func() []ledger.Ruling { return nil }).otherNames(r.Participant)
		for _, name := range append(others, r.Participant) {
			s.config.Forbid(r.Meeting, name, func(kind media.Kind, host bool) bool { return s.stops(r, name, kind, host) })
		}
	}
	s.tell(func(w Watcher) {
		w.NewVersion(r.Meeting)
		w.Ruled(r.Meeting, r.Participant)
	})
}

func pastOf(log disklog.Contents, joined bool) ledger.Past {
	switch {
	case log.Corrupt || log.Copied || joined && len(log.Frames) == 0:
		return ledger.Lost
	case len(log.Frames) == 0:
		return ledger.Blank
	}
	return ledger.Kept
}

// Reload takes a changed layout.
func (s *Store) Reload(layout *cluster.Layout) {
	s.do(func(mono.Time) {
		s.noteIssuers()
		s.ledger.Reload(layout)
	})
}

// SetWatcher names the one Watcher.
func (s *Store) SetWatcher(watcher Watcher) { s.do(func(mono.Time) { s.watcher = watcher }) }

func (s *Store) tell(call func(Watcher)) {
	if watcher := s.watcher; watcher != nil {
		s.calls = append(s.calls, func() { call(watcher) })
	}
}

// Current is closed once the relay has caught up with the others after its start, however long that takes.
// Admit nobody before that.
func (s *Store) Current() <-chan struct{} { return s.current }

// Knows reports whether this relay has a meeting's rulings, and keeps them for a minute. If not, it fetches them.
func (s *Store) Knows(meeting string) bool {
	s.mu.Lock()
	known := s.ledger.Knows(s.driver.Now(), meeting)
	s.mu.Unlock()
	if !known {
		s.driver.Wake()
	}
	return known
}

// Use counts a client or an office in, with +1, or out. The meeting is fetched, and stays known while it has one.
func (s *Store) Use(meeting string, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, before := s.driver.Now(), s.ledger.Users(meeting)
	s.ledger.Use(now, meeting, change)
	if (before == 0 || before+change == 0) && s.ledger.Version(meeting) != 0 {
		s.tellPin(now, meeting)
	}
	if before == 0 && s.recordingOf(now, meeting).ID != "" {
		s.tellRecorders(meeting)
	}
}

// whenKnown runs a task once the store Knows a meeting, or has failed to fetch it. Both the caller and the task hold the lock.
func (s *Store) whenKnown(now mono.Time, meeting string, task func(mono.Time, error)) {
	s.waits = append(s.waits, wait{now.Add(quorum.Timeout), meeting, func(now mono.Time, known bool) {
		if known {
			task(now, nil)
		} else {
			task(now, errUnfetched)
		}
	}})
}

// at runs a task during the first turn from an instant on. Both the caller and the task hold the lock.
func (s *Store) at(due mono.Time, task func(mono.Time)) {
	s.waits = append(s.waits, wait{until: due, task: func(now mono.Time, _ bool) { task(now) }})
}

// endWaits runs the tasks that are due, in order, and those that they add. It returns when the next is, and whether any ran.
func (s *Store) endWaits(now mono.Time) (next mono.Time, ran bool) {
	next = mono.Never
	kept := 0
	for i := 0; i < len(s.waits); i++ {
		w := s.waits[i]
		if known := w.meeting != "" && s.ledger.Knows(now, w.meeting); known || now >= w.until {
			w.task(now, known)
			ran = true
		} else {
			s.waits[kept], kept, next = w, kept+1, min(next, w.until)
		}
	}
	s.waits = slices.Delete(s.waits, kept, len(s.waits))
	return next, ran
}

// HandleRulings takes what another relay gave to SendRulings. It does not keep payload.
func (s *Store) HandleRulings(from cluster.RelayID, payload []byte) {
	s.do(func(now mono.Time) { s.noteBad(from, s.ledger.Receive(now, from, payload)) })
}

// HandleAttendance takes what another relay gave to SendAttendance. It does not keep payload.
func (s *Store) HandleAttendance(from cluster.RelayID, payload []byte) {
	s.do(func(now mono.Time) { s.noteBad(from, s.board.Receive(now, from, payload)) })
}

// HandleDecisions takes what another relay gave to SendDecisions. It does not keep payload.
func (s *Store) HandleDecisions(from cluster.RelayID, payload []byte) {
	payload = slices.Clone(payload)
	s.do(func(mono.Time) {
		if len(s.inbox) < maxInbox {
			s.inbox = append(s.inbox, func(now mono.Time) { s.decisions.Receive(now, from, payload) })
		}
	})
}

// LogSaved takes the outcome of the last Driver.SaveLog.
func (s *Store) LogSaved(err error) {
	s.do(func(mono.Time) { s.inbox = append(s.inbox, func(now mono.Time) { s.decisions.Saved(now, err) }) })
}

// SetListener takes what another relay gave to Listen.
func (s *Store) SetListener(meeting string, relay cluster.RelayID, listens bool) {
	s.do(func(mono.Time) { s.board.SetListener(meeting, relay, listens) })
}

func (s *Store) noteBad(from cluster.RelayID, err error) {
	if err != nil {
		s.config.Log.Debug("bad moderation datagram", "from", from, "error", err)
	}
}

// Saved takes the outcome of the last Driver.Save.
func (s *Store) Saved(err error) { s.do(func(now mono.Time) { s.ledger.Saved(now, err) }) }

func (s *Store) do(task func(mono.Time)) {
	s.mu.Lock()
	task(s.driver.Now())
	s.mu.Unlock()
	s.driver.Wake()
}

// Turn polls the state machines, makes the calls that they have left, and returns when the next turn is due.
func (s *Store) Turn() mono.Time {
	s.mu.Lock()
	now := s.driver.Now()
	for _, input := range s.inbox {
		input(now)
	}
	s.inbox = nil
	s.endWaits(now)
	next := s.decisions.Advance(now)
	next = min(next, s.ledger.Poll(now))
	due, ran := s.endWaits(now)
	next = min(next, due, s.board.Poll(now))
	if ran {
		next = now // what they have begun is yet to be sent
	}
	calls, current := s.calls, s.ledger.Current()
	s.calls = nil
	s.mu.Unlock()
	for _, call := range calls {
		call()
	}
	if current {
		s.announce()
	}
	return next
}
