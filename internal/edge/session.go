package edge

import (
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/publish"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Session is what a client and the relay have agreed, before any media flows.
type Session struct {
	Meeting     string
	Participant string
	FullName    string // as in feed.Source
	Name        string
	Phase       media.Phase
	// Program is as in feed.Head.
	Program bool
	// Resumed says that the client may have had media from another relay. Unless Marks are complete,
	// each stream without one then starts at a keyframe from after the move.
	Resumed bool
	Marks   []protocol.Mark
	// Waited is how long its join has lain at this relay. The move was at least that long ago.
	Waited time.Duration
	// Overlap holds its media back until TakeOver.
	Overlap bool
	// Encoder says that it cannot ask for the floor.
	Encoder bool
	// Studio and Backup are the Join's.
	Studio, Backup bool
	// KeyframeMessages says that it takes requests for keyframes by Notify too.
	KeyframeMessages bool
	// SequenceMessages says that it answers a protocol.Sequence.
	SequenceMessages bool
	// ConfirmsLive says that it answers one only on going live, and with no numbers.
	ConfirmsLive bool
	// Gone are sources that another relay has told the client are gone. Like Marks, any show that it has moved.
	Gone []protocol.SourceID
	// GoneIn, StoodMs and QuietMs are the Join's.
	GoneIn, StoodMs map[protocol.SourceID]uint32
	QuietMs         uint32

	// CNAME is what the answer calls the relay's streams.
	CNAME string
	// Slots are where the client receives, in the formats of Down. At most subscribe.MaxSlots are used.
	Slots []SlotTrack
	Down  Formats
	// Voices are the SSRCs of the audio slots, each in the format of Sound that has its place, or else the last.
	// At most protocol.MaxVoices are used.
	Voices []uint32
	Sound  Formats
	// Tracks are where the client sends, in the formats of Up.
	Tracks []SendTrack
	Up     Formats

	// Notify is given each message for the client, on the shard's goroutine. It must not block.
	Notify func(*Notice)
	// Troubled, if set, is an inspect.Diary's.
	Troubled func([]inspect.Trouble)
	// Silent, if set, asks for a Client.Confirm of the time that it is given, on the shard's goroutine. It must not block.
	Silent func(mono.Time)
	// Panicked, if set, is told of a panic that Client.Contain has stopped, while its stack is still there.
	Panicked func(cause any)
}

// The parts' types, under the names by which drivers know them.
type (
	// SlotTrack is a video section on which the client receives.
	SlotTrack = fanout.Track
	// SendTrack is a section on which the client sends.
	SendTrack = publish.Track
	// SendLayer names one layer of a SendTrack.
	SendLayer = publish.Encoding
	// Formats are the payload types and header extensions of one direction.
	Formats = transport.Formats
	// Format ties a codec to its payload types.
	Format = transport.Format
	// Extensions are the ids of the RTP header extensions.
	Extensions = transport.Extensions
	// Link takes a client's packets in the clear.
	Link = transport.Link
	// Notice is a message for one client or many.
	Notice = notice.Notice
	// PinOutcome is what the search for a pin's source has found.
	PinOutcome = directory.PinOutcome
)

// MaxSendRate is all that one client may send.
const MaxSendRate = media.MaxSendRate
