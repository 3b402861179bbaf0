package decision

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/rpc"
	"trunkline/internal/sys/mono"
)

const (
	// MaxPatience is the longest that a request is repeated.
	MaxPatience = 6 * time.Second
	// doubtAfter is how long a leader may take before the voters are asked who leads now.
	doubtAfter = 600 * time.Millisecond
	// maxInline leaves room in a question for its header.
	maxInline = rpc.MaxQuestion - 100
)

// asker is what a relay knows of its own requests.
type asker struct {
	boot, last uint64
	open       []*asking // in the order that they came
	news       bool      // one may have become free to go

	leader   cluster.RelayID // or zero
	office   office
	soughtAt mono.Time
	heardAt  mono.Time // from any leader
}

type asking struct {
	Request
	id    requestID
	text  []byte // its body
	until mono.Time
	done  func(mono.Time, Answer)
	// The last attempt. Its office is zero if there has been none.
	office office
	call   rpc.Call
	sentAt mono.Time
}

// Ask passes a request to the leader. done is called once, from Receive or Advance and by until, and must not call the Node.
// Changes that conflict are judged in the order that they were asked here.
func (n *Node) Ask(now mono.Time, r Request, until mono.Time, done func(mono.Time, Answer)) {
	a := &n.asker
	a.last++
	if r.Read {
		r.Document = n.config.Ledger.Summary(r.Meeting)
	}
	a.open = append(a.open, &asking{Request: r, id: requestID{a.boot, a.last}, text: r.body(), until: min(until, now.Add(MaxPatience)), done: done})
	n.view, a.news = n.config.View(), true
}

func (a *asker) bodyOf(id requestID) []byte {
	if i := slices.IndexFunc(a.open, func(r *asking) bool { return r.id == id }); i >= 0 {
		return a.open[i].text
	}
	return nil
}

// inDoubt reports whether some leader may have the request, and act on it.
func (r *asking) inDoubt() bool { return !r.Read && r.office != office{} }

// pass sends the requests that are free to go, and ends those that cannot be. It returns when it must next be called.
func (n *Node) pass(now mono.Time) mono.Time {
	a, next := &n.asker, mono.Never
	if len(a.open) == 0 {
		return next
	}
	idle, able := n.idle(), n.view.InTouch && most(n.view.Voters, n.reaches)
	for _, r := range slices.Clone(a.open) {
		switch moved := a.leader != 0 && a.office.after(r.office); {
		case r.inDoubt() && (now >= r.until || moved && a.office.log != r.office.log): // a new log knows nothing of it
			n.finish(now, r, Answer{Err: ErrUnknown})
		case !r.inDoubt() && idle && n.view.InTouch:
			n.finish(now, r, Answer{Err: ErrIdle})
		case !r.inDoubt() && (now >= r.until || !able):
			n.finish(now, r, Answer{Err: ErrUnavailable})
		default:
			next = min(next, r.until)
		}
	}
	if !a.news || a.leader == 0 || !n.reaches(a.leader) {
		n.seekLeader(now)
		return next
	}
	a.news = false
	for i, r := range a.open {
		if a.office.after(r.office) && !slices.ContainsFunc(a.open[:i], func(earlier *asking) bool { return earlier.conflicts(&r.Request) }) {
			n.attempt(now, r)
		}
	}
	return next
}

func (n *Node) attempt(now mono.Time, r *asking) {
	a, again := &n.asker, r.inDoubt()
	n.endpoint.Cancel(r.call)
	r.office, r.call, r.sentAt = a.office, rpc.Call{Peer: a.leader, ID: n.config.Random.Uint64()}, now
	question := rpc.Question{
		Text: func() []byte {
			w := r.id.append(r.office.append(pack.Writer{askRequest})).Uint(a.open[0].id.number).Bool(again)
			w = appendAge(appendAge(appendAge(w, n.now, r.until), n.now, r.Arrived), n.now, r.HeldSince)
			if len(r.text) <= maxInline {
				w = w.Fixed(r.text)
			}
			return w
		},
		Done: func(now mono.Time, packed rpc.Packed, _ error) {
			text, _ := packed.Unpack() // or there is no verdict
			if answer, ok := n.decode(now, text); ok {
				n.finish(now, r, answer)
			} else if a.office == r.office {
				a.leader, a.soughtAt = 0, 0
			}
		},
	}
	n.endpoint.Ask(now, r.call, question)
	n.endpoint.Ask(now, r.call, question) // sent twice, since a loss would cost rpc.AskAgain
}

func (n *Node) finish(now mono.Time, r *asking, answer Answer) {
	a := &n.asker
	n.endpoint.Cancel(r.call)
	i := slices.Index(a.open, r)
	a.open, a.news = slices.Delete(a.open, i, i+1), true
	for _, later := range a.open[i:] {
		if answer.Err == nil && later.Arrived != 0 && later.conflicts(&r.Request) {
			later.Arrived = now // it has not been overtaken by one that it waited for
		}
	}
	r.done(now, answer)
}

// seekLeader asks the voters, unless this relay has no reason to doubt whom it knows.
func (n *Node) seekLeader(now mono.Time) {
	a, every := &n.asker, idleLook
	if len(a.open) > 0 {
		every = busyLook
	}
	slow := func(r *asking) bool { return r.sentAt != 0 && now.Sub(r.sentAt) >= doubtAfter }
	if a.soughtAt != 0 && now.Sub(a.soughtAt) < every || a.leader != 0 && n.reaches(a.leader) && !slices.ContainsFunc(a.open, slow) || !n.view.InTouch || n.idle() {
		return
	}
	a.soughtAt = now
	n.askWhoLeads(n.view.Voters)
}

func (n *Node) askWhoLeads(voters []cluster.RelayID) {
	for _, voter := range voters {
		if n.reaches(voter) {
			n.send(voter, []byte{kindWho})
		}
	}
}

func (n *Node) sayWhoLeads(to cluster.RelayID) {
	if l := n.leader; l != nil && l.decides {
		n.send(to, l.office.append(pack.Writer{kindOffice}))
	} else if n.idle() {
		n.send(to, []byte{kindOlder})
	}
}

func (n *Node) hearOffice(from cluster.RelayID, o office) {
	n.asker.heardAt = n.now
	if a := &n.asker; o.after(a.office) || a.leader == 0 || !n.reaches(a.leader) {
		a.leader, a.office, a.news = from, o, true
	}
}

// hearOlder is for a relay that has not heard the older one itself, since that is down.
func (n *Node) hearOlder(now mono.Time) {
	if n.asker.leader != 0 || !n.view.InTouch {
		return
	}
	for _, r := range slices.Clone(n.asker.open) {
		if !r.inDoubt() {
			n.finish(now, r, Answer{Err: ErrIdle})
		}
	}
}
