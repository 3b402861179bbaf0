package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
)

// longestGap is the most that a recording may lack of what was heard or seen beyond the sender's region.
const longestGap = 500 * ms

type sampleID struct {
	sender, layer uint8
	seq           uint32
}

func (t Tag) id() sampleID { return sampleID{t.Sender, t.Layer, t.Seq} }

// watchers are the playbacks as people, to whom the rules for the audience apply.
func (c *checker) watchers() (all []*Person) {
	for _, p := range slices.Concat(c.Playbacks, c.Films) {
		all = append(all, &Person{Name: p.String(), Sender: true, Got: p.Samples, Kind: map[bool]string{false: edited}[p.Earlier]})
	}
	return all
}

// edited is the kind of a watcher from whom a mute holds beyond a cut too.
const edited = "edited"

// editsOut allows 2 s for a recorder to start on the host's side. A packet is dated when it reaches its relay.
func (r Ruling) editsOut(at T) bool {
	return r.Reply == "ack" && at > r.To+2*second && (r.Lifted.From == 0 || at < r.Lifted.From-longestGap)
}

func (p Playback) String() string { return fmt.Sprint("recording ", p.ID, " on ", relayName(p.Relay)) }

func (c *checker) checkRecordings() {
	for _, take := range c.Takes {
		c.judgeTold(take)
		earlier := map[sampleID]bool{}
		for _, p := range c.Playbacks {
			if p.ID != take.ID {
				continue
			}
			c.judgeMissing(take, p)
			has := c.judgeSamples(take, p)
			maps.DeleteFunc(earlier, func(id sampleID, _ bool) bool { return has[id] || id.layer != voice })
			if len(earlier) > 0 {
				c.violate("recordings", p.From, "%s has lost %d sounds that it had", p, len(earlier))
			}
			if p.Final {
				c.judgeVoices(take, p, has)
				c.judgeStage(take, p)
				c.judgeFilms(p)
			}
			earlier = has
			for _, g := range p.Samples { // the earlier release plays what was muted beyond a cut
				if p.Earlier && c.mayBeMuted(g.Tag, longestGap) {
					delete(earlier, g.id())
				}
			}
		}
		if c.Webhook && !take.Deleted && !slices.ContainsFunc(c.Events, func(e Event) bool { return e.Taken && e.Recording.ID == take.ID }) {
			c.violate("recordings", take.To, "no webhook says that %s is ready", take.ID)
		}
	}
}

// judgeMissing lets a recording name only a power cut that has also cost a disk. Its last 2.5 s are not vouched for,
// and nobody can say that the lost disk had no more. A gap has whole pieces.
func (c *checker) judgeMissing(take *Take, p Playback) {
	for _, gap := range p.Missing {
		from, to := take.From+T(gap.From*float64(second)), take.From+T(gap.To*float64(second))
		if gap.To == 0 || !slices.ContainsFunc(c.Faults, func(f Fault) bool {
			lost := slices.ContainsFunc(f.Disks, func(disk string) bool { return disk != "kept" })
			return lost && c.dark(f.From, f.To) && from > f.From-2500*ms-pieceSpan && to < f.To+2*pieceSpan
		}) {
			c.violate("recordings", from, "%s is incomplete from %v s to %v s", p, gap.From, gap.To)
		}
	}
}

// stopped is when the last stop of a recording holds on every relay.
func (c *checker) stopped(take *Take) T {
	for _, other := range c.Takes {
		if other.ID == take.ID && other.To > take.To {
			take = other
		}
	}
	for _, call := range c.Calls {
		switch {
		case call.Register != "/meetings/"+take.Room+"/recording" || call.From < take.To || !call.confirmed():
		case len(call.Unreached) > 0:
			return c.calm(call.To, rulingSpreads)
		default:
			return call.To
		}
	}
	return never
}

// judgeSamples wants each to be intact, of this meeting and this time, once, and in its sender's order.
func (c *checker) judgeSamples(take *Take, p Playback) map[sampleID]bool {
	has, last := map[sampleID]bool{}, map[[3]uint8]uint32{}
	stopped := c.stopped(take)
	for _, g := range p.Samples {
		c.Checked["recordings"]++
		stream, wrong := [3]uint8{g.Sender, g.Layer, uint8(g.Slot)}, ""
		switch {
		case g.Damaged || c.senderOf[g.CSRC] != int(g.Sender):
			wrong = "damaged or mislabelled"
		case c.People[g.Sender].Room != take.Room:
			wrong = "of another meeting"
		case g.Seq <= last[stream]:
			wrong = fmt.Sprint("repeated or out of order, after #", last[stream])
		case g.Captured-second > stopped:
			wrong = "from after the stop"
		}
		if wrong != "" {
			c.violate("recordings", g.Captured, "%s at %s: %s %s #%d is %s", p, stamp(g.At), c.People[g.Sender], layerNames[g.Layer], g.Seq, wrong)
		}
		has[g.id()], last[stream] = true, g.Seq
	}
	return has
}

