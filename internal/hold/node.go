// Package hold stops somebody at once when a host's mute, removal or sending back cannot be committed. It is a state machine.
//
// The relay that has the request tells every relay in reach, renews that each second, and retries the decision on the version that the
// host saw (own.go). A hold is a lease: it has no version and is on no disk, and recordings do not know of it. It ends when it is no
// longer renewed, when a host at any relay lifts it, or when its decision has an outcome. In the last case each relay keeps it until
// it has that outcome's ruling, so nobody is heard in between.
package hold

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// Patience is how long a decision may take before it is held.
	Patience   = time.Second
	renewEvery = time.Second
	// Lease outlasts three lost renewals, and a host's failover.
	Lease = 4500 * time.Millisecond
	// News is repeated every repeatEvery to the relays that have not answered, for reachWait.
	repeatEvery = 100 * time.Millisecond
	reachWait   = 700 * time.Millisecond
	// memory is how long an end is remembered, for what the network has held up.
	memory = time.Minute
	// MaxOwn bounds the holds that one relay renews.
	MaxOwn = 256
)

// These wrap an Outcome's error.
var (
	ErrHeld   = errors.New("too few relays are in reach to decide that, so it is a hold on those in reach until it can be decided")
	ErrLifted = errors.New("the hold is lifted")
)

// Matter is what a hold stops, and whom.
type Matter struct {
	Meeting, Participant string
	protocol.Hold
}

// Hold is one in force.
type Hold struct {
	Matter
	Name string // the participant's, if the host gave it
}

// End says that the last hold on a matter has ended.
type End struct {
	Hold
	// Reason and Detail are empty if it was lifted, or a ruling has taken its place.
	Reason protocol.Reason
	Detail string
}

// Config connects a Node to its relay. Nothing in it may block, or call the Node.
type Config struct {
	Self   cluster.RelayID
	Relays func() []cluster.Relay
	Send   func(to cluster.RelayID, payload []byte)
	Random *rand.Rand
	// Register gives the version that this relay has of a matter, and whether that ruling stops the participant.
	Register func(Matter) (version uint64, stops bool)
	// Superseded reports whether the store has a later request of the same caller's.
	Superseded func(moderation.Request) bool
	// Retry makes a request again. Its outcome goes to Settle.
	Retry func(ID, moderation.Request)
	// Changed is told when a matter has come to be held, or has ceased to be.
	Changed func(Matter)
	Ended   func(End)
}

// ID names a hold in the whole cluster.
type ID uint64

// state only rises.
type state uint8

const (
	open state = iota
	committed
	failed
	lifted
)

// record is what relays tell each other.
type record struct {
	id ID
	Hold
	caller moderation.Caller
	state  state
	// version is the register's, once the decision has an outcome.
	version uint64
}

// entry is a record that this relay knows.
type entry struct {
	record
	inForce bool
	until   mono.Time // when it lapses, or is forgotten if it is not in force
	news    *news     // while this relay spreads it
	own     *attempt  // while this relay has its request
}

// Node is one relay's part. Call Poll after each input.
type Node struct {
	config  Config
	entries []*entry
	inForce map[string][]*entry // by meeting
}

// New returns a Node with no holds.
func New(config Config) *Node { return &Node{config: config, inForce: map[string][]*entry{}} }

// In lists the holds that are in force in a meeting, oldest first.
func (n *Node) In(meeting string) (holds []Hold) {
	for _, e := range n.inForce[meeting] {
		holds = append(holds, e.Hold)
	}
	return holds
}

func (n *Node) find(id ID) *entry {
	if i := slices.IndexFunc(n.entries, func(e *entry) bool { return e.id == id }); i >= 0 {
		return n.entries[i]
	}
	return nil
}

func (n *Node) enforce(e *entry) {
	if !e.inForce {
		e.inForce, n.inForce[e.Meeting] = true, append(n.inForce[e.Meeting], e)
		n.config.Changed(e.Matter)
	}
}

