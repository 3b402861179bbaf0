package main

import (
	"fmt"
	"slices"
)

// plant is one fault to put into a record. It reports false if that record has no place for it.
type plant struct {
	promise, what string
	into          func(*Record) bool
}

var plants = []plant{
	{"one_copy", "a packet crosses a trunk twice in steady state", func(r *Record) bool { return r.repeatHop(true, func(*Hop) {}) }},
	{"one_copy", "a trunk carries what no sender sent", func(r *Record) bool {
		return r.repeatHop(true, func(h *Hop) { h.ID.Seq, h.Timestamp = h.ID.Seq+1<<16, h.Timestamp+1 })
	}},
	{"one_copy", "10 s of a trunk are mostly parity", func(r *Record) bool {
		for i := range r.Hops {
			if h := &r.Hops[i]; h.Type == parityType && h.way() == [2]int{0, 1} && h.At < r.Start+6*second {
				h.Size *= 10
			}
		}
		return true
	}},
	{"enters_once", "a packet reaches a live relay twice inside its region", func(r *Record) bool { return r.repeatHop(false, func(*Hop) {}) }},
	{"no_loops", "a packet goes back", func(r *Record) bool { return r.repeatHop(false, func(h *Hop) { h.From, h.To = h.To, h.From }) }},
	{"ordered_once", "a viewer gets a packet twice", func(r *Record) bool { return r.repeatGot(0) }},
	{"ordered_once", "one report draws two resends", func(r *Record) bool {
		return r.anyOffer(func(o *Offer) bool { return o.Again && o.Asked }, func(o *Offer) { o.Asked = false })
	}},
	{"ordered_once", "a relay sends an old packet as new, and the line drops it", func(r *Record) bool {
		return r.anyOffer(func(o *Offer) bool { return o.At > r.Start && o.layer() == 0 && !o.Again }, func(o *Offer) { o.Origin, o.Outcome = o.Origin-5, overflowed })
	}},
	{"sound_once", "a listener gets a packet twice", func(r *Record) bool { return r.repeatGot(voice) }},
	{"resume_3s", "a tile stands for 3.2 s", func(r *Record) bool {
		p := r.viewer()
		return r.drop(p, r.Start, 3200*ms, func(g Got) bool { return int(g.Sender) == p.Wants[0].Sender[1] })
	}},
	{"resume_3s", "a tile stands in a cut that leaves a path, with a notice", func(r *Record) bool {
		return r.starve(1, Fault{Kind: "cut", Cut: [][2]int{{0, 3}}}, false)
	}},
	{"resume_3s", "a stage stops at 50%, with a notice", func(r *Record) bool { return r.starve(0, Fault{Kind: "throttle", Share: 0.5}, true) }},
	{"resume_3s", "a tile stops at 25%, with a notice, while higher layers are sent", func(r *Record) bool {
		return r.starve(1, Fault{Kind: "throttle", Share: 0.25}, false)
	}},
	{"sound_3s", "a listener hears nobody for 3.2 s", func(r *Record) bool {
		return r.drop(r.viewer(), r.Start, 3200*ms, func(g Got) bool { return g.Layer == voice })
	}},
	{"keyframe_rate", "a message follows a PLI after 0.9 s", func(r *Record) bool {
		p := r.People[0]
		last := p.KeyRequests[len(p.KeyRequests)-1]
		p.KeyRequests = append(p.KeyRequests, KeyRequest{last.At + 900*ms, last.Conn, last.Layer, true})
		return true
	}},
	{"base_last", "base packets overflow a last mile beside a higher layer", func(r *Record) bool {
		offers := offersIn(r.viewer().Conns[0], r.Start, r.Start+300*ms)
		for i := range offers {
			offers[i].Outcome = overflowed
		}
		return true
	}},
	{"base_last", "a relay withholds a tile from a viewer that gets a higher layer", func(r *Record) bool {
		p := r.viewer()
		source := r.cameraOf(p.Wants[0].Sender[1])
		p.Conns[0].Offers = slices.DeleteFunc(p.Conns[0].Offers, func(o Offer) bool { return o.Source == source && o.At > r.Start && o.At < r.Start+1500*ms })
		return true
	}},
	{"base_last", "base packets overflow a squeezed trunk beside a higher layer", func(r *Record) bool {
		r.Faults = append([]Fault{{Span: Span{r.Start - 2*second, r.Start}, Kind: "squeeze", Trunks: [][2]int{ab}, Capacity: 3e6}}, r.Faults...)
		for i := range r.Hops {
			if h := &r.Hops[i]; h.trunk() == ab && h.At > r.Start-600*ms && h.At < r.Start-500*ms {
				h.Outcome = overflowed
			}
		}
		return true
	}},
	{"base_last", "a gateway withholds a source from a wide trunk", func(r *Record) bool {
		source := r.cameraOf(0)
		r.Hops = slices.DeleteFunc(r.Hops, func(h Hop) bool {
			return h.ID.Source == source && h.onTrunk() && h.At > r.Start && h.At < r.Start+3*second
		})
		return true
	}},
	{"explicit_refusal", "a request has no reply", func(r *Record) bool {
		p := r.viewer()
		p.Log = slices.DeleteFunc(p.Log, func(l Logged) bool { return l.M.Type == "ack" && l.Conn == 0 && l.M.ID == 1 })
		p.Conns[0].To = max(p.Conns[0].To, p.Conns[0].From+4*second)
		return true
	}},
	{"explicit_refusal", "a tile is thinned with no notice", func(r *Record) bool {
		p := r.viewer()
		return r.drop(p, r.Start-second, 4*second, func(g Got) bool { return int(g.Sender) == p.Wants[0].Sender[1] && g.Back == 1 })
	}},
	{"no_backlog", "a stream goes on with a second of frames that are 3 s old", func(r *Record) bool {
		p := r.viewer()
		for i := range p.Got {
			if g := &p.Got[i]; g.Layer == 0 && g.At > r.Start && g.At < r.Start+second {
				g.Captured -= 3 * second
			}
		}
		return true
	}},
	{"ended_stays", "a source that has left is listed again", func(r *Record) bool {
		p, source := r.viewer(), r.cameraOf(0)
		r.People[0].Log = append(r.People[0].Log, Logged{At: r.End - second, Out: true, M: Message{Type: "leave", ID: 1 << 40}})
		p.Log = append(p.Log, Logged{At: r.End, M: Message{Type: "sources", Gone: []uint32{source}}}, Logged{At: r.End, M: Message{Type: "sources", Sources: []Source{{ID: source}}}})
		return true
	}},
	{"ended_stays", "a source that has left stays listed", func(r *Record) bool {
		r.People[0].Log = append(r.People[0].Log, Logged{At: second, Out: true, M: Message{Type: "leave", ID: 1 << 40}}, Logged{At: second, M: Message{Type: "ack", ID: 1 << 40}})
		return r.End > 25*second
	}},
	{"acks_survive", "a resume finds an older view", func(r *Record) bool { return r.changeResume(func(m *Message) { m.View.Version = 1 }) }},
	{"acks_survive", "a resume is refused with its cell in reach", func(r *Record) bool {
		return r.changeResume(func(m *Message) { m.Type, m.Reason = "refused", "no_quorum" })
	}},
	{"acks_survive", "a live connection is superseded", func(r *Record) bool {
		return r.changeResume(func(m *Message) { m.Type, m.Reason = "refused", "superseded" })
	}},
	{"rulings", "a removed viewer stays", func(r *Record) bool {
		r.Rulings = append(r.Rulings, Ruling{Span: Span{r.Start, r.Start}, Type: "remove", Reply: "ack", Person: slices.Index(r.People, r.viewer())})
		return true
	}},
	{"rulings", "a mute never reaches a relay that was unreached", func(r *Record) bool {
		r.Rulings = append(r.Rulings, Ruling{Span: Span{r.Start, r.Start}, Type: "mute", Kind: "camera", Reply: "ack", Unreached: []string{"a-1", "a-2", "a-3"}})
		return true
	}},
	{"rulings", "a hold stops nobody", func(r *Record) bool {
		r.Rulings = append(r.Rulings, Ruling{Span: Span{r.End - 3*second, r.End - 3*second}, Type: "mute", Kind: "camera", Reply: "no_quorum", Applied: true, Held: true})
		return true
	}},
	{"rulings", "a mute is neither done nor held", func(r *Record) bool {
		r.Rulings = append(r.Rulings, Ruling{Span: Span{r.End, r.End}, Type: "mute", Kind: "camera", Reply: "no_quorum"})
		return true
	}},
	{"keeps_running", "a relay ends unasked", func(r *Record) bool { r.Died = append(r.Died, "a-1: exit status 2"); return true }},
}

