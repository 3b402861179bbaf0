package main

import (
	"cmp"
	"slices"
)

// tapedRecord has a recording that is read twice, a relay that leaves, a revoked office and two pages of attendees.
func tapedRecord() *Record {
	r := showRecord()
	for _, p := range r.People {
		p.Room = cmp.Or(p.Room, meeting)
		for n := range p.Conns {
			p.Log = append(p.Log, Logged{Conn: n, M: Message{Type: "answer"}}, Logged{Conn: n, M: Message{Type: "ping", Recording: Recording{"r"}}})
		}
	}
	v := r.follower()
	v.Kind, v.Conns[0].Office = "follow", true
	for i := range v.Got {
		if v.Got[i].Layer == 1 {
			v.Got[i].Layer = 2
		}
	}
	r.Takes = []*Take{{Span: Span{0, r.End}, Room: meeting, ID: "r"}}
	for _, final := range []bool{false, true} {
		r.Playbacks = append(r.Playbacks, Playback{ID: "r", Final: final, Samples: slices.DeleteFunc(slices.Clone(v.Got), func(g Got) bool { return g.Layer < 2 })})
	}
	r.Films = []Playback{{ID: "r", Samples: slices.Clone(r.taped())}}
	r.Feeds = []Feed{{Span: Span{0, 6 * second}, Frames: []T{2 * second, 4 * second}}}
	r.Events = append(r.Events, Event{ID: "r", Type: "recording.ready", Recording: Recording{"r"}, Signed: true, Taken: true})
	r.Faults = []Fault{{Span: Span{20 * second, 21 * second}, Kind: "drain", Relays: []int{8}, ForGood: true}, {Span: Span{25 * second, 25 * second}, Kind: "revocation"}}
	for relay := range 2 {
		roster := Roster{At: r.End, Relay: relay}
		for member := range 8 {
			roster.Members = append(roster.Members, Member{relayName(member), "active", member < 3})
		}
		r.Rosters = append(r.Rosters, roster)
	}
	r.Rolls = []Roll{{Span: Span{5 * second, 6 * second}, Pages: [][]string{{"sender-0", "sender-1", "sender-2", "sender-3"}, {"viewer-4", "viewer-5", "viewer-6"}}}}
	r.Attendance = []Attendance{{At: r.End, People: slices.Concat(r.Rolls[0].Pages...)}}
	return r
}

func (r *Record) follower() *Person { return r.People[testSenders] }

func (r *Record) taped() []Got { return r.Playbacks[1].Samples }

func gap(layer uint8, span T) func(*Record) bool {
	return always(func(r *Record) {
		for i, p := range r.Playbacks {
			r.Playbacks[i].Samples = slices.DeleteFunc(p.Samples, func(g Got) bool { return g.Layer == layer && g.Captured > 5*second && g.Captured < 5*second+span })
		}
	})
}

