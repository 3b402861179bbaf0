package relay

import "trunkline/internal/sys/schedule"

// OwnProcess says that the relay is all that its process runs, so that it may change the process's priority.
func (r *Relay) OwnProcess() { r.shards.SetPrefer(schedule.Prefer) }
