package cast

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// sendersJoinOver spreads the first senders' joins a little. They come before most attendees.
	sendersJoinOver = 200 * time.Millisecond
	// Beyond the first meetingsAtOnce, each meeting's senders come meetingEvery later, within its time for joins.
	meetingsAtOnce = 256
	meetingEvery   = 12 * time.Millisecond
	// warmUp is how long after it starts a new sender may first be given the floor.
	warmUp = 2 * time.Second
	// lastWindow is how much of the run must be left to judge a switch by, unless they come faster.
	lastWindow = 2 * time.Second
)

// stage is a meeting's senders while its script is written.
type stage struct {
	*Cast
	meeting *Meeting
	random  *rand.Rand
	seated  []int // the sender in each seat
	speaker int   // the seat that has the floor
}

func (c *Cast) addSenders(index int) {
	s := stage{Cast: c, meeting: &c.Meetings[index], random: c.Random(forSenders, index)}
	var founders []Person
	opens := min(time.Duration(max(0, index-meetingsAtOnce))*meetingEvery, s.meeting.JoinOver)
	for region, count := range s.meeting.Senders {
		for _, rank := range deal(s.random, count, zipf(c.Scenario.Regions[region].Relays, 0)) {
			founders = append(founders, Person{
				Meeting: index, Region: region, Relay: c.firstRelay(region) + rank,
				Founder: true, Joins: opens + Within(s.random, sendersJoinOver),
			})
		}
	}
	if len(founders) == 0 {
		return
	}
	for seat, founder := range s.random.Perm(len(founders)) {
		s.seated = append(s.seated, s.add(Sender{Person: founders[founder], Seat: seat}))
	}
	s.meeting.Seats = len(s.seated)
	s.speaker = Ranking(s.random, len(s.seated), s.meeting.Speaker.Skew)[0]
	s.meeting.Opening = s.seated[s.speaker]
	s.play()
}

func (s *stage) add(sender Sender) int {
	sender.Number = len(s.Senders)
	sender.Name = fmt.Sprintf("sender-%d", sender.Number)
	s.Senders = append(s.Senders, sender)
	s.meeting.SenderCount++
	return sender.Number
}

// play goes through the switches and the turnover in the order of their times.
func (s *stage) play() {
	duration, every, turnover := s.Scenario.Duration, s.meeting.Speaker.Every, s.meeting.SenderTurnover
	frame := time.Second / time.Duration(slices.Min(s.meeting.Media.FPS))
	replaceAt := turnover
	replaceUntil := func(until time.Duration) {
		for ; turnover > 0 && replaceAt < until; replaceAt += turnover {
			s.seatPanels(replaceAt)
			s.replace(replaceAt)
		}
		s.seatPanels(until)
	}
	for beat := every; every > 0 && beat+min(every, lastWindow) <= duration; beat += every {
		at := beat + Within(s.random, min(frame, every))
		replaceUntil(at)
		s.passFloor(at)
	}
	replaceUntil(duration)
}

// passFloor picks another speaker, and one that has had time to connect if there is any.
func (s *stage) passFloor(at time.Duration) {
	others := slices.DeleteFunc(Ranking(s.random, len(s.seated), s.meeting.Speaker.Skew), func(seat int) bool { return seat == s.speaker || !s.staysOnAir(seat, at) })
	if len(others) == 0 {
		return
	}
	s.speaker = others[max(0, slices.IndexFunc(others, func(seat int) bool {
		sender := &s.Senders[s.seated[seat]]
		return sender.Founder || at-sender.Joins >= warmUp
	}))]
	s.meeting.Switches = append(s.meeting.Switches, Switch{At: at, Sender: s.seated[s.speaker]})
}

// replace turns one camera off and starts another. The speaker's goes only if it is the only one, and a panelist's stays.
func (s *stage) replace(at time.Duration) {
	seat := s.speaker
	if len(s.seated) > 1 {
		seat = (s.speaker + 1 + s.random.IntN(len(s.seated)-1)) % len(s.seated)
	}
	if s.inPanel(seat, at) {
		return
	}
	successor := s.Senders[s.seated[seat]]
	s.Senders[s.seated[seat]].Leaves = at
	successor.Founder, successor.Joins = false, at
	successor.Relay = s.firstRelay(successor.Region) + s.random.IntN(s.Scenario.Regions[successor.Region].Relays)
	s.seated[seat] = s.add(successor)
}
