package sim_test

import (
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

func TestARebuiltRegionEndsNoSession(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/outages/region-rebuilt.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.ScaleAudience(0.2)
	result := run(s)
	if failure, ended := result.Failure(), result.Clients.SessionsEnded; failure != "" || ended > 0 {
		t.Errorf("%d sessions were ended. %s", ended, failure)
	}
}

// With one of a pair dead, a newcomer's media can be up before its join is refused. It never had a session.
func TestACrashInAPairRefusesNewcomersAndEndsNoSession(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/outages/two-big.yaml")
	if err != nil {
		t.Fatal(err)
	}
	s.ScaleAudience(0.3)
	result := run(s)
	if clients := result.Clients; clients.SessionsEnded > 0 || clients.Refused == 0 {
		t.Errorf("%d sessions were ended, and %d joins refused", clients.SessionsEnded, clients.Refused)
	}
	for _, name := range sim.PromiseNames {
		if tally := result.Promises[name]; tally.Violations > 0 {
			t.Error(name, tally.Examples)
		}
	}
}
