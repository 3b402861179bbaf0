package seeded

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/oracle"
	"trunkline/internal/recording"
)

// Once all else has settled and been judged, a recording is cut, hidden and watched, under faults of its own.

// drawReplay has its own numbers, and so leaves the rest of a plan as it was.
func drawReplay(first *draft) []step {
	d := &draft{plan: first.plan, Rand: rand.New(rand.NewPCG(first.Seed, 2)), names: first.names, uneven: first.uneven}
	if !slices.ContainsFunc(d.Steps, func(s step) bool { return s.Register == oracle.Recording }) || !d.chance(0.6) {
		return nil
	}
	d.Steps = nil
	d.drawStorm()
	d.times(3, 6, func() {
		relay := d.relay()
		watcher := d.across(relay)
		edit := d.ask(step{Do: one(d, "cut", "cut", "cut", "restore", "hide", "publish"), Relay: relay, Value: watcher})
		d.ask(step{At: edit.At - d.between(0, time.Second), Do: "watch", Relay: watcher}) // which fills its caches
		d.times(2, 4, func() { d.ask(step{At: d.soonAfter(edit), Do: "watch", Relay: one(d, watcher, d.relay())}) })
	})
	d.drawFaults()
	slices.SortStableFunc(d.Steps, func(a, b step) int { return cmp.Compare(a.At, b.At) })
	return d.Steps
}

// replay is a recording as it was before any cut.
type replay struct {
	*world
	oracle.Replay
	id, viewer string
	played
	names []string
}

// played is a viewer's contents.
type played struct {
	Tags    []uint32
	Windows []int
}

// replay judges nothing unless a recording is whole, and long enough to cut.
func (w *world) replay(n *nemesis) *oracle.Verdict {
	r, first := &replay{world: w, viewer: w.Token("viewer", token.Audience)}, step{Relay: w.names[0]}
	all, _ := w.listRecordings(first)
	i := slices.IndexFunc(all, func(c contents) bool { return c.State == "ready" })
	if i < 0 {
		return new(oracle.Verdict)
	}
	r.id, first.Do = all[i].ID, "publish"
	r.Edits = []oracle.Edit{{Call: oracle.Call{Outcome: oracle.Done}, Cuts: true}, {Call: oracle.Call{Outcome: oracle.Done}}}
	r.edit(first)
	var before played
	var stored contents
	r.asViewer(first.Relay, "").decode(&before)
	w.api(first.Relay, "GET /recordings/"+r.id, "").decode(&stored)
	if len(before.Windows) < 2 || len(stored.Pieces) != len(before.Windows) {
		return new(oracle.Verdict)
	}
	r.played = before
	for _, piece := range stored.Pieces {
		r.names = append(r.names, piece.Name)
	}
	r.findFilled()
	return r.enact(n)
}

// findFilled reads every relay's pieces, since copies may differ. One that cannot be read counts as filled.
// In a stretch that the recording names as lacking something, only sound counts.
func (r *replay) findFilled() {
	named := r.playOne(step{Relay: r.world.names[0]}, r.id)
	for _, relay := range r.world.names {
		var stored contents
		r.api(relay, "GET /recordings/"+r.id, "").decode(&stored)
		for _, piece := range stored.Pieces {
			window := (&recording.Piece{Name: piece.Name}).Window()
			if slices.Contains(r.Filled, window) {
				continue
			}
			samples, err := recording.Parse(r.api(relay, "GET /recordings/"+r.id+"/pieces/"+piece.Name, "").body)
			middle := named.Started + recording.StartOf(window) + recording.PieceSpan/2
			lacks := slices.ContainsFunc(named.Lacks, func(span oracle.Span) bool { return span.From <= middle && middle < span.To })
			if err != nil || slices.ContainsFunc(samples, func(s recording.Sample) bool { return s.Track.IsSound() || !lacks && !s.Blank() }) {
				r.Filled = append(r.Filled, window)
			}
		}
	}
	slices.Sort(r.Filled)
}