// mayBeMuted reports whether a mute may cover a packet that takes up to so long to reach its relay.
func (c *checker) mayBeMuted(t Tag, way T) bool {
	return slices.ContainsFunc(c.Rulings, func(r Ruling) bool {
		mayApply := r.Reply == "ack" || r.Applied || r.Reply == "unconfirmed" || r.Reply == undecided
		return mayApply && r.Person == int(t.Sender) && (r.Kind == "microphone") == (t.Layer == voice) && t.Captured+way > r.From && (r.Lifted.To == 0 || t.Captured < r.Lifted.To)
	})
}

// owed reports whether a recording must have a packet. A power cut takes the last half second, or 2.5 s on the earlier release.
func (c *checker) owed(take *Take, t Tag) bool {
	at, from := t.Captured, take.From
	if c.unreached(take.Unreached, c.People[t.Sender].lastRelay(at), Span{from, from}) {
		from = c.healed(from)
	}
	return !c.mayBeMuted(t, 0) && c.scenes.surelyOnAir(t) && at > from+second && at < take.To-second && !c.dark(at, at+map[bool]T{false: 500 * ms, true: 2500 * ms}[c.Earlier])
}

// judgeVoices wants all that listeners heard. Of what only one region heard, a recording may lack the 3 s that a fault takes to be noticed.
func (c *checker) judgeVoices(take *Take, p Playback, has map[sampleID]bool) {
	heard := map[Tag]uint{} // a bit for each region
	for _, listener := range c.People {
		for _, g := range listener.Got {
			if listener.Room == take.Room && g.Layer == voice && !listener.crew() && !has[g.id()] && c.owed(take, g.Tag) {
				heard[g.Tag] |= 1<<regionOf(listener.Conns[g.Conn].Relay) | 1<<regionOf(c.People[g.Sender].lastRelay(g.Captured))
			}
		}
	}
	missing := slices.SortedFunc(maps.Keys(heard), func(a, b Tag) int { return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.Seq, b.Seq)) })
	var all, wide T
	for i, t := range missing {
		all, wide = all+20*ms, wide+20*ms*T(bit(bits.OnesCount(heard[t]) > 1, 0))
		if i+1 < len(missing) && missing[i+1].Sender == t.Sender && missing[i+1].Seq < t.Seq+10 {
			continue
		}
		if wide > longestGap || all > limit {
			c.violate("recording_whole", t.Captured-all, "%s lacks %v of %s that was heard, %v of it in another region", p, all, c.People[t.Sender], wide)
		} else if all > longestGap {
			c.remark("gaps in a recorded voice that only its own region heard", t.Captured-all, "%v of %s", all, c.People[t.Sender])
		}
		all, wide = 0, 0
	}
	c.Checked["recording_whole"] += len(has)
}

// judgeStage wants no gap between pictures in which a viewer who follows the floor got 1.5 s of it from another region.
// A new speaker's keyframe can take a second.
func (c *checker) judgeStage(take *Take, p Playback) {
	times := []T{take.From, take.To}
	for _, g := range p.Samples {
		if g.Layer != voice {
			times = append(times, g.Captured)
		}
	}
	slices.Sort(times)
	for i, to := range times[1:] {
		if to-times[i] <= second+longestGap {
			continue
		}
		for _, v := range c.People {
			tenths := map[T]bool{}
			for _, g := range v.Got {
				if v.Kind == "follow" && v.Room == take.Room && g.Layer == 2 && g.Captured > times[i] && g.Captured < to && c.owed(take, g.Tag) &&
					regionOf(v.Conns[g.Conn].Relay) != regionOf(c.People[g.Sender].lastRelay(g.Captured)) {
					tenths[g.Captured/(100*ms)] = true
				}
			}
			if seen := T(len(tenths)) * 100 * ms; seen > second+longestGap {
				c.violate("recording_whole", times[i], "%s has no picture for %v, of which %s got %v", p, (to - times[i]).Round(ms), v, seen)
				break
			}
		}
	}
}

// judgeTold wants every connection that had 3 s of a recording without a fault to have been told of it.
func (c *checker) judgeTold(take *Take) {
	for _, p := range c.People {
		for n, k := range p.Conns {
			by := c.calm(max(k.MediaUp, take.From), limit)
			if p.Room != take.Room || k.MediaUp == 0 || by > min(k.To, take.To) {
				continue
			}
			c.Checked["recordings"]++
			if !slices.ContainsFunc(p.Log, func(l Logged) bool { return l.Conn == n && l.At <= by && l.M.Recording.ID == take.ID }) {
				c.violate("recordings", by, "%s on %s is not told of recording %s", p, relayName(k.Relay), take.ID)
			}
		}
	}
}
