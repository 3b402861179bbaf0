package sim_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/internal/lab/scenario"
)

// Changes wait for their cell, so all are saved in time only if the outage ends.
func TestALargeOutageRefusesNobodyAndSavesEveryChangeAtItsEnd(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{0, 7 * time.Second} {
		runLargeOutages(t, lasts, lasts > 0)
	}
}

func TestALargeOutageThatLastsSavesEveryChange(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-a-dead-cell-refuses-every-change", "changes were refused", func(t *testing.T) { runLargeOutages(t, 0, true) })
}

func runLargeOutages(t *testing.T, lasts time.Duration, savesAll bool) {
	for _, name := range []string{"zone-silent", "large-region-silent"} {
		t.Run(fmt.Sprint(name, " ", lasts), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load("../../../scenarios/outages/" + name + ".yaml")
			if err != nil {
				t.Fatal(err)
			}
			s.ScaleAudience(0.05)
			for i := range s.Events {
				s.Events[i].Lasts = lasts
			}
			result := run(s)
			if c := result.Clients; result.Failure() != "" || c.Refused+c.SessionsEnded > 0 || savesAll && c.ChangesRefused > 0 {
				t.Errorf("%d joins and %d changes were refused, and %d sessions ended. %s", c.Refused, c.ChangesRefused, c.SessionsEnded, result.Failure())
			}
		})
	}
}