// tryPlants puts each fault into a fresh copy of a record, and wants its check to count more breaches than without.
// The first 4 s of the record should be calm, as those of lines-queue are.
func tryPlants(path string) (caught bool, err error) {
	rec, err := load(path)
	if err != nil {
		return false, err
	}
	_, plain := check(rec)
	caught = true
	for _, p := range plants {
		rec, err = load(path)
		if err != nil {
			return false, err
		}
		verdict := "no place for it"
		if p.into(rec) {
			_, result := check(rec)
			verdict = map[bool]string{true: "caught", false: "MISSED"}[result.Broken[p.promise] > plain.Broken[p.promise]]
		}
		caught = caught && verdict == "caught"
		fmt.Printf("%-16s %-7s %s\n", p.promise, verdict, p.what)
	}
	return caught, nil
}

// viewer is one that listens, has a wide line, and keeps a source on its stage and a sender with temporal layers in its first tile.
func (r *Record) viewer() *Person {
	return r.People[slices.IndexFunc(r.People, func(p *Person) bool {
		return p.Kind == "pinned" && p.Listens && p.Line.Capacity == 0 && p.Wants[0].Sender[1]%4 != 2
	})]
}

func (r *Record) cameraOf(sender int) uint32 {
	sent := r.People[sender].Sent
	return sent[slices.IndexFunc(sent, func(s Sent) bool { return !s.Voice })].ID.Source
}

