package report

import (
	"fmt"
	"strings"

	"trunkline/internal/lab/audit"
)

// Line returns the outcome in one line: the verdict, the scenario, what broke, and the slowest resume.
func (r *Report) Line() string {
	verdict := map[int]string{0: "held", ExitBroken: "BROKEN", ExitVoid: "VOID"}[r.ExitCode()]
	var notes []string
	for _, name := range audit.PromiseNames {
		if count := r.Promises[name].Violations; count > 0 {
			notes = append(notes, fmt.Sprintf("%s %d times", name, count))
		}
	}
	note := func(name string, s audit.Summary) {
		if s.Count > 0 {
			notes = append(notes, name+" "+number(s.Max, 0, "never"))
		}
	}
	note("worst resume ms", r.ResumeSurviving)
	note("displaced", r.ResumeDisplaced)
	note("squeeze recovery", r.SqueezeRecover)
	if !r.Valid {
		notes = append(notes, strings.Join(strings.Fields(r.InvalidReason), " "))
	}
	return strings.TrimSpace(fmt.Sprintf("%-6s  %-22s  %s", verdict, r.Scenario, strings.Join(notes, ", ")))
}
