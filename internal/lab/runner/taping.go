package runner

import (
	"context"
	"slices"

	"trunkline/internal/config"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/scenario"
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

func (r *run) recordsSome() bool {
	return slices.ContainsFunc(r.scenario.Meetings, func(m scenario.Meeting) bool { return m.Record })
}
