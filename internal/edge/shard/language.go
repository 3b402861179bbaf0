package shard

import "trunkline/internal/sys/mono"

// SetLanguage is edge.Client's.
func (c *Client) SetLanguage(language string) {
	c.loop.post(func(mono.Time) { c.edge.SetLanguage(language) })
}
