package oracle

import "time"

// resumable is how long a session outlasts its connection, at least.
const resumable = 95 * time.Second

// views is rule 2 for views. A session's requests come one after another, and their versions rise.
func (j *judge) views() {
	saved, asked := map[int]View{}, map[int]uint64{}
	for _, v := range j.Views {
		last, has := saved[v.Session]
		switch {
		case !v.Resumes:
			asked[v.Session] = v.Version
		case v.Outcome == Done:
			j.expect(last.Version <= v.Version && v.Version <= asked[v.Session], 2, "a resume has an earlier view", last, v)
		case v.Ended && has:
			j.expect(v.To-last.From > resumable, 2, "a saved session has ended", last, v)
		}
		if v.Outcome == Done {
			saved[v.Session] = v
		}
	}
}