func (r *replay) enact(n *nemesis) *oracle.Verdict {
	var users sync.WaitGroup
	began := r.now()
	n.agenda = nil
	for _, s := range r.plan.Replay {
		if s.At += began; !n.add(&s) {
			users.Go(func() {
				time.Sleep(s.At - r.now())
				if s.Do != "watch" { // its value is the relay that is asked next
					r.edit(s)
					s.Relay = s.Value
				}
				r.watch(s)
			})
		}
	}
	n.run()
	users.Wait()
	var unserved *oracle.Finding
	for _, relay := range r.world.names {
		for end := r.now() + settling; !r.readContents(step{Relay: relay}, true) && unserved == nil; time.Sleep(time.Second) {
			if r.now() > end {
				unserved = &oracle.Finding{Kind: "a replay is not served once all has settled", Detail: r.Viewings[len(r.Viewings)-1].String()}
			}
		}
	}
	verdict := oracle.JudgeReplay(&r.Replay)
	if unserved != nil {
		verdict.Findings = append(verdict.Findings, *unserved)
	}
	return verdict
}

func (r *replay) edit(s step) {
	e, what, body := oracle.Edit{Cuts: true}, "PUT /recordings/"+r.id+"/cuts", `{"cuts": []}`
	switch s.Do {
	case "cut":
		from := r.Windows[s.Pick%len(r.Windows)]
		e.Span = [2]int{from, from + 1 + s.Pick/100}
		body = fmt.Sprintf(`{"cuts": [{"from_s": %d.5, "to_s": %d}]}`, 2*e.Span[0], 2*e.Span[1]-1)
	case "publish", "hide":
		e, body = oracle.Edit{Published: s.Do == "publish"}, ""
		what = either(yesIf(e.Published), "PUT", "DELETE") + " /recordings/" + r.id + "/published"
	}
	e.Call, _ = r.request(s, what, body, "Trunkline-Sequence", r.unique("caller")+":1")
	note(r.world, &r.Edits, e)
}

func (r *replay) asViewer(relay, path string) reply {
	return r.fetch(relay, "GET /v1/recordings/"+r.id+path, "", "Authorization", "Bearer "+r.viewer)
}

// see notes a reply, and reports whether it is an answer.
func (r *replay) see(call oracle.Call, got reply, v oracle.Viewing) bool {
	v.Call = r.finish(call, got)
	if got.code == http.StatusGone || got.code == http.StatusNotFound {
		v = oracle.Viewing{Call: v.Call, ByViewer: v.ByViewer, Shut: true}
		v.Outcome = oracle.Done
	}
	note(r.world, &r.Viewings, v)
	return v.Outcome == oracle.Done
}

// readContents takes one that says it is not whole as no more than that.
func (r *replay) readContents(s step, settled bool) bool {
	var c struct {
		played
		Live    bool
		Missing []any
	}
	call := r.begin(s)
	got := r.asViewer(s.Relay, "")
	got.decode(&c)
	whole := !c.Live && c.Missing == nil
	return r.see(call, got, oracle.Viewing{Windows: c.Windows, ByViewer: true, Whole: whole}) && (whole || !settled)
}

// watch also asks by the names that pieces had before any cut, as a player that is open does.
func (r *replay) watch(s step) {
	var asking sync.WaitGroup
	asking.Go(func() { r.readContents(s, false) })
	for place := s.Pick % 3; place < len(r.Windows); place += 3 {
		asking.Go(func() {
			call := r.begin(s)
			r.see(call, r.api(s.Relay, "GET /recordings/"+r.id+"/pieces/"+r.names[place], ""), oracle.Viewing{Windows: r.Windows[place : place+1]})
		})
	}
	place, call := s.Pick%len(r.Windows), r.begin(s)
	r.see(call, r.asViewer(s.Relay, fmt.Sprintf("/%d?tag=%d", place, r.Tags[place])), oracle.Viewing{Windows: r.Windows[place : place+1], ByViewer: true})
	asking.Wait()
}
