package runner

import (
	"context"

	"trunkline/internal/config"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/taping"
)

// startTaping has the first host begin the scenario's recordings.
func (r *run) startTaping(ctx context.Context, cluster *config.Cluster) {
	r.operator = &taping.Operator{Scenario: r.scenario, Cluster: cluster, Running: func(relay int) bool {
		return !r.placement.Here(relay) || r.fleet.Relays[relay].State() == fleet.Running
	}}
	if r.Hosts.Self == hosts.First {
		r.operator.Start(ctx)
	}
}
