package ledger

import (
	"errors"
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// reachWait is how long an acknowledgement waits for relays outside the majority. It covers the
	// longest round trip and a few losses, so it is felt only while a relay is down.
	reachWait = 700 * time.Millisecond
	// A push is repeated every quickRepeat until it is answered for, and then every slowRepeat for
	// pushSpan, so that a relay that was cut off hears of it as soon as it is back.
	quickRepeat = 100 * time.Millisecond
	slowRepeat  = 500 * time.Millisecond
	pushSpan    = time.Minute
)

// ErrNoQuorum says that a ruling is not safe yet. It is in force wherever it has reached, and goes on spreading.
var ErrNoQuorum = errors.New("too few relays are in reach to save this, so a crash could undo it")

// push is a ruling on its way from its issuer to every relay.
type push struct {
	packet  []byte
	hash    uint64
	missing []cluster.RelayID
	cell    quorum.Cell // of when it began
	began   mono.Time
	sendAt  mono.Time
	done    func(error) // nil once called
}

// Rule answers a question, overruling all that this relay knows of it. done is called once, within
// quorum.Timeout and from Poll. It gets nil when a majority of this relay's cell has the ruling on
// disk, and every other relay has it too or has had reachWait to say so.
func (n *Node) Rule(now mono.Time, question Question, yes bool, done func(error)) {
	ending := n.Lookup(Question{Meeting: question.Meeting, Topic: Ended})
	ruling := Ruling{Question: question, Yes: yes, At: max(n.config.Date(now), n.Lookup(question).At+1, ending.At+1)}
	n.learn(ruling)
	p := &push{
		packet: ruling.append(pack.Writer{kindPush}), hash: ruling.position().hash,
		missing: append(slices.Clone(n.others), n.config.Self), cell: n.cell, began: now, done: done,
	}
	n.pushes = append(n.pushes, p)
	n.disk.owe(receipt{n.config.Self, p.hash})
}

func (n *Node) onHave(from cluster.RelayID, hash uint64) {
	for _, p := range n.pushes {
		if p.hash == hash {
			p.missing = slices.DeleteFunc(p.missing, func(id cluster.RelayID) bool { return id == from })
		}
	}
}

func (p *push) safe() bool {
	members, have := p.cell.Members(), 0
	for _, member := range members {
		if !slices.Contains(p.missing, member) {
			have++
		}
	}
	return have > len(members)/2
}

func (n *Node) drivePushes(now mono.Time) mono.Time {
	next := mono.Never
	n.pushes = slices.DeleteFunc(n.pushes, func(p *push) bool {
		age := now.Sub(p.began)
		switch done := p.done; {
		case done == nil:
		case len(p.missing) == 0 || age >= reachWait && p.safe():
			p.done = nil
			done(nil)
		case age >= quorum.Timeout:
			p.done = nil
			done(ErrNoQuorum)
		}
		if len(p.missing) == 0 || age > pushSpan {
			return true
		}
		if now >= p.sendAt {
			for _, to := range p.missing {
				if to != n.config.Self {
					n.config.Send(to, slices.Clone(p.packet))
				}
			}
			if p.sendAt = now.Add(quickRepeat); p.done == nil {
				p.sendAt = now.Add(slowRepeat)
			}
		}
		next = min(next, p.sendAt)
		return false
	})
	return next
}
