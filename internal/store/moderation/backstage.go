package moderation

import (
	"fmt"
	"strings"

	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A meeting is backstage or live as a host last ruled. With no such ruling since its last ending, it is backstage if
// it has an event that is not open. Going live lapses like a pin, so a meeting that nobody ended begins backstage again.
//
// A client is given a mark of the write that put it backstage, and restates that when it changes relay. A relay that lacks
// the write keeps the client backstage until it has it. So nobody goes live by a failover.

// staging is what a relay knows of that.
type staging struct {
	// Backstage is the mark, or zero while the meeting is live. It is twice a version, and odd if that is the event's.
	Backstage uint64
	// versions are those of the ruling and of the event.
	versions [2]ledger.Date
	// open says that the meeting is live only because its event is open.
	open bool
	// byHost says that it is live because a host has gone live.
	byHost bool
}

// stagingOf needs the lock.
func (s *Store) stagingOf(now mono.Time, meeting string) staging {
	ruling, version := s.ledger.Register(ledger.Question{Meeting: meeting, Topic: ledger.Backstage}, nil)
	event := s.ledger.Lookup(ledger.Question{Meeting: meeting, Topic: ledger.Event})
	if ruling.At == 0 && event.At == 0 {
		return staging{}
	}
	st := staging{versions: [2]ledger.Date{version, event.At}}
	switch stands := ruling.At != 0 && ruling.Value != forgotten && s.stands(now, ruling); {
	case stands && ruling.Yes, !stands && event.Yes && version > event.At:
		st.Backstage = 2 * uint64(version)
	case !stands && event.Yes:
		st.Backstage = 2*uint64(event.At) + 1
	case !stands:
		st.open = event.Value != ""
	default:
		st.byHost = true
	}
	return st
}

// forgotten is the value of a ruling that takes going live back, and leaves it to the next event how the meeting begins.
const forgotten = "forgotten"

// forgetLive takes going live back, with the deletion of the event. The caller holds the lock.
func (s *Store) forgetLive(now mono.Time, deletion ledger.Write) []ledger.Ruling {
	live := s.ledger.Lookup(ledger.Question{Meeting: deletion.Meeting, Topic: ledger.Backstage})
	if live.At == 0 || live.Yes || live.Value == forgotten || !s.stands(now, live) {
		return nil
	}
	stamp := ledger.Stamp{IfSeen: !deletion.Logged, Over: live.At, Committed: deletion.Logged, Earlier: live.Stamp.Earlier}
	return []ledger.Ruling{{Question: live.Question, At: live.At + 1, Value: forgotten, Stamp: stamp}}
}

// Backstage reports whether a meeting that the store Knows is.
func (s *Store) Backstage(meeting string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stagingOf(s.driver.Now(), meeting).Backstage != 0
}

// Restating is the standing of a client that was given a mark before. Opening the event since then does not put it on air.
func (s Standing) Restating(mark uint64) Standing {
	version := ledger.Date(mark / 2)
	opened := s.open && mark != 0 && s.versions[0] <= version && version < s.versions[1]
	if s.Role.MaySend() && s.versions[mark%2] < version || s.Role.IsCrew() && opened {
		s.Backstage = mark
	}
	return s.holdingGuest()
}

// holdingGuest has a guest wait with the audience while the meeting is backstage.
func (s Standing) holdingGuest() Standing {
	if s.Role == protocol.Guest && s.Backstage != 0 {
		s.Role, s.Waits = protocol.Audience, true
	}
	return s
}

// Held reports that the meeting is backstage, and the holder is not.
func (s Standing) Held() bool { return s.Phase() == media.Held }

// Rehearses reports that the holder is backstage.
func (s Standing) Rehearses() bool { return s.Phase() == media.Rehearsing }

// Phase is where the holder's media belongs.
func (s Standing) Phase() media.Phase {
	switch {
	case s.Backstage == 0:
		return media.Live
	case s.Role.IsCrew():
		return media.Rehearsing
	}
	return media.Held
}

// MayHaveMoved is false in a meeting that can only have been live.
func (s Standing) MayHaveMoved() bool { return s.staging != staging{} }

// UsesBackstage reports whether the meeting has an event, or is backstage or live as a host has ruled.
func (s Standing) UsesBackstage() bool { return s.Event != nil || s.Backstage != 0 || s.byHost }

// Older names the relays of release 0e3df26c. The log is idle while there are any.
func (s *Store) Older() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Older()
}

// checkEnforced refuses a request that keeps something from somebody, beside a relay that would show it to them.
func (s *Store) checkEnforced(w ledger.Write) error {
	var lack string
	switch {
	case (&ledger.Ruling{Question: w.Question, Yes: w.Yes, Value: w.Value}).Guest():
		lack = "nobody can be a guest, only a full speaker,"
	case w.Topic == ledger.RecordingDeleted && !w.Yes && strings.HasPrefix(w.Participant, string(published)):
		lack = "no recording can be hidden"
	}
	if older := s.ledger.Older(); lack != "" && len(older) > 0 {
		return fmt.Errorf("%w: %s until these relays are upgraded or taken out: %s", ErrInvalid, lack, strings.Join(older, ", "))
	}
	return nil
}
