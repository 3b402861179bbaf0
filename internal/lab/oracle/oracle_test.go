package oracle

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func seconds(count int) time.Duration { return time.Duration(count) * time.Second }

func call(from, to int, outcome Outcome) Call {
	return Call{From: seconds(from), To: seconds(to), Outcome: outcome}
}

func done(at int) Call { return call(at, at+1, Done) }

// rightHistory has two meetings. Sam speaks from 10 s to 30 s, is recorded, and is muted from 20 s on.
func rightHistory() *History {
	h := &History{
		Decisions: []Decision{
			{Call: done(1), Register: Event, Value: "first", IfMatch: new(uint64(0)), Version: new(uint64(5))},
			{Call: call(3, 4, Changed), Register: Event, Value: "stale", IfMatch: new(uint64(0)), Version: new(uint64(5))},
			{Call: call(3, 4, Refused), Register: Event, Value: "refused"},
			{Call: call(5, 6, Unknown), Register: Event, Value: "late"},
			{Call: done(7), Register: Recording, Value: Yes},
			{Call: done(20), Register: Muted("sam"), Value: Yes, Everywhere: true},
			{Call: done(40), Register: Ending},
			{Call: done(70), Register: Recording, Deletes: "r"},
		},
		Readings: []Reading{
			{Call: done(8), Register: Event, Value: "first", Version: new(uint64(5))},
			{Call: done(50), Register: Event, Value: "late"},
			{Call: done(52), Register: Event, Value: "first", Partial: true},
			{Call: done(50), Register: Muted("sam")},
		},
		Posts: []Post{
			{Call: done(1), Text: "poll"},
			{Call: call(1, 2, Refused), Text: "refused"},
			{Call: done(1), Text: "deleted", Kind: "chat"},
			{Call: done(45), Text: "next"},
		},
		Changes:   []Change{{Call: done(3), Text: "deleted", Deletes: true}, {Call: done(10), Text: "poll"}},
		Votes:     []Vote{{done(3), "poll", []int{1, 2}, 1}, {done(5), "poll", []int{1, 2}, 2}, {call(12, 13, Refused), "poll", []int{1, 2}, 1}},
		Sightings: []Sighting{{Text: "next", Token: 44 * time.Second}},
		Views:     []View{{Call: done(1), Version: 1}, {Call: done(3), Version: 2}, {Call: done(5), Resumes: true, Version: 2}},
		Lists: []List{
			{Call: done(48), Partial: true},
			{Call: done(49), Items: []Item{{Text: "poll"}, {Text: "next"}}, Sheet: true},
			{Call: done(50), Items: []Item{{"poll", 1, []int{0, 1}}, {"next", 9, nil}}},
		},
		Listings: []Listing{{Call: done(50), IDs: []string{"r"}}, {Call: done(80)}},
		Remains:  []Remnant{{"log", []string{"poll", "next"}}},
	}
	var allowed []string
	for at := 10 * time.Second; at < 30*time.Second; at += SoundSpan {
		s := Sound{Who: "sam", Text: fmt.Sprint(at), At: at, Recording: "r"}
		if at < 20*time.Second {
			s.HeardOn, allowed = "east-1", append(allowed, s.Text)
		}
		h.Sounds = append(h.Sounds, s)
	}
	h.Playbacks = []Playback{
		{Call: done(15), ID: "r", State: "live", Started: 7 * time.Second, Sounds: slices.Clone(allowed[:50])},
		{Call: done(50), ID: "r", State: "ready", Started: 7 * time.Second, Sounds: allowed},
		{Call: done(80), ID: "r", Gone: true},
	}
	return h
}

func (h *History) drop(from, to int) {
	h.Playbacks[1].Sounds = slices.Delete(h.Playbacks[1].Sounds, from, to)
}
func (h *History) rollBack(from, to int) {
	h.OnlyCopies = slices.Clone(h.Playbacks[1].Sounds[from:to])
	h.drop(from, to)
}

// caption is made at 60 s, in the second meeting, and is listed in the first.
func (h *History) caption() {
	h.Posts = append(h.Posts, Post{Call: done(60), Kind: "caption", Text: "late"})
	h.Lists = append(h.Lists, List{Call: done(62), Items: []Item{{"late", 1, nil}}, Partial: true})
	h.Remains[0].Texts = append(h.Remains[0].Texts, "late")
}

