package shard

import "trunkline/internal/sys/mono"

// SetCrew is edge.Client's.
func (c *Client) SetCrew(crew bool) { c.loop.post(func(mono.Time) { c.edge.SetCrew(crew) }) }
