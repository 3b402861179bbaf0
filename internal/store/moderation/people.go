package moderation

import (
	"cmp"
	"context"
	"slices"

	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// maxAbsent is how many people a host is told of who are known only from rulings. The latest count.
const maxAbsent = 500

// HostList is what a meeting's hosts are told.
type HostList struct {
	// People has those who are present, and then by name those on whom a ruling stands. With Full, nobody is left out but hands.
	People    []protocol.Person
	Full      bool
	Hands     []protocol.Hand
	HandCount int
	// Spotlight says that the pin is on somebody's camera, who need not be listed.
	Spotlight bool
}

// Attendee is how hosts see a connection with this standing. It is zero for the plain audience, whom they are not told of.
func (s Standing) Attendee(claims token.Claims, raisedAt uint64) attendance.Attendee {
	if raisedAt == 0 && !s.MayHaveSent() && len(s.Muted) == 0 {
		return attendance.Attendee{}
	}
	who := attendance.Attendee{Participant: claims.Subject, Name: claims.Name, Role: s.Role, Raised: raisedAt != 0, RaisedAt: raisedAt}
	who.InvitedToSpeak = s.SentBack && (claims.Role == protocol.Speaker || claims.Role == protocol.Interpreter)
	if s.Waits {
		who.Role = protocol.Guest
	}
	for i, mute := range muteTopics {
		if slices.Contains(s.Muted, mute.kind) {
			who.Muted |= 1 << i
		}
	}
	return who
}

// mutedOf is what an attendee's own relay withholds.
func mutedOf(who attendance.Attendee) (muted []protocol.Kind) {
	for i, mute := range muteTopics {
		if who.Muted&(1<<i) != 0 {
			muted = append(muted, mute.kind)
		}
	}
	return muted
}

// Attend shows somebody to the meeting's hosts until leave is called.
func (s *Store) Attend(meeting string, who attendance.Attendee) (leave func()) {
	var key uint64
	s.do(func(now mono.Time) {
		s.lastKey++
		key = s.lastKey
		s.board.Add(now, meeting, key, who)
	})
	return func() { s.do(func(mono.Time) { s.board.Remove(meeting, key) }) }
}

// WatchList has the Watcher told of a meeting's HostList, soon and then on each change, until stop is called, once.
func (s *Store) WatchList(meeting string) (stop func()) {
	s.do(func(mono.Time) { s.board.Watch(meeting, +1) })
	return func() { s.do(func(mono.Time) { s.board.Watch(meeting, -1) }) }
}

// Attending is this relay's part of a HostList.
func (s *Store) Attending(meeting string) attendance.Statement {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.board.State(meeting)
}

// HostList is the list of a meeting that need have no host here, from what its relays say to Attending.
func (s *Store) HostList(ctx context.Context, meeting string, statements []attendance.Statement) (HostList, error) {
	if err := s.Await(ctx, meeting); err != nil {
		return HostList{}, err
	}
	return s.hostList(meeting, attendance.RollOf(statements)), nil
}

// hostList joins who is present with what has been ruled.
func (s *Store) hostList(meeting string, roll attendance.Roll) HostList {
	s.mu.Lock()
	rulings, pin := s.ledger.Rulings(meeting), s.read(s.driver.Now(), pinOf(meeting)).Pin
	s.mu.Unlock()
	subs := s.subsOf(func() []ledger.Ruling { return rulings })
	describe := func(who attendance.Attendee, present bool) protocol.Person {
		claims := subs.holderOf(who.Participant)
		claims.Meeting, claims.Role = meeting, who.Role
		s.mu.Lock()
		standing := s.ruledOn(claims).Keeping(Standing{Muted: mutedOf(who)})
		s.mu.Unlock()
		removed := standing.Barred == protocol.Removed
		return protocol.Person{
			Participant: who.Participant, Name: who.Name, Present: present && !removed, Role: standing.Role, Raised: who.Raised && !removed,
			Muted: standing.Muted, Removed: removed, Spotlit: pin.On(who.Participant), Unconfirmed: s.unconfirmed(meeting, who.Participant),
			InvitedToSpeak: who.InvitedToSpeak,
		}
	}

	list := HostList{Full: len(roll.Present) < attendance.MaxPresent, Hands: roll.Hands, HandCount: roll.HandCount, Spotlight: pin.OnCamera()}
	listed := map[string]bool{"": true}
	for _, who := range roll.Present {
		list.People, listed[who.Participant] = append(list.People, describe(who, true)), true
	}
	names := map[string]string{}
	for _, ruling := range rulings {
		names[ruling.Participant] = cmp.Or(ruling.Name(), names[ruling.Participant])
	}
	var absent []protocol.Person
	for _, ruling := range slices.Backward(rulings) {
		if listed[ruling.Participant] || !ruling.Yes {
			continue
		}
		if len(absent) == maxAbsent {
			list.Full = false
			break
		}
		listed[ruling.Participant] = true
		person := describe(attendance.Attendee{Participant: ruling.Participant, Name: names[ruling.Participant]}, false)
		if person.Removed || person.Role.MaySend() || len(person.Muted) > 0 {
			absent = append(absent, person)
		}
	}
	slices.SortFunc(absent, func(a, b protocol.Person) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Participant, b.Participant))
	})
	list.People = append(list.People, absent...)
	return list
}

func (s *Store) unconfirmed(meeting, participant string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for topic := ledger.Removed; topic <= ledger.ScreenMuted; topic++ {
		if len(s.ledger.Unreached(ledger.Question{Meeting: meeting, Participant: participant, Topic: topic})) > 0 {
			return true
		}
	}
	return false
}

// HandDate is the place in the queue of a hand that is raised now.
func (s *Store) HandDate() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint64(s.ledger.LatestDate(s.driver.Now()))
}
