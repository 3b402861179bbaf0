package moderation

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/store/moderation/decision"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A request's relay has the leader judge it (draft.go), and then issues what has been committed, to learn who is unreached.
// While the log is idle it judges the request itself.

const (
	// A host's request has hostsPatience to be committed, and is answered within hostsReply. One to the API has apiPatience.
	hostsPatience, hostsReply = 1800 * time.Millisecond, 2500 * time.Millisecond
	apiPatience               = 5 * time.Second
	// hostsHurry is how soon a host can have given a request up, and decided otherwise elsewhere.
	hostsHurry = 400 * time.Millisecond
)

// deciding is a request under way.
type deciding struct {
	Request
	asked decision.Request
	// By replyBy, unless that is zero, the outcome counts as unknown.
	replyBy mono.Time
	done    func(Outcome) // nil once it has one
}

func (s *Store) prepare(r Request, done func(Outcome)) (*deciding, error) {
	w, err := r.write()
	if err != nil {
		return nil, err
	}
	d := &deciding{Request: r, asked: decision.Request{Write: w, Region: s.config.Region, Known: ledger.Date(r.Seen)}, done: done}
	switch {
	case r.setsUp():
		d.asked.Seen = ledger.Date(r.Seen) // a token's generation says nothing of a set-up
		d.asked.Document, err = r.document()
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	case r.Type == protocol.SetScene:
		d.asked.Document, _ = json.Marshal(r.Scene) // of plain data
	case w.Topic == ledger.Ended && !r.IfSeen: // a host has seen the version of any ruling, which must not date the ending
		d.asked.Seen = ledger.Date(r.Entry.Generation)
	}
	return d, nil
}

// Submit starts a host's request, in a meeting that the store Knows. It returns only ErrInvalid or ErrStale. Otherwise done is
// called within hostsReply, or for an ending within cluster.NoticeWithin of its commit.
func (s *Store) Submit(r Request, done func(Outcome)) error {
	d, err := s.prepare(r, done)
	if err != nil {
		return err
	}
	s.do(func(now mono.Time) {
		d.replyBy = now.Add(hostsReply)
		err = s.begin(now, d, hostsPatience)
	})
	return err
}

// Call starts a request to the API, for any meeting. done is called once. An ending takes VoidsFor.
func (s *Store) Call(r Request, done func(Outcome)) {
	d, err := s.prepare(r, done)
	s.do(func(now mono.Time) {
		if err == nil && d.asked.Topic != ledger.HandLowered && !s.config.View().InTouch {
			err = ErrUnavailable
		}
		if err != nil {
			s.answer(done, Outcome{Err: err})
			return
		}
		d.asked.Arrived, d.asked.HeldSince, d.asked.Idle = r.Arrived, r.HeldSince, r.Idle
		s.whenKnown(now, r.Meeting, func(now mono.Time, err error) {
			if err == nil {
				err = s.begin(now, d, apiPatience)
			}
			if err != nil {
				s.answer(done, Outcome{Err: err})
			}
		})
	})
}

// Superseded reports whether this relay knows of a later request of the same caller on the same register.
func (s *Store) Superseded(r Request) bool {
	w, err := r.write()
	s.mu.Lock()
	defer s.mu.Unlock()
	w.Aliases = s.aliases(w.Question)
	return err == nil && s.ledger.Superseded(s.driver.Now(), w)
}

func (s *Store) answer(done func(Outcome), outcome Outcome) {
	s.calls = append(s.calls, func() { done(outcome) })
}

// begin needs the lock, as does all that follows.
func (s *Store) begin(now mono.Time, d *deciding, patience time.Duration) error {
	if d.By != 0 && now >= d.By {
		return ErrStale
	} else if err := s.checkCuts(d.asked.Write); err != nil {
		return err
	}
	d.asked.Aliases = s.aliases(d.asked.Question)
	if d.setsUp() {
		d.asked.Value = s.ledger.NameDocument(d.asked.Stamp, d.asked.Document)
	}
	if d.asked.Topic == ledger.HandLowered { // it is no decision, since it only rises
		s.decideAlone(now, d)
		return nil
	}
	asked := d.asked
	if d.replyBy != 0 && d.Sequence == "" {
		asked.Arrived = now.Add(hostsHurry)
	}
	answered := func(now mono.Time, a decision.Answer) {
		if errors.Is(a.Err, decision.ErrIdle) {
			s.decideAlone(now, d)
			return
		}
		if a.Err == nil && d.Committed != nil {
			s.calls = append(s.calls, d.Committed)
		}
		s.spread(now, d, a)
	}
	if version := s.ledger.Committed(asked.Write); version != 0 && d.replyBy != 0 { // a far leader could answer no try in time
		answered(now, decision.Answer{Version: version, Rulings: s.ledger.Standing(asked.Write), JudgedAt: now})
	} else {
		s.decisions.Ask(now, asked, now.Add(patience), answered)
	}
	return nil
}