var tapedPlants = []plant{
	{"members", "one that has left stays", always(func(r *Record) {
		r.Rosters = r.Rosters[:1]
		r.Rosters[0].Members = append(r.Rosters[0].Members, Member{Name: "c-3", Stage: "active"})
	})},
	{"members", "one never finishes joining", always(func(r *Record) { r.Rosters[0].Members[7].Stage = "joining" })},
	{"members", "relays differ on the voters", always(func(r *Record) { r.Rosters[1].Members[7].Voter = true })},
	{"recordings", "a sample is repeated", always(func(r *Record) { r.Playbacks[1].Samples = append(r.taped(), r.taped()[9]) })},
	{"recordings", "a sample is damaged", always(func(r *Record) { r.taped()[9].Damaged = true })},
	{"recordings", "a later reading lacks a sound", always(func(r *Record) { r.Playbacks[1].Samples = r.taped()[2:] })},
	{"recordings", "it has another meeting", always(func(r *Record) { r.Takes[0].Room = "other" })},
	{"recordings", "it goes on after the stop", always(func(r *Record) {
		r.Takes[0].To = 9 * second
		r.Calls = append(r.Calls, Call{Span: Span{9 * second, 9 * second}, Register: "/meetings/" + meeting + "/recording", Rank: 2, Status: 204})
	})},
	{"recordings", "one who moves is not told", always(func(r *Record) { v := r.follower(); v.Log = v.Log[:len(v.Log)-1] })},
	{"recordings", "no webhook comes", always(func(r *Record) { r.Events = r.Events[:len(r.Events)-1] })},
	{"recording_whole", "a voice has a gap", gap(voice, 2*second)},
	{"recording_whole", "the stage has a gap", gap(2, 2*second)},
	{"backstage", "a rehearsal is recorded", always(func(r *Record) { r.taped()[0].Sender = r.Played[0].Sender })},
	{"rulings", "a muted voice is recorded", always(func(r *Record) {
		r.Rulings = []Ruling{{Span: Span{r.End, r.End}, Type: "mute", Reply: "ack"}}
		r.taped()[1].Captured = r.End + second
	})},
	{"rulings", "a voice that was muted beyond a cut is exported", always(func(r *Record) {
		r.Rulings = []Ruling{{Span: Span{r.End, r.End}, Type: "mute", Reply: "ack", Unreached: []string{relayName(r.People[0].lastRelay(r.End))}}}
		r.Films[0].Samples[1].Captured = r.End + 4*second
	})},
	{"recording_whole", "a voice stays out after its unmute", func(r *Record) bool {
		r.Rulings = []Ruling{{Type: "mute", Kind: "microphone", Reply: "ack", Lifted: Span{ms, 2 * ms}}}
		return gap(voice, 2*second)(r)
	}},
	{"versions", "a relay that is not new is excused as one", always(func(r *Record) { r.Calls[0].Unreached = []string{newRelays} })},
	{"recordings", "a sound is lost in an upgrade", always(func(r *Record) {
		r.Playbacks[0].Earlier = true
		r.Rulings = []Ruling{{Span: Span{r.End, r.End}, Type: "mute", Kind: "microphone", Reply: "ack"}} // long after it
		final := &r.Playbacks[1]
		i := slices.IndexFunc(final.Samples, func(g Got) bool { return g.Layer == voice })
		final.Samples = slices.Delete(final.Samples, i, i+1)
	})},
	{"exports", "it lacks the last pictures", always(func(r *Record) { r.Films[0].Samples = r.Films[0].Samples[:100] })},
	{"exports", "it lacks the last picture", always(func(r *Record) { r.Films[0].Samples = withoutPictures(r.taped(), -1, 1) })},
	{"exports", "it is of a copy that lacks a picture", always(func(r *Record) { r.exportCopy(withoutPictures(r.taped(), 50, 1)) })},
	{"exports", "it is of a copy that ends a second early", always(func(r *Record) { r.exportCopy(withoutPictures(r.taped(), -30, 30)) })},
	{"feeds", "it stands for 4 s", always(func(r *Record) { r.Feeds[0].Frames = r.Feeds[0].Frames[1:] })},
	{"watching", "a removed person watches", always(func(r *Record) { r.Probes = []Probe{{Promise: "watching", Want: "false", Got: "true"}} })},
	{"offices", "a speaker is sent to the office", always(func(r *Record) { r.People[0].Conns[0].Office = true })},
	{"offices", "a revoked office plays on", always(func(r *Record) { r.follower().Conns[1].Office = true })},
	{"offices", "it mixes meetings up", always(func(r *Record) { r.follower().Got[0].Sender = r.Played[0].Sender })},
	{"offices", "it serves nobody", always(func(r *Record) { r.follower().Conns[0].Office = false })},
	{"attendees", "the report lacks somebody", always(func(r *Record) { r.Attendance[0].People[0] = "" })},
	{"attendees", "it has somebody twice", always(func(r *Record) { r.Attendance[0].People = append(r.Attendance[0].People, "viewer-4") })},
	{"attendees", "a page skips somebody", always(func(r *Record) { r.Rolls[0].Pages[1] = r.Rolls[0].Pages[1][1:] })},
	{"attendees", "somebody is on two pages", always(func(r *Record) { r.Rolls[0].Pages[0] = append(r.Rolls[0].Pages[0], "viewer-4") })},
}

// withoutPictures counts from the end if from is negative.
func withoutPictures(samples []Got, from, count int) []Got {
	ids := pictures(samples)
	from = (from + len(ids)) % len(ids)
	return slices.DeleteFunc(slices.Clone(samples), func(g Got) bool { return slices.Contains(ids[from:from+count], g.id()) })
}

func (r *Record) exportCopy(samples []Got) {
	r.Playbacks[0].Samples, r.Films[0].Samples = samples, samples
}
