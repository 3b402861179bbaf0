package sim_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/lab/scenario"
)

func TestALargeOutageRefusesNobodyAndSavesEveryChange(t *testing.T) {
	for _, name := range []string{"zone-silent", "large-region-silent"} {
		for _, lasts := range []time.Duration{0, 7 * time.Second} {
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
				if c := result.Clients; result.Failure() != "" || c.Refused+c.ChangesRefused+c.SessionsEnded > 0 {
					t.Errorf("%d joins and %d changes were refused, and %d sessions ended. %s", c.Refused, c.ChangesRefused, c.SessionsEnded, result.Failure())
				}
			})
		}
	}
}
