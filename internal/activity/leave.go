package activity

import "trunkline/internal/sys/mono"

// HandedOver is stream.Node's.
func (n *Node) HandedOver(now mono.Time) bool { return n.streams.HandedOver(now) }

// CaughtUp is stream.Node's.
func (n *Node) CaughtUp() bool { return n.streams.CaughtUp() }