// strayCaption is also shown in the second.
func (h *History) strayCaption(dated, at int) {
	h.caption()
	h.Faults = fault(39, 65)
	h.Sightings = append(h.Sightings, Sighting{Text: "late", Token: seconds(dated) + time.Second/2, Dated: seconds(dated), At: seconds(at)})
}

func (h *History) air(people string) {
	h.Decisions = append(h.Decisions, Decision{Call: done(12), Register: Scene, Value: people, Everywhere: true})
}

func fault(from, to int) []Span { return []Span{{seconds(from), seconds(to)}} }

func (h *History) play(text string) { h.Playbacks[1].Sounds = append(h.Playbacks[1].Sounds, text) }
func (h *History) muted() *Sound    { return &h.Sounds[len(h.Sounds)-1] }
func (h *History) list(item Item)   { h.Lists[2].Items = append(h.Lists[2].Items, item) }

func TestWhatIsRightHasNoFinding(t *testing.T) {
	for name, change := range map[string]func(*History){
		"as it is":                     func(*History) {},
		"a scene has its speaker":      func(h *History) { h.air("sue sam") },
		"a gap is named":               func(h *History) { h.drop(60, 90); h.Playbacks[1].Lacks = []Span{{12 * time.Second, 16 * time.Second}} },
		"a fault takes a sound":        func(h *History) { h.drop(60, 61); h.Faults = []Span{{13 * time.Second, 14 * time.Second}} },
		"its only copy is rolled back": func(h *History) { h.rollBack(60, 90); h.Faults = fault(12, 16) },
		"a minority plays on":          func(h *History) { h.Playbacks[0].Minority, h.Playbacks[0].Sounds = true, []string{h.muted().Text} },
		"a mute has not reached all":   func(h *History) { h.Decisions[5].Everywhere, h.muted().HeardOn = false, "west-1" },
		"an unknown request is lost":   func(h *History) { h.Readings[1].Value = "first" },
		"a caption misses an ending":   func(h *History) { h.strayCaption(61, 62) },
		"a host ends its meeting too": func(h *History) {
			h.Decisions = append(h.Decisions, Decision{Call: Call{Token: 1, From: 40e9, To: 42e9, Outcome: Done}, Register: Ending})
		},
	} {
		h := rightHistory()
		change(h)
		if verdict := Judge(h); len(verdict.Findings) > 0 || slices.Contains(verdict.Judged[1:], 0) {
			t.Errorf("%s: %+v", name, verdict)
		}
	}
}

