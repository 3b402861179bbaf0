package seeded

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"trunkline/internal/lab/oracle"
)

// settling is how long each stage may take after the last fault. The manual's longest wait is two minutes, for a deleted item.
const settling = 3 * time.Minute

// holding is how long a hold may stay in force once decisions are back.
const holding = 5 * time.Second

// settle waits for the cluster to mend itself, and reads all that it has. It tells of a cluster that never does.
func (w *world) settle() *oracle.Finding {
	var trouble *oracle.Finding
	await := func(kind string, wrong func() string) {
		for end, pause := w.now()+settling, time.Second/4; trouble == nil; pause = min(2*pause, 4*time.Second) {
			detail := wrong()
			if detail == "" {
				return
			} else if w.now() > end {
				trouble = &oracle.Finding{Kind: kind, Detail: detail}
			}
			time.Sleep(pause)
		}
	}
	await("the relays are not ready", w.unready)
	await("no decision is taken", w.decideLast)
	if slices.ContainsFunc(w.history.Decisions, func(d oracle.Decision) bool { return d.Outcome == oracle.Unknown }) {
		time.Sleep(holding)
	}
	for _, p := range w.people {
		if p.Client != nil {
			p.Close()
		}
	}
	await("the status does not pass", w.trouble)
	await("a recording does not finish", w.unfinished)
	await("the last reads are not complete", w.readAll)
	for end := w.now() + settling; trouble == nil && w.search() && w.now() < end; {
		time.Sleep(2 * time.Second)
	}
	return trouble
}

func (w *world) unready() string {
	for _, name := range w.names {
		if r := w.fetch(name, "GET /readyz", ""); r.outcome() != oracle.Done {
			return name + ": " + string(r.body)
		}
	}
	return ""
}

// trouble is what `trunkline status` would fail for.
func (w *world) trouble() string {
	var status struct {
		Relays []struct {
			Name   string
			Health struct {
				Ready, Leaderless bool
				Risks             []string
			}
		}
	}
	r := w.fetch(w.names[0], "GET /api/v1/relays", "")
	r.decode(&status)
	for _, relay := range status.Relays {
		if !relay.Health.Ready || relay.Health.Leaderless || len(relay.Health.Risks) > 0 {
			return fmt.Sprintf("%+v", relay)
		}
	}
	if len(status.Relays) != len(w.names) {
		return string(r.body)
	}
	return ""
}

// decideLast stops any recording, which every relay must confirm.
func (w *world) decideLast() (wrong string) {
	w.decide(step{Relay: w.names[0], Register: oracle.Recording})
	w.locked(func() {
		if last := w.history.Decisions[len(w.history.Decisions)-1]; last.Outcome != oracle.Done || !last.Everywhere {
			wrong = last.String()
		}
	})
	return wrong
}

// unfinished lets a recording lack something for good only if a disk was lost, or a voice broke off.
func (w *world) unfinished() string {
	lost := slices.ContainsFunc(w.plan.Steps, func(s step) bool { return s.Do == "wipe" || s.Do == "roll back" })
	all, _ := w.listRecordings(step{Relay: w.names[0]})
	for _, c := range all {
		if c.State != "ready" && (!lost || c.State != "incomplete") || !lost && !w.explainsUnheard(c) {
			return string(must(json.Marshal(c)))
		}
	}
	return ""
}

// readAll reads everything at every relay, and tells of an answer that is refused or partial.
func (w *world) readAll() (wrong string) {
	registers, began := map[oracle.Register]bool{oracle.Ending: true}, w.now()
	for _, s := range w.plan.Steps {
		if s.Register != "" {
			registers[s.Register] = true
		}
	}
	var reads sync.WaitGroup
	for _, relay := range w.names {
		s := step{Relay: relay}
		reads.Go(func() { w.list(s) })
		reads.Go(func() { w.play(s) })
		for register := range maps.Keys(registers) {
			reads.Go(func() {
				w.read(step{Relay: relay, Register: register})
				if _, who, is := strings.Cut(string(register), "/"); is {
					w.knock(relay, who)
				}
			})
		}
	}
	reads.Wait()
	if w.viewer.resume != "" {
		w.view(step{Relay: w.names[len(w.names)-1]})
	}
	check := func(call oracle.Call, partial bool, fact fmt.Stringer) {
		if call.From >= began && (partial || call.Outcome != oracle.Done) {
			wrong = fact.String()
		}
	}
	w.locked(func() {
		for _, r := range w.history.Readings {
			check(r.Call, r.Partial, r)
		}
		for _, l := range w.history.Lists {
			check(l.Call, l.Partial, l)
		}
		for _, p := range w.history.Playbacks {
			check(p.Call, !p.Gone && p.State != "ready" && p.State != "incomplete", p)
		}
	})
	return wrong
}

// remnants reads the disks and the bucket.
func (w *world) remnants() (remains []oracle.Remnant) {
	take := func(name string, data []byte) {
		remains = append(remains, oracle.Remnant{Path: name, Texts: slices.Compact(texts.FindAllString(string(data), -1))})
	}
	w.bucket.each(take)
	for _, relay := range w.Config.Relays {
		disk := os.DirFS(relay.DataDir)
		_ = fs.WalkDir(disk, ".", func(path string, _ fs.DirEntry, _ error) error {
			if data, err := fs.ReadFile(disk, path); err == nil { // or it is a folder, or has just gone
				take(relay.Name+"/"+path, data)
			}
			return nil
		})
	}
	return remains
}

// search reports whether they have anything that was erased.
func (w *world) search() (found bool) {
	remains := w.remnants()
	w.locked(func() {
		w.history.Remains = remains
		found = oracle.Unerased(&w.history)
	})
	return found
}