// release takes a hold out of force.
func (n *Node) release(now mono.Time, e *entry) {
	e.until = now.Add(memory)
	if !e.inForce {
		return
	}
	left := slices.DeleteFunc(n.inForce[e.Meeting], func(other *entry) bool { return other == e })
	e.inForce, n.inForce[e.Meeting] = false, left
	if len(left) == 0 {
		delete(n.inForce, e.Meeting)
	}
	if slices.ContainsFunc(left, func(other *entry) bool { return other.Matter == e.Matter }) {
		return
	}
	n.config.Changed(e.Matter)
	end := End{Hold: e.Hold}
	switch _, stops := n.config.Register(e.Matter); {
	case stops:
	case e.state == open:
		end.Reason, end.Detail = protocol.TimedOut, "the relay that kept this hold is out of reach"
	case e.state == failed:
		end.Reason, end.Detail = protocol.Superseded, "somebody else has decided otherwise meanwhile"
	}
	n.config.Ended(end)
}

// end gives a hold its outcome.
func (n *Node) end(now mono.Time, e *entry, outcome state, version uint64) {
	e.state, e.version, e.until = outcome, version, now.Add(Lease)
	if outcome == lifted || !e.inForce {
		n.release(now, e)
	}
}

// Lift takes a request that undoes a stop, with the participant's other names. It reports whether that has lifted a hold.
func (n *Node) Lift(now mono.Time, r moderation.Request, aliases []string) (found bool) {
	lift := recordOf(r)
	if n.outdated(r) {
		return false
	}
	for _, e := range n.entries {
		named := e.Participant == r.Participant || slices.Contains(aliases, e.Participant)
		if named && e.Meeting == r.Meeting && e.Hold.Hold == lift.Hold.Hold && e.state == open && !lift.caller.NoLaterThan(e.caller) {
			inForce := e.inForce
			n.end(now, e, lifted, 0)
			if inForce {
				found = true
				n.spread(now, e)
			}
		}
	}
	if lift.caller != (moderation.Caller{}) { // its earlier request may be yet to come
		lift.id, lift.state = ID(n.config.Random.Uint64()), lifted
		n.entries = append(n.entries, &entry{record: lift, until: now.Add(memory)})
	}
	return found
}

// outdated reports that the leader would refuse a request, by what this relay has already.
func (n *Node) outdated(r moderation.Request) bool {
	version, _ := n.config.Register(recordOf(r).Matter)
	return r.IfSeen && version > r.Seen || n.config.Superseded(r)
}

func recordOf(r moderation.Request) record {
	what, _ := protocol.HoldOf(r.Message)
	return record{Hold: Hold{Matter{r.Meeting, r.Participant, what}, r.Name}, caller: r.Caller()}
}

// wasLifted reports whether a request, or a later one of its caller's on the matter, is known to be lifted or to lift.
func (n *Node) wasLifted(r record) bool {
	return slices.ContainsFunc(n.entries, func(e *entry) bool {
		return e.state == lifted && e.Matter == r.Matter && r.caller.NoLaterThan(e.caller)
	})
}

// Poll does what is due, and returns when more is.
func (n *Node) Poll(now mono.Time) mono.Time {
	next := mono.Never
	for _, e := range n.entries {
		next = min(next, n.driveAttempt(now, e), n.driveNews(now, e), n.driveLease(now, e))
	}
	n.entries = slices.DeleteFunc(n.entries, func(e *entry) bool { return e.own == nil && e.news == nil && !e.inForce && now >= e.until })
	return next
}

func (n *Node) driveLease(now mono.Time, e *entry) mono.Time {
	if e.inForce && e.state != open {
		if version, _ := n.config.Register(e.Matter); version < e.version && now < e.until {
			return min(e.until, now.Add(repeatEvery))
		}
		n.release(now, e)
	}
	switch {
	case e.own != nil:
		return mono.Never
	case e.inForce && now >= e.until:
		n.release(now, e)
	case now >= e.until:
		return mono.Never
	}
	return e.until
}
