package ledger

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// reachWait is how long an acknowledgement waits for relays outside the majority. It covers the
	// longest round trip and a few losses, so it is felt only while a relay is down.
	reachWait = 700 * time.Millisecond
	// A push is repeated every quickRepeat until it is answered for, and then every slowRepeat for pushSpan, so that
	// a relay that was cut off hears of it as soon as it is back. Later repeats, a pushSpan apart, only fetch receipts.
	quickRepeat = 100 * time.Millisecond
	slowRepeat  = 500 * time.Millisecond
	pushSpan    = time.Minute
)

// ErrNoQuorum says that a ruling is not safe yet. It is in force wherever it has reached, and goes on spreading.
var ErrNoQuorum = errors.New("this is in force here, but too few relays are in reach to confirm it: repeat it with the same sequence")

// push is a ruling on its way from its issuer to every relay.
type push struct {
	ruling  Ruling
	hash    uint64
	targets []cluster.RelayID
	roster  uint64 // the newest that a receipt has given
	missing []cluster.RelayID
	unsaved []cluster.RelayID // those that have it only in memory, the quickest first
	saved   int               // how many have it on disk
	wanted  int               // a majority of its replicas in this region
	began   mono.Time
	sendAt  mono.Time
	done    func([]string, error) // nil once called
	undone  bool
}

// Issue spreads a ruling that has its version. done is called once, within quorum.Timeout and from Poll, and must not call the Node. It gets nil when
// the ruling is safe, and every other relay has it too or has had reachWait to say so.
func (n *Node) Issue(now mono.Time, ruling Ruling, done func(unreached []string, err error)) {
	p := &push{
		ruling: ruling, hash: ruling.position().hash, targets: n.others,
		missing: append(slices.Clone(n.others), n.config.Self), wanted: len(n.replicas[partitionOf(ruling.Meeting)].Members())/2 + 1, began: now, done: done,
	}
	n.pushes, n.table.now = append(n.pushes, p), now
	n.take(now, n.config.Self, ruling, false)
}

// Spread is Issue for several. With none, done is called at once.
func (n *Node) Spread(now mono.Time, rulings []Ruling, done func(unreached []string, err error)) {
	var all []string
	var failure error
	waiting := len(rulings) + 1
	one := func(unreached []string, err error) {
		for _, name := range unreached {
			if !slices.Contains(all, name) {
				all = append(all, name)
			}
		}
		waiting, failure = waiting-1, cmp.Or(failure, err)
		if waiting == 0 {
			done(all, failure)
		}
	}
	for _, ruling := range rulings {
		n.Issue(now, ruling, one)
	}
	one(nil, nil)
}

// replace notes a ruling that has come to stand on the push's question. A conditional write that no log has committed may lose to it.
func (p *push) replace(by Ruling) {
	if r := p.ruling; r.Stamp.IfSeen && r.Topic != Ended && by.Rank() <= r.At && !by.Stamp.sameCaller(r.Stamp) {
		p.undone = differs(Write{Question: r.Question, Yes: r.Yes, Value: r.Value}, by)
	}
}

// Unreached names the relays that have had their time to confirm the ruling that stands on a question, and have not.
// Only the relay that issued it knows of them, until it restarts.
func (n *Node) Unreached(question Question) []string {
	standing := n.Lookup(question)
	if i := slices.IndexFunc(n.pushes, func(p *push) bool { return p.ruling.Question == question && p.ruling.At == standing.At }); i >= 0 && n.pushes[i].done == nil {
		return n.unreached(n.pushes[i])
	}
	return nil
}

func (n *Node) unreached(p *push) (names []string) {
	for _, id := range p.missing {
		if relay, found := n.config.Layout.Find(id); found && id != n.config.Self {
			names = append(names, relay.Name)
		}
	}
	if n.lacksRoster(p) {
		names = append(names, newcomers)
	}
	return names
}

func (n *Node) onHave(from cluster.RelayID, hash, roster uint64, unsaved bool) {
	if !unsaved {
		n.noteLodgedSaved(from, hash)
	}
	isSender := func(id cluster.RelayID) bool { return id == from }
	for _, p := range n.pushes {
		if p.hash != hash || !slices.Contains(p.missing, from) && (unsaved || !slices.Contains(p.unsaved, from)) {
			continue
		}
		p.missing, p.unsaved = slices.DeleteFunc(p.missing, isSender), slices.DeleteFunc(p.unsaved, isSender)
		p.roster = max(p.roster, roster)
		if unsaved {
			p.unsaved = append(p.unsaved, from)
		} else {
			p.saved++
		}
	}
}

func (n *Node) drivePushes(now mono.Time) mono.Time {
	next := mono.Never
	n.pushes = slices.DeleteFunc(n.pushes, func(p *push) bool {
		age, answered := now.Sub(p.began), p.done == nil
		if answered && now >= p.sendAt { // a relay that has left the cluster will never answer
			p.missing = slices.DeleteFunc(p.missing, func(id cluster.RelayID) bool { return id != n.config.Self && !slices.Contains(n.others, id) })
		}
		finish := func(err error) {
			done := p.done
			p.done = nil
			if p.undone {
				err = ErrUndone
			}
			unreached := n.unreached(p)
			done(unreached, err)
			if len(unreached) > 0 {
				n.config.Changed(p.ruling)
			}
		}
		switch {
		case answered:
		case n.lacksRoster(p) && age < quorum.Timeout:
		case len(p.missing) == 0 || p.safe(now):
			finish(nil)
		case age >= quorum.Timeout:
			finish(ErrNoQuorum)
		}
		if len(p.missing) == 0 && (!n.lacksRoster(p) || age >= pushSpan) || answered && n.Lookup(p.ruling.Question).At != p.ruling.At {
			if answered {
				n.config.Changed(p.ruling)
			}
			return true
		}
		if now >= p.sendAt {
			for _, to := range p.missing {
				if to != n.config.Self {
					n.send(to, message{kind: kindPush, rulings: []Ruling{p.ruling}})
				}
			}
			n.askStandIns(now, p)
			switch {
			case p.done != nil:
				p.sendAt = now.Add(quickRepeat)
			case age < pushSpan:
				p.sendAt = now.Add(slowRepeat)
			default:
				p.sendAt = now.Add(pushSpan)
			}
		}
		next = min(next, p.sendAt)
		return false
	})
	return next
}
