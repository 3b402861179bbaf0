package activity

import (
	"time"

	"trunkline/internal/base/ratelimit"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// use is something that is limited.
type use uint8

const (
	useChat use = iota
	useQuestion
	usePoll
	useCaption
	useVote
	useReaction
	usePage
	useRepeat
	useHosting
	uses
)

var useOf = map[protocol.ItemKind]use{protocol.Chat: useChat, protocol.Question: useQuestion, protocol.Poll: usePoll, protocol.Caption: useCaption}

var limitOf = [uses]struct {
	what string
	// One person may do it once in every, after a burst.
	every time.Duration
	burst int
	// A meeting's audience may do it once in together, and the meeting holds so many.
	together time.Duration
	most     int
	// fullness is that of the streams from which it is refused. Chat goes first, and relays need the rest to fetch what others have taken.
	fullness float64
}{
	useChat:     {"chat lines", time.Second / 2, 10, time.Second / 30, 0, 0.6},
	useQuestion: {"questions", 2 * time.Second, 5, time.Second / 20, 5000, 0.7},
	usePoll:     {"polls", time.Second, 10, 0, 100, 0.8},
	useCaption:  {"captions", time.Second / 10, 40, 0, 0, 0.8},
	useVote:     {"votes", time.Second / 10, 20, 0, 0, 0.8},
	useReaction: {"reactions", time.Second / 5, 10, 0, 0, 0},
	usePage:     {"requests for history", time.Second / 2, 4, 0, 0, 0},
	useRepeat:   {"repeats", time.Second / 2, 50, 0, 0, 0.8},
	useHosting:  {fullness: 0.9},
}

const (
	// A meeting's audience can save up meetingBurst of its rate, and that of one relay relayBurst, since relays hear of each other late.
	meetingBurst, relayBurst = 3 * time.Second, time.Second
	// maxDebt bounds how long a flood keeps others from posting.
	maxDebt = 15 * time.Second
)

// allowance is what somebody has spent.
type allowance [uses]ratelimit.Bucket

// limits is what a meeting's audience has spent: here, and on all relays.
type limits struct {
	here     allowance
	earnedAt [uses]mono.Time
}

// spend takes one use from the allowance of a request's person.
func (r *room) spend(q *request, u use) *refusal {
	limit := &limitOf[u]
	if p := r.people[q.who.Participant]; p != nil && !q.who.isOperator() && !p.allowance[u].Take(r.node.now, limit.every, time.Duration(limit.burst)*limit.every) {
		return refuse(protocol.RateLimited, "too many %s: wait a moment", limit.what)
	}
	return nil
}

func (r *room) hasRoom(u use) *refusal {
	if r.node.streams.Fullness(r.topic) >= limitOf[u].fullness {
		return refusedFull
	}
	return nil
}

// admit judges a new item by all limits.
func (r *room) admit(q *request, kind protocol.ItemKind) *refusal {
	u, now := useOf[kind], r.node.now
	limit := &limitOf[u]
	if why := r.hasRoom(u); why != nil {
		return why
	}
	if limit.most > 0 && r.board.Count(kind) >= limit.most {
		return refuse(protocol.Full, "the meeting has %d %s: a host must delete some", limit.most, limit.what)
	}
	if why := r.spend(q, u); why != nil || q.who.Role.IsCrew() {
		return why
	}
	if r.limits.earnedAt[u].Sub(now) > meetingBurst || !r.limits.here[u].Take(now, limit.together, relayBurst) {
		return refuse(protocol.RateLimited, "the meeting has too many %s just now: wait a moment", limit.what)
	}
	return nil
}

// charge counts any relay's new item against the meeting. What a cut has held up is no flood.
func (r *room) charge(item *protocol.Item) {
	if u, now := useOf[item.Kind], r.node.now; item.At+uint64(meetingBurst.Milliseconds()) > r.node.date() {
		r.limits.earnedAt[u] = min(max(r.limits.earnedAt[u], now).Add(limitOf[u].together), now.Add(maxDebt))
	}
}
