package relay

import (
	"time"

	"trunkline/internal/sys/schedule"
)

// Loop is the one that runs the backbone, the first shard and signalling.
func (r *Relay) Loop() *schedule.Loop { return r.loop }

// SetStranded is what the backbone calls.
func (r *Relay) SetStranded(stranded bool) { r.setStranded(stranded) }

// KeepsRecordings is the keep_days that it runs with.
func (r *Relay) KeepsRecordings() time.Duration { return r.cluster.Load().KeepRecordings }