// decideAlone puts a request in force at once. A document's parts are saved first, so that it changes whole or not at all.
func (s *Store) decideAlone(now mono.Time, d *deciding) {
	isPart := func(r ledger.Ruling) bool { return r.Topic == ledger.Part }
	judge := func(now mono.Time) decision.Answer {
		draft, err := s.draft(now, d.asked)
		return decision.Answer{Version: draft.Version, Rulings: s.ledger.ToIssue(d.asked.Write, draft), Err: err, JudgedAt: now}
	}
	first := judge(now)
	parts := slices.DeleteFunc(slices.Clone(first.Rulings), func(r ledger.Ruling) bool { return !isPart(r) })
	if first.Err != nil || len(parts) == 0 {
		s.spread(now, d, first)
		return
	}
	s.ledger.Spread(now, parts, func(_ []string, err error) {
		s.at(0, func(now mono.Time) {
			a := decision.Answer{Err: ledger.ErrPartsUnsaved}
			if err == nil {
				a = judge(now)
			}
			a.Rulings = slices.DeleteFunc(a.Rulings, isPart)
			s.spread(now, d, a)
		})
	})
}

// spread issues a verdict's rulings, and then answers.
func (s *Store) spread(now mono.Time, d *deciding, a decision.Answer) {
	o, w := Outcome{Version: uint64(a.Version), Err: a.Err, Began: a.JudgedAt}, d.asked.Write
	finish := func(o Outcome, due mono.Time) {
		if done := d.done; done != nil {
			d.done = nil
			s.at(due, func(mono.Time) { s.answer(done, o) })
		}
	}
	if d.replyBy != 0 && errors.Is(a.Err, ErrSuperseded) { // a repeat after a failover: it is as safe as the request that has replaced it
		o.Err, o.Began, a.Rulings = nil, now, s.ledger.Standing(w)
	}
	if o.Err != nil {
		finish(o, 0)
		return
	}
	if d.replyBy != 0 {
		s.at(d.replyBy, func(mono.Time) { finish(Outcome{Version: o.Version, Err: ErrNoQuorum}, 0) })
	}
	awaited, issuedAt := 1, now
	arrive := func(now mono.Time) {
		awaited--
		if awaited > 0 {
			return
		}
		due := mono.Time(0)
		switch {
		case errors.Is(o.Err, ErrUndone):
			_, version := s.ledger.Register(w.Question, w.Aliases)
			o.Version = uint64(version)
		case o.Err != nil:
		case w.Topic == ledger.Ended:
			due = endingDue(d, o, issuedAt)
		case withholds(w) && len(o.Unreached) > 0:
			due = issuedAt.Add(assuredFor)
		case d.setsUp():
			s.ledger.DiscardOrphans(now, w.Meeting)
		}
		finish(o, due)
	}
	s.ledger.Spread(now, a.Rulings, func(unreached []string, err error) {
		o.Unreached, o.Err = unreached, err
		s.at(0, arrive)
	})
	if w.Topic == ledger.Recording && w.Yes && d.Message != nil && s.config.Recorded != nil {
		awaited++
		s.config.Recorded(w.Meeting, func() { s.do(arrive) })
	}
}

// Refresh calls done with nil once this relay has every decision of a meeting that was made before the call. What is then
// read here is linearizable. While the log is idle it only Knows the meeting.
func (s *Store) Refresh(meeting string, done func(error)) {
	answer := func(err error) { s.calls = append(s.calls, func() { done(err) }) }
	s.do(func(now mono.Time) {
		if !s.config.View().InTouch {
			answer(ErrUnavailable)
			return
		}
		s.whenKnown(now, meeting, func(now mono.Time, err error) {
			if err != nil {
				answer(err)
				return
			}
			read := decision.Request{Read: true, Write: ledger.Write{Question: ledger.Question{Meeting: meeting}}}
			s.decisions.Ask(now, read, now.Add(apiPatience), func(now mono.Time, a decision.Answer) {
				s.ledger.Learn(now, a.Rulings)
				if errors.Is(a.Err, decision.ErrIdle) {
					a.Err = nil
				}
				answer(a.Err)
			})
		})
	})
}
