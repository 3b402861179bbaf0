package feed

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// AskHome asks for a Vouched of a listed source, whose Asked is no earlier than Since. The cascade
// keeps asking until the home of the present incarnation answers.
type AskHome struct {
	Source media.SourceKey
	Since  mono.Time
}

// Vouched tells that a source was live at its home after Asked. It follows the SourceChanged of its incarnation.
type Vouched struct {
	Source media.SourceKey
	Asked  mono.Time
	// Datings are, for each layer, of its last keyframe and of what is yet to come.
	Datings [protocol.LayerCount][2]Watermark
	// Cut says that some relay is out of reach and may be running, so the home may not have heard of a later incarnation.
	Cut bool
}

// Farthest answers each Watch with the longest round trip to a region in reach. Entries and Vouched may each take that long.
type Farthest struct {
	Meeting   string
	RoundTrip time.Duration
	// Cut says that a source may be live beyond a partition, and not listed. It is told at each change too.
	Cut bool
}

// SenderDoubted asks a source's shard for a SenderHeard, once it has a sign from after Since that the sender is still there.
// A home cannot tell otherwise that a sender has not left it without a word.
type SenderDoubted struct {
	Source      media.SourceKey
	Incarnation uint32
	Since       mono.Time
}

// SenderHeard says when the system got a packet from a source's sender.
type SenderHeard struct {
	Source media.SourceKey
	At     mono.Time
}

// Watermark says that no relay had any packet of a stream from From on, until after After.
// The zero Dating says nothing.
type Watermark struct {
	From  media.Seq
	After mono.Time
}
