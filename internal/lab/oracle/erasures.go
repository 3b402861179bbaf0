package oracle

import (
	"slices"
	"strings"
)

// erasures is rule 4.
func (j *judge) erasures() {
	if j.Remains == nil { // it never settled
		return
	}
	places := map[string][]string{}
	for _, remnant := range j.Remains {
		for _, text := range remnant.Texts {
			places[text] = append(places[text], remnant.Path)
		}
	}
	for _, text := range j.lastRead() {
		j.expect(places[text] != nil, 4, "the search of the disks misses what is kept", text)
	}
	for _, p := range j.Posts {
		by, kept := j.erasedBy(p, never), places[p.Text]
		if by != nil && by.Text == "" && p.Kind == "caption" { // erasing the activity leaves recordings whole
			kept = slices.DeleteFunc(slices.Clone(kept), func(path string) bool { return strings.Contains(path, "/recordings/") })
		}
		if by != nil {
			j.expect(len(kept) == 0, 4, "an erased "+p.Kind+" is kept", p, by, kept)
		}
	}
	for _, s := range j.Sounds {
		if _, by := j.silenced(s); len(by) > 0 {
			j.expect(places[s.Text] == nil, 4, "a muted sound is kept", s, by, places[s.Text])
		}
	}
	for _, d := range j.Decisions {
		if d.Deletes != "" && d.Outcome == Done {
			i := slices.IndexFunc(j.Remains, func(r Remnant) bool { return len(r.Texts) > 0 && strings.Contains(r.Path, d.Deletes) })
			j.expect(i < 0, 4, "a deleted recording is kept", d, j.Remains[max(i, 0):i+1])
		}
	}
}

// lastRead has the texts of the last List and Playback. A search that finds none of them would prove nothing.
func (j *judge) lastRead() (texts []string) {
	for _, list := range j.Lists[max(0, len(j.Lists)-1):] {
		for _, item := range list.Items {
			texts = append(texts, item.Text)
		}
	}
	for _, p := range j.Playbacks[max(0, len(j.Playbacks)-1):] {
		texts = append(texts, p.Sounds...)
	}
	return texts
}
