package decision

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/rpc"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

const (
	// maxInFlight is how many batches may await their commit. Later requests gather meanwhile.
	maxInFlight = 16
	// maxState is how large the log's state may be, with what is in flight, before requests wait for the floor to rise.
	maxState = 128 << 10
	// leastLeft is the time that a request's relay must still have, for a commit and the way back.
	leastLeft = 300 * time.Millisecond
	// bodyPatience is how long a relay may take to give a request's body.
	bodyPatience = 2 * time.Second
	// A leader tells each relay of itself announcements times, a look apart.
	announcements = 2
)

// leader is what a relay knows only in one office.
type leader struct {
	office  office
	decides bool                    // its table is complete, and it has issued what it inherited
	told    map[cluster.RelayID]int // how often
	callers map[uint64]*caller      // by boot
	queue   []*taken
	flight  []flight
	news    bool // a request may have become free to be judged

	gathered map[cluster.RelayID]bool
	reports  map[cluster.RelayID]report
	stamps   []stamp
	tendedAt mono.Time
	changing bool            // a change of voters waits for the batches in flight
	heir     cluster.RelayID // to which it is handing over, since handedAt
	handedAt mono.Time
}

// caller has the numbers of one process's changes that the office has taken. Those below least are over.
type caller struct {
	least uint64
	taken []uint64
}

type taken struct {
	Request
	id     requestID
	call   rpc.Call
	until  mono.Time
	answer Answer
	fresh  bool // its rulings are new
}

// flight is a batch that has been proposed.
type flight struct {
	index    uint64
	size     int
	requests []*taken
}

// admit reports whether a change is new to the office.
func (l *leader) admit(id requestID, least uint64) bool {
	c := cmp.Or(l.callers[id.boot], new(caller))
	l.callers[id.boot], c.least = c, max(c.least, least)
	c.taken = slices.DeleteFunc(c.taken, func(number uint64) bool { return number < c.least })
	if id.number < c.least || slices.Contains(c.taken, id.number) {
		return false
	}
	c.taken = append(c.taken, id.number)
	return true
}

func (n *Node) take(now mono.Time, call rpc.Call, r *pack.Reader) {
	to, t, least, again := readOffice(r), &taken{id: readID(r), call: call}, r.Uint(), r.Bool()
	t.until, t.Arrived, t.HeldSince = readAge(r, now), readAge(r, now), readAge(r, now)
	l := n.leader
	if l == nil || !l.decides || l.office != to || !r.OK() {
		n.moved(now, t)
		return
	}
	fresh := l.admit(t.id, least)
	if again || !fresh {
		t.answer.Version = n.state.versionOf(t.id)
	}
	if !fresh && t.answer.Version == 0 {
		n.reply(now, t, Answer{Err: ErrUnknown})
		return
	}
	if r.More() {
		n.enqueue(now, l, t, r.Rest())
		return
	}
	n.endpoint.Ask(now, rpc.Call{Peer: call.Peer, ID: n.config.Random.Uint64()}, rpc.Question{
		Text: func() []byte { return t.id.append(pack.Writer{askBody}) }, Patience: bodyPatience,
		Done: func(now mono.Time, packed rpc.Packed, _ error) {
			body, _ := packed.Unpack() // or it is refused
			n.enqueue(now, l, t, body)
		},
	})
}

func (n *Node) enqueue(now mono.Time, l *leader, t *taken, body []byte) {
	switch whole := t.readBody(body); {
	case l != n.leader:
		n.moved(now, t)
	case t.answer.Version != 0: // an earlier attempt has done it
		n.reply(now, t, Answer{Version: t.answer.Version, Rulings: n.config.Ledger.Standing(t.Write), JudgedAt: now})
	case !whole || !most(n.log.Snapshot().Voters, n.reaches):
		n.reply(now, t, Answer{Err: ErrUnavailable})
	default:
		t.Aliases = append(t.Aliases, n.config.Aliases(t.Question)...)
		l.queue, l.news = append(l.queue, t), true
	}
}

func (n *Node) moved(now mono.Time, t *taken) {
	n.endpoint.Answer(now, t.call, rpc.Pack([]byte{answerMoved}))
}

func (n *Node) reply(now mono.Time, t *taken, a Answer) {
	n.endpoint.Answer(now, t.call, rpc.Pack(n.encode(now, a)))
}

// followOffice answers what has been committed, and then sees whether this relay still leads. The ledger has the snapshot's rulings.
func (n *Node) followOffice(now mono.Time) {
	l, present := n.leader, office{n.version.Generation, n.version.Log, n.log.Term()}
	for l != nil && l.office.log == present.log && l.office.term == n.version.Term && len(l.flight) > 0 && l.flight[0].index <= n.version.Index {
		for _, t := range l.flight[0].requests {
			n.committed(now, t)
		}
		l.flight, l.news = l.flight[1:], true
	}
	if l != nil && l.office != present {
		for _, t := range append(l.inFlight(), l.queue...) {
			n.moved(now, t)
		}
		n.leader = nil
	}
	if n.leader == nil && present.term != 0 {
		n.leader = &leader{office: present, callers: map[uint64]*caller{}, gathered: map[cluster.RelayID]bool{}, reports: map[cluster.RelayID]report{}}
	}
	if n.leader != nil {
		n.leader.stamp(now, n.state.last)
	}
}