func (r *Record) repeatHop(onTrunk bool, change func(*Hop)) bool {
	i := slices.IndexFunc(r.Hops, func(h Hop) bool {
		return h.At > r.Start-second && h.Type == mediaType && h.Outcome == delivered && h.onTrunk() == onTrunk
	})
	again := r.Hops[i]
	change(&again)
	r.Hops = slices.Insert(r.Hops, i+1, again)
	return true
}

func (r *Record) repeatGot(layer uint8) bool {
	p := r.viewer()
	i := slices.IndexFunc(p.Got, func(g Got) bool { return g.Layer == layer && !g.Asked })
	p.Got = slices.Insert(p.Got, i, p.Got[i])
	return true
}

func (r *Record) anyOffer(match func(*Offer) bool, change func(*Offer)) bool {
	for _, p := range r.People {
		for _, k := range p.Conns {
			for i := range k.Offers {
				if match(&k.Offers[i]) {
					change(&k.Offers[i])
					return true
				}
			}
		}
	}
	return false
}

func (r *Record) drop(p *Person, from, span T, match func(Got) bool) bool {
	p.Got = slices.DeleteFunc(p.Got, func(g Got) bool { return g.At > from && g.At < from+span && match(g) })
	return true
}

// starve stops a slot for 4 s with a notice, under a fault that must not excuse it.
func (r *Record) starve(slot int, f Fault, baseOnly bool) bool {
	p := r.viewer()
	sender, relay := p.Wants[0].Sender[slot], p.Conns[0].Relay
	f.Span = (Span{r.Start, r.Start + 4*second})
	if f.Kind == "throttle" {
		f.Relays = []int{relay}
		for at := f.From; at < f.To; at += 100 * ms {
			r.Stops = append(r.Stops, Stop{Span{at, at + 50*ms}, relay})
		}
	}
	for _, other := range r.People {
		for _, k := range other.Conns {
			k.Offers = slices.DeleteFunc(k.Offers, func(o Offer) bool { return baseOnly && o.layer()%voice > 0 })
		}
	}
	r.Faults = append([]Fault{f}, r.Faults...)
	at := slices.IndexFunc(p.Log, func(l Logged) bool { return l.At > r.Start })
	p.Log = slices.Insert(p.Log, at, Logged{At: r.Start, M: Message{Type: "status", Source: r.cameraOf(sender), Reason: "overloaded"}})
	return r.drop(p, r.Start, 4*second, func(g Got) bool { return int(g.Sender) == sender })
}

// changeResume changes the first acknowledgement of a resume that has a view.
func (r *Record) changeResume(change func(*Message)) bool {
	for _, p := range r.People {
		for i := range p.Log {
			if l := &p.Log[i]; l.Conn > 0 && l.M.Type == "ack" && l.M.ID == 1 && l.M.View != nil && l.M.View.Version > 2 {
				change(&l.M)
				return true
			}
		}
	}
	return false
}