func TestEachRuleCanFail(t *testing.T) {
	for i, wrong := range []struct {
		rule   int
		kind   string
		change func(*History)
	}{
		{1, "no order explains the register event", func(h *History) { h.Readings[0] = Reading{Call: done(8), Register: Event} }},
		{1, "no order explains the register event", func(h *History) { h.Readings[1].Value = "refused" }},
		{1, "no order explains the register event", func(h *History) { h.Readings[2].Value = "stale" }},
		{1, "no order explains the register event", func(h *History) { h.Readings[2].Partial = false }},
		{1, "no order explains the register event", func(h *History) { h.Readings[0].Version = new(uint64(4)) }},
		{1, "no order explains the register event", func(h *History) { h.Decisions[1].IfMatch = new(uint64(5)) }},
		{1, "no order explains the register event", func(h *History) {
			h.Decisions[1] = Decision{Call: done(3), Register: Event, Value: "first", IfMatch: new(uint64(0))}
		}},
		{1, "no order explains the register muted", func(h *History) { h.Readings[3].Value = Yes }},
		{1, "no order explains the register muted", func(h *History) {
			h.Decisions = append(h.Decisions, Decision{Call: Call{Token: 1, From: 60e9, To: 61e9, Outcome: Done}, Register: Muted("sam")})
		}},
		{1, "no order explains the register event", func(h *History) {
			h.Decisions = append(h.Decisions, Decision{Call: Call{Token: 1, From: 60e9, To: 61e9, Outcome: Done}, Register: Event})
		}},
		{1, "somebody is heard whom every relay has stopped", func(h *History) { h.muted().HeardOn = "east-1" }},
		{1, "somebody is heard whom every relay has stopped", func(h *History) { h.air("sue") }},
		{3, "a muted sound is played", func(h *History) { h.air("sue") }},
		{1, "the audience hears the backstage", func(h *History) { h.Sounds[0].Backstage = true }},
		{2, "a refused post is listed", func(h *History) { h.list(Item{"refused", 1, nil}) }},
		{2, "an erased post is listed", func(h *History) { h.list(Item{"deleted", 1, nil}) }},
		{2, "an erased post is listed", func(h *History) { h.Changes = append(h.Changes, Change{Call: done(30), Deletes: true}) }},
		{2, "an acknowledged post is not listed", func(h *History) { h.Lists[0].Partial = false }},
		{2, "a post is listed twice", func(h *History) { h.list(Item{"next", 9, nil}) }},
		{2, "a post is listed twice", func(h *History) { h.Posts[0].Repeated = true; h.list(Item{"poll", 1, nil}) }},
		{2, "an ending does not part two meetings", func(h *History) { h.caption(); h.Faults, h.Lossy = fault(39, 50), true }},
		{2, "an ending does not part two meetings", func(h *History) { h.strayCaption(62, 63) }},
		{2, "an ending does not part two meetings", func(h *History) { h.strayCaption(61, 70) }},
		{2, "a closed poll takes a vote", func(h *History) { h.Votes[2].Outcome = Done }},
		{2, "a poll does not have a voter's last choice", func(h *History) { h.Lists[2].Items[0].Votes = []int{1, 0} }},
		{2, "a poll does not have a voter's last choice", func(h *History) { h.Lists[2].Items[0].Votes = []int{0, 2} }},
		{2, "an ending does not part two meetings", func(h *History) { h.Lists[2].Items[0].Generation = 9 }},
		{2, "an ending does not part two meetings", func(h *History) { h.Sightings[0].Text = "poll" }},
		{2, "one meeting has two generations", func(h *History) { h.Sightings[0].Token = time.Second }},
		{2, "a resume has an earlier view", func(h *History) { h.Views[2].Version = 1 }},
		{2, "a saved session has ended", func(h *History) { h.Views[2].Outcome, h.Views[2].Ended = Unknown, true }},
		{3, "speech is neither played nor named as lacking", func(h *History) { h.drop(60, 69) }},
		{3, "speech is neither played nor named as lacking", func(h *History) { h.drop(60, 67); h.Faults = fault(12, 16) }},
		{3, "speech is neither played nor named as lacking", func(h *History) { h.rollBack(60, 90) }},
		{3, "speech is neither played nor named as lacking", func(h *History) { h.rollBack(80, 90); h.drop(60, 80); h.Faults = fault(12, 16) }},
		{3, "a sound is lost with no fault", func(h *History) { h.drop(60, 61) }},
		{3, "a sound is taken back", func(h *History) { h.drop(10, 11) }},
		{3, "a muted sound is played", func(h *History) { h.play(h.muted().Text) }},
		{3, "a sound is played twice", func(h *History) { h.play(h.Sounds[0].Text) }},
		{3, "a sound of the backstage is played", func(h *History) { h.Sounds[0].Backstage = true }},
		{3, "a sound is played from when nothing was recorded", func(h *History) { h.Decisions[4].Outcome = Refused }},
		{4, "an erased chat is kept", func(h *History) { h.Remains[0].Texts = append(h.Remains[0].Texts, "deleted") }},
		{4, "a muted sound is kept", func(h *History) { h.Remains[0].Texts = append(h.Remains[0].Texts, h.muted().Text) }},
		{4, "a deleted recording is kept", func(h *History) { h.Remains = append(h.Remains, Remnant{"r/0.piece", []string{"10s"}}) }},
		{4, "the search of the disks misses what is kept", func(h *History) { h.Remains[0].Texts = nil }},
		{5, "a spreadsheet lacks a post, and does not say so", func(h *History) { h.Lists[1].Items = nil }},
		{5, "a list lacks a recording, and does not say so", func(h *History) { h.Listings[0].IDs = nil }},
		{5, "a deleted recording is listed", func(h *History) { h.Listings[1].IDs = []string{"r"} }},
		{5, "a recording is said not to exist", func(h *History) { h.Playbacks[1].Gone = true }},
		{5, "a recording lacks speech that comes later, and does not say so", func(h *History) { h.Playbacks[0].State = "ready" }},
	} {
		h := rightHistory()
		wrong.change(h)
		if found := Judge(h).Findings; !slices.ContainsFunc(found, func(f Finding) bool { return f.Rule == wrong.rule && f.Kind == wrong.kind }) {
			t.Errorf("case %d: found %v, want rule %d, %s", i, found, wrong.rule, wrong.kind)
		}
	}
}
