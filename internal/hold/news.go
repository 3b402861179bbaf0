package hold

import (
	"errors"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The first byte of a datagram.
const (
	kindRecord = iota
	kindHave   // id, state
)

var errDatagram = errors.New("not a datagram about a hold")

// news is a record on its way to every relay.
type news struct {
	missing        []cluster.RelayID
	began          mono.Time
	sendAt, callAt mono.Time // to those that are missing, and to all
}

func (p *news) hasSpread(now mono.Time) bool {
	return len(p.missing) == 0 || now.Sub(p.began) >= reachWait
}

func (n *Node) others() (ids []cluster.RelayID) {
	for _, relay := range n.config.Relays() {
		if relay.ID != n.config.Self {
			ids = append(ids, relay.ID)
		}
	}
	return ids
}

func (n *Node) unreached(p *news) (names []string) {
	for _, relay := range n.config.Relays() {
		if slices.Contains(p.missing, relay.ID) {
			names = append(names, relay.Name)
		}
	}
	return names
}

func (n *Node) spread(now mono.Time, e *entry) {
	e.news = &news{missing: n.others(), began: now, sendAt: now, callAt: now.Add(renewEvery)}
}

// driveNews renews an open hold for ever, and repeats an end until the others' leases are over.
func (n *Node) driveNews(now mono.Time, e *entry) mono.Time {
	p := e.news
	if p == nil || e.state != open && (len(p.missing) == 0 || now.Sub(p.began) >= Lease) {
		e.news = nil
		return mono.Never
	}
	if now < min(p.sendAt, p.callAt) {
		return min(p.sendAt, p.callAt)
	}
	targets := p.missing
	if now >= p.callAt {
		targets, p.callAt = n.others(), now.Add(renewEvery)
	}
	for _, to := range targets {
		n.config.Send(to, e.encode())
	}
	p.sendAt = min(now.Add(repeatEvery), p.began.Add(reachWait))
	if p.hasSpread(now) {
		p.sendAt = mono.Never
	}
	return min(p.sendAt, p.callAt)
}

// Receive takes what another relay has sent, and does not keep it.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, datagram []byte) error {
	r := pack.NewReader(datagram)
	kind, told := r.Byte(), record{id: ID(r.Uint()), state: state(r.UintUpTo(uint64(lifted)))}
	if kind == kindRecord {
		told.Meeting, told.Participant, told.Name = r.Text(), r.Text(), r.Text()
		told.Type, told.Kind = protocol.Type(r.Text()), protocol.Kind(r.Text())
		told.caller, told.version = moderation.Caller{Name: r.Uint(), Number: r.Uint()}, r.Uint()
	}
	switch e := n.find(told.id); {
	case !r.OK() || kind > kindHave:
		return errDatagram
	case kind == kindRecord:
		n.take(now, from, e, told)
	case e != nil && e.news != nil && e.state == told.state:
		e.news.missing = slices.DeleteFunc(e.news.missing, func(id cluster.RelayID) bool { return id == from })
	}
	return nil
}

func (n *Node) take(now mono.Time, from cluster.RelayID, e *entry, told record) {
	if e == nil {
		e = &entry{record: told, until: now.Add(memory)}
		if told.state == open && n.wasLifted(told) {
			e.state = lifted
		}
		n.entries = append(n.entries, e)
	}
	switch {
	case told.state < e.state:
		n.config.Send(from, e.encode())
		return
	case told.state == open:
		e.until = now.Add(Lease)
		n.enforce(e)
	case told.state > e.state:
		n.end(now, e, told.state, told.version)
		if e.news != nil { // the relay that has lifted it may reach fewer
			n.spread(now, e)
		}
	}
	n.config.Send(from, pack.Writer{kindHave}.Uint(uint64(e.id)).Uint(uint64(e.state)))
}

func (r *record) encode() []byte {
	return pack.Writer{kindRecord}.Uint(uint64(r.id)).Uint(uint64(r.state)).Text(r.Meeting).Text(r.Participant).Text(r.Name).
		Text(string(r.Type)).Text(string(r.Kind)).Uint(r.caller.Name).Uint(r.caller.Number).Uint(r.version)
}
