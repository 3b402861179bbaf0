package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const limit = 3 * second

// promises are the checks, each with its numbers in promises.md.
var promises = [][2]string{
	{"one_copy", "P1 P3"}, {"enters_once", "P2"}, {"no_loops", "P4"}, {"ordered_once", "P5 P14"}, {"sound_once", "P5 P15"},
	{"resume_3s", "P6 P13"}, {"sound_3s", "P7"}, {"keyframe_rate", "P8"}, {"base_last", "P9"}, {"explicit_refusal", "P10 P25 P26"},
	{"no_backlog", "P11"}, {"ended_stays", "P12"}, {"acks_survive", "P21-24 P27 P80"}, {"rulings", "P39-43 P104"}, {"keeps_running", "P56 P57"},
	{"versions", "P44 P75-78"}, {"webhooks", "P62"}, {"survivors", "P79"}, {"one_session", "P81 P82"},
	{"backstage", "P84 P85 P93"}, {"sign_in", "P87"}, {"activity", "P89-92"}, {"totals", "P94"}, {"sockets", "P97"}, {"head_count", "P98"},
	{"members", "P100-105"}, {"recordings", "P106-111"}, {"recording_whole", "P108"}, {"watching", "P112"}, {"offices", "P115-118"}, {"attendees", "P121 P122"},
	{"exports", "P114"}, {"feeds", "P119 P120"}, {"over_https", "P167"}, {"off_air", "P168"}, {"on_air", "P169"}, {"languages", "P171 P172"},
	{"translations", "P173"}, {"organisers", "P174 P175"}, {"cuts", "P176-178"}, {"lobby", "P179"}, {"feed_out", "P180"}, {"left_when_slow", "P30 P181"},
}

var maxExamples = 6

// Result is what one run adds to the table.
type Result struct{ Checked, Broken map[string]int }

type checker struct {
	*Record
	Result
	examples      map[string][]string
	counts        map[string]int // what is worth knowing, and breaks no promise
	notes         []string
	senderOf      map[uint32]int
	subscriptions []subscription
	changes       []T // the starts and ends of faults, in order
	networks      map[int]*network
	higher        []map[T]bool // by relay and tenth of a second: it sent a client a higher layer
	scenes        *scenes
	played        map[playKey]bool
}

func check(rec *Record) (string, Result) {
	perRegion = rec.PerRegion
	c := &checker{Record: rec, Result: Result{map[string]int{}, map[string]int{}}, examples: map[string][]string{},
		counts: map[string]int{}, senderOf: map[uint32]int{}, networks: map[int]*network{}, played: map[playKey]bool{}}
	for i, p := range rec.People {
		for _, l := range p.Log {
			for _, publication := range l.M.Publish {
				if l.M.Type == "answer" {
					c.senderOf[publication.Source] = i
				}
			}
		}
	}
	for _, f := range rec.Faults {
		c.changes = append(c.changes, f.From, f.To)
	}
	slices.Sort(c.changes)
	c.scenes = &scenes{c, c.changesOf(sceneOf(air)), map[[2]int]int{}}
	c.checkClients()
	c.checkPaths()
	c.checkParity()
	c.checkBaseLast()
	c.checkGateways()
	c.checkEnded()
	c.checkRulings()
	c.checkCalls()
	c.checkDecisions()
	c.checkEvents()
	c.checkSurvivors()
	c.checkBackstage()
	c.checkActivity()
	c.checkMembers()
	c.checkRecordings()
	c.checkFeeds()
	c.checkOffAir()
	c.checkOnAir()
	c.checkLanguages()
	c.checkTranslations()
	c.checkCuts()
	c.checkFeedOut()
	c.checkSlow()
	c.checkOffices()
	c.checkRolls()
	c.checkAttendance()
	for _, p := range rec.Probes {
		c.Checked[p.Promise]++
		if p.Got != p.Want {
			c.violate(p.Promise, p.At, "%s: got %s, not %s", p.What, p.Got, p.Want)
		}
	}
	c.Checked["keeps_running"] += rec.Regions * perRegion
	for _, death := range rec.Died {
		c.wrong("keeps_running", rec.End, "a relay ended by itself: %s", death)
	}

	var b strings.Builder
	var worst T
	for _, s := range rec.Stalls {
		worst = max(worst, s.To-s.From)
	}
	fmt.Fprintf(&b, "== %s, seed %d: %d relays, %d clients, %s to %s. Recorder: %d stalls over 50 ms (worst %v), %d proxy drops\n",
		rec.Scenario, rec.Seed, rec.Regions*perRegion, len(rec.People), stamp(rec.Start), stamp(rec.End), len(rec.Stalls), worst.Round(ms), rec.ProxyDrops)
	for _, f := range rec.Faults {
		fmt.Fprintf(&b, "  fault %s to %s: %s\n", stamp(f.From), stamp(f.To), f)
	}
	for _, promise := range promises {
		fmt.Fprintf(&b, "%-17s %9d checked %6d broken\n", promise[0], c.Checked[promise[0]], c.Broken[promise[0]])
		for _, example := range c.examples[promise[0]] {
			fmt.Fprintf(&b, "    %s\n", example)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Fprintf(&b, "  %s: %d\n", name, c.counts[name])
		for _, example := range c.examples[name] {
			fmt.Fprintf(&b, "      %s\n", example)
		}
	}
	for _, note := range c.notes {
		fmt.Fprintf(&b, "  %s\n", note)
	}
	return b.String(), c.Result
}

func (f Fault) String() string {
	if len(f.Relays) > 4 {
		return fmt.Sprint(f.Kind, " of ", len(f.Relays), " ", f.Detail)
	}
	return strings.Join(strings.Fields(f.Kind+" "+names(f.Relays)+" "+f.Detail), " ")
}

// violate notes a breach that a slow machine could explain.
func (c *checker) violate(promise string, at T, format string, args ...any) {
	c.judge(true, promise, at, format, args...)
}

// wrong notes one that it cannot.
func (c *checker) wrong(promise string, at T, format string, args ...any) {
	c.judge(false, promise, at, format, args...)
}

func (c *checker) judge(timed bool, promise string, at T, format string, args ...any) {
	if timed && c.Untimed {
		c.remark("not counted, since a slow machine could explain it: "+promise, at, format, args...)
		return
	}
	c.Broken[promise]++
	c.example(promise, maxExamples, at, format, args...)
}

func (c *checker) remark(name string, at T, format string, args ...any) {
	c.counts[name]++
	c.example(name, maxExamples/3, at, format, args...)
}

func (c *checker) example(name string, most int, at T, format string, args ...any) {
	if len(c.examples[name]) >= most {
		return
	}
	text := stamp(at) + " " + fmt.Sprintf(format, args...)
	if slices.ContainsFunc(c.Stalls, func(s Span) bool { return s.overlaps(at-second, at+limit) }) {
		text += " [the recorder stalled near this]"
	}
	c.examples[name] = append(c.examples[name], text)
}

// during reports whether a fault that matches was in force at some instant of a time.
func (c *checker) during(from, to T, match func(Fault) bool) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.overlaps(from, to) && match(f) })
}