func (l *leader) inFlight() (requests []*taken) {
	for _, f := range l.flight {
		requests = append(requests, f.requests...)
	}
	return requests
}

func (n *Node) committed(now mono.Time, t *taken) {
	if t.Read {
		t.answer.Rulings = n.config.Ledger.Differences(t.Meeting, t.Document)
	} else if t.fresh {
		notes := n.config.Committed(now, t.answer.Rulings)
		t.answer.Rulings = slices.Concat(notes, t.answer.Rulings)
		if t.call.Peer == n.config.Self { // which issues them all, and so learns who is unreached, unless it has given up
			n.issue(now, notes)
		} else {
			n.issue(now, t.answer.Rulings)
		}
	}
	n.reply(now, t, t.answer)
}

func (n *Node) issue(now mono.Time, rulings []ledger.Ruling) {
	n.config.Ledger.Spread(now, rulings, func([]string, error) {})
}

func (n *Node) lead(now mono.Time) {
	l := n.leader
	if l == nil {
		return
	}
	if !l.decides && n.complete() && n.state.floor > 0 {
		l.decides = true
		n.config.Log.Info("leads the log of decisions", "term", l.office.term)
		for _, r := range n.state.records {
			rulings := rulingsIn(r.rulings)
			n.issue(now, slices.Concat(n.config.Committed(now, rulings), rulings))
		}
		l.tendedAt = 0
	}
	if l.tendedAt != n.lookedAt || l.changing && n.log.Idle() {
		l.tendedAt, l.news, l.changing = n.lookedAt, true, false
		n.announce()
		n.expire(now)
		n.tend(now)
	}
	if l == n.leader && l.news && l.heir == 0 && !l.changing && len(l.flight) < maxInFlight {
		l.news = false
		n.propose(now)
	}
}

// announce tells each relay that has come into reach. It may know of another leader, or even of another log.
func (n *Node) announce() {
	l := n.leader
	if !l.decides || n.view.Layout == nil {
		return
	}
	told := map[cluster.RelayID]int{}
	for _, relay := range n.view.Layout.Relays() {
		if slices.Contains(n.view.Away, relay.ID) {
			continue
		}
		told[relay.ID] = min(l.told[relay.ID]+1, announcements)
		if l.told[relay.ID] < announcements {
			n.sayWhoLeads(relay.ID)
		}
	}
	l.told = told
}

// expire refuses the requests that have waited until their relays are about to give up.
func (n *Node) expire(now mono.Time) {
	n.leader.queue = slices.DeleteFunc(n.leader.queue, func(t *taken) bool {
		late := now.Add(leastLeft) >= t.until
		if late {
			n.reply(now, t, Answer{Err: ErrBusy})
		}
		return late
	})
}

// propose judges the requests that wait for no other, and puts them in one batch.
func (n *Node) propose(now mono.Time) {
	l := n.leader
	b, room := n.nextBatch(now), maxState-len(n.log.Snapshot().State)
	for _, f := range l.flight {
		room -= f.size
	}
	ahead := l.inFlight()
	var requests []*taken
	l.queue = slices.DeleteFunc(l.queue, func(t *taken) bool {
		free := len(b.rulings) < room && !slices.ContainsFunc(ahead, func(earlier *taken) bool { return earlier.conflicts(&t.Request) })
		ahead = append(ahead, t)
		if free {
			n.judge(now, t, &b)
			requests = append(requests, t)
		}
		return free
	})
	if len(requests) == 0 && (len(l.flight) > 0 || !n.changesState(b)) {
		return
	}
	taken := true
	for _, command := range b.commands() {
		taken = taken && n.log.Propose(now, command)
	}
	if taken {
		l.flight = append(l.flight, flight{n.log.LastIndex(), len(b.rulings), requests})
	} else {
		l.queue = append(requests, l.queue...) // it is no voter any more
	}
}

func (n *Node) judge(now mono.Time, t *taken, b *batch) {
	if t.Read {
		return
	}
	t.Logged = true
	draft, err := n.config.Judge(now, t.Request)
	t.answer, t.fresh = Answer{Version: draft.Version, Rulings: n.config.Ledger.ToIssue(t.Write, draft), Err: err, JudgedAt: now}, err == nil && len(draft.Rulings) > 0
	if t.fresh {
		b.done, b.rulings = t.id.append(b.done).Uint(uint64(draft.Version)), ledger.AppendRulings(b.rulings, t.answer.Rulings)
	}
}

func rulingsIn(text []byte) []ledger.Ruling {
	r := pack.NewReader(text)
	return ledger.ReadRulings(&r)
}
