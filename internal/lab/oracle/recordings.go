package oracle

import (
	"slices"
	"time"
)

// over reports whether a playback claims to be all that there will be, but for what it Lacks.
func (p Playback) over() bool { return p.State == "ready" || p.State == "incomplete" }

// within reports whether a time is in any of some spans, give or take the time that news needs.
func within(spans []Span, t time.Duration) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.From-news <= t && t <= s.To+news })
}

// recordings is rule 3. A minority cannot know of decisions, so what it plays of a live recording is not judged.
func (j *judge) recordings() {
	given := map[[2]string]*Playback{} // by recording and sound
	for _, p := range j.Playbacks {
		if p.Outcome != Done || p.Gone || p.Minority && !p.over() {
			continue
		}
		played, gaps := map[string]int{}, map[string][]Sound{}
		for _, text := range p.Sounds {
			played[text]++
		}
		for _, s := range j.Sounds {
			earlier := given[[2]string{p.ID, s.Text}]
			switch {
			case played[s.Text] > 0:
				j.mayPlay(p, s, played[s.Text])
				delete(gaps, s.Who)
				if earlier == nil {
					given[[2]string{p.ID, s.Text}] = &p
				}
			case !p.over(), j.unprovable(s):
			case earlier != nil && earlier.To < p.From && !j.maySilence(s):
				j.expect(within(p.Lacks, s.At), 3, "a sound is taken back", s, earlier, p)
			case j.belongs(s, p) && !within(p.Lacks, s.At):
				gaps[s.Who] = append(gaps[s.Who], s)
				j.mayLack(p, gaps[s.Who])
			}
		}
	}
}

// unprovable reports whether a fault kept a sound to one copy, which a rollback then took. The fault model leaves that out:
// such a disk is, byte for byte, one that had lost power before the sound was made.
func (j *judge) unprovable(s Sound) bool {
	return slices.Contains(j.OnlyCopies, s.Text) && within(j.Faults, s.At)
}

// tail is the manual's bound on the speech that a fault may take with no word.
const tail = 400 * time.Millisecond

// mayLack judges a speaker's sounds since the last that was played.
func (j *judge) mayLack(p Playback, gap []Sound) {
	first, last := gap[0], gap[len(gap)-1]
	rule, kind := 3, "speech is neither played nor named as lacking"
	if slices.ContainsFunc(j.Playbacks, func(later Playback) bool { return later.From > p.To && slices.Contains(later.Sounds, last.Text) }) {
		rule, kind = 5, "a recording lacks speech that comes later, and does not say so"
	}
	j.expect(time.Duration(len(gap))*SoundSpan <= tail, rule, kind, first, last, p)
	j.expect(j.Lossy || within(j.Faults, last.At), 3, "a sound is lost with no fault", last, p)
}

func (j *judge) mayPlay(p Playback, s Sound, times int) {
	_, by := j.silenced(s)
	j.expect(len(by) == 0, 3, "a muted sound is played", s, by, p)
	j.expect(!s.Backstage, 3, "a sound of the backstage is played", s, p)
	j.expect(times == 1, 3, "a sound is played twice", s, p)
	possible := j.standing(Recording, s.At-news, s.At+news)
	j.expect(slices.ContainsFunc(possible, func(d Decision) bool { return d.Value == Yes }), 3, "a sound is played from when nothing was recorded", s, possible, p)
}

func (j *judge) maySilence(s Sound) bool {
	maybe, _ := j.silenced(s)
	return maybe || slices.ContainsFunc(j.standing(Backstage, s.At-news, s.At+news), func(d Decision) bool { return d.Value == Yes })
}

// belongs reports whether a sound was heard and allowed, while a recording surely ran of which its speaker knew.
func (j *judge) belongs(s Sound, p Playback) bool {
	mayStop := slices.ContainsFunc(j.Decisions, func(d Decision) bool {
		return (d.Register == Ending || d.Register == Recording && d.Value != Yes) && d.mayActWithin(p.Started, s.At+news)
	})
	return s.HeardOn != "" && s.Recording == p.ID && s.At > p.Started+news && !mayStop && !j.maySilence(s)
}