// unsettled returns the starts of the 3 s that follow each fault's start and end. A stutter and a lag are faults throughout.
func (c *checker) unsettled() []T {
	starts := slices.Clone(c.changes)
	for _, f := range c.Faults {
		for at := f.From + limit; (f.Kind == "stutter" || f.Kind == "lag" && at-f.From < 2*f.Lag+limit) && at < f.To; at += limit {
			starts = append(starts, at)
		}
	}
	return starts
}

// trace prints one client's connections, signalling and runs of media.
func trace(rec *Record, name string) {
	type line struct {
		at   T
		text string
	}
	var lines []line
	add := func(at T, format string, args ...any) { lines = append(lines, line{at, fmt.Sprintf(format, args...)}) }
	for _, f := range rec.Faults {
		add(f.From, "FAULT %s", f)
		add(f.To, "FAULT OVER")
	}
	var sources []string
	for _, p := range rec.People {
		for _, l := range p.Log {
			for _, publication := range l.M.Publish {
				if l.M.Type == "answer" {
					sources = append(sources, fmt.Sprint(publication.Source), p.Name+map[string]string{"microphone": ".mic"}[publication.Kind])
				}
			}
		}
	}
	named := strings.NewReplacer(sources...)
	for _, p := range rec.People {
		if p.Name != name {
			continue
		}
		add(0, "%s", p)
		for n, k := range p.Conns {
			add(k.From, "connection %d to %s, media up at %s", n, relayName(k.Relay), stamp(k.MediaUp))
			add(k.To, "connection %d ends: %s", n, k.Why)
			for from := k.From; p.Line.Capacity > 0 && from < k.To; from += 200 * ms {
				var sent, dropped [4]int
				for _, o := range offersIn(k, from, from+200*ms) {
					sent[o.layer()]++
					dropped[o.layer()] += int(bit(o.Outcome != delivered, 0))
				}
				add(from, "in 200 ms the line is offered %v (low, medium, high, sound), and drops %v", sent, dropped)
			}
		}
		for _, l := range p.Log {
			add(l.At, "%s %s", map[bool]string{true: "->", false: "<-"}[l.Out], named.Replace(asJSON(l.M)))
		}
		for _, k := range p.KeyRequests {
			add(k.At, "keyframe request for %s", layerNames[k.Layer])
		}
		last := map[[2]uint8]Got{}
		for _, g := range p.Got {
			key := [2]uint8{g.Sender, g.Layer}
			before := last[key]
			if g.RTX || g.Asked && g.Seq <= before.Seq {
				continue
			}
			if g.Frame > before.Frame+2 || g.Seq <= before.Seq || g.At-before.At > 500*ms || g.Layer != voice && g.key() && g.Index == 0 {
				add(g.At, "media %s %s #%d key=%t age %v slot %d rtp %d (before: #%d at %s)", rec.People[g.Sender].Name, layerNames[g.Layer], g.Seq, g.key(),
					(g.At - g.Captured).Round(ms), g.Slot, g.RTPSeq, before.Seq, stamp(before.At))
			}
			last[key] = g
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return int(a.at - b.at) })
	for _, l := range lines {
		fmt.Println(stamp(l.at), l.text)
	}
}
