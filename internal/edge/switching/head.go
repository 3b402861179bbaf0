package switching

import (
	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/rewrite"
	"trunkline/protocol"
)

// Head is what it takes to begin sending a frame.
type Head struct {
	Origin protocol.Origin // of its last packet
	Start  rewrite.Start
	Key    bool
}

// HeadOf reads a frame's first and last packets.
func HeadOf(frame *media.Frame) Head {
	return Head{cursor.OriginOf(frame.Packets[len(frame.Packets)-1]), rewrite.StartOf(frame.Packets[0]), frame.Key()}
}
