// Package oracle judges what a cluster's users were told, by five rules. It imports nothing of the relay's.
//
//  1. Decisions are linearizable. What was refused is never in force, but for a hold.
//  2. An acknowledged post, vote or view is in every later complete read of its own meeting, and of no other.
//  3. Each sound that was heard and allowed is in the recording, or is named as lacking. None that was muted is played,
//     and none is taken back.
//  4. Once all has settled, nothing that was erased is on a disk or in the bucket.
//  5. An answer that lacks something says so.
package oracle

import "fmt"

// Finding is a wrong answer.
type Finding struct {
	Rule int
	// Kind is alike for findings of one symptom.
	Kind, Detail string
}

func (f Finding) String() string { return fmt.Sprintf("rule %d, %s: %s", f.Rule, f.Kind, f.Detail) }

// Verdict has the first Finding of each Kind.
type Verdict struct {
	Findings []Finding
	// Judged counts, by rule, the facts that could have been wrong.
	Judged [6]int
}

// Judge applies every rule.
func Judge(h *History) *Verdict {
	j := &judge{History: h}
	for _, rule := range []func(){j.decisions, j.silences, j.posts, j.meetings, j.votes, j.views, j.recordings, j.erasures, j.answers} {
		rule()
	}
	return &j.Verdict
}

// Unerased applies only rule 4, for a caller that waits for erasures.
func Unerased(h *History) bool {
	j := &judge{History: h}
	j.erasures()
	return len(j.Findings) > 0
}

// Allowed reports whether no decision can have kept a sound off air.
func Allowed(h *History, s Sound) bool { return !(&judge{History: h}).maySilence(s) }

type judge struct {
	*History
	Verdict
}

// expect notes a Finding unless something holds.
func (j *judge) expect(holds bool, rule int, kind string, facts ...any) {
	j.Judged[rule]++
	if holds {
		return
	}
	for _, f := range j.Findings {
		if f.Kind == kind {
			return
		}
	}
	detail := ""
	for _, fact := range facts {
		detail += fmt.Sprintf("\n\t%+v", fact)
	}
	j.Findings = append(j.Findings, Finding{rule, kind, detail})
}
