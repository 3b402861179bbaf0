package edge

import "trunkline/internal/sys/mono"

// BurstAt is when a change of speaker last concerned a good part of the shard, while that was busy. It is zero if none has.
func (s *Shard) BurstAt() mono.Time { return s.scheduler.BurstAt() }

// Pressed reports whether many clients still wait for that speaker.
func (s *Shard) Pressed(now mono.Time) bool { return s.scheduler.Pressed(now) }
