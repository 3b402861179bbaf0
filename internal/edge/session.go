package edge

import (
	"encoding/json"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/ops/inspect"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/prefetch"
	"trunkline/protocol"
)

// Session is what a client and the relay have agreed, before any media flows.
type Session struct {
	Meeting     string
	Participant string
	FullName    string // as in feed.Source
	Name        string
	// Resumed says that the client may have had media from another relay. Unless Marks are complete,
	// each stream without one then starts at a keyframe from after the move.
	Resumed bool
	Marks   []protocol.Mark
	// Overlap holds its media back until TakeOver.
	Overlap bool
	// Encoder says that it cannot ask for the floor.
	Encoder bool
	// KeyframeMessages says that it takes requests for keyframes by Notify too.
	KeyframeMessages bool
	// Gone are sources that another relay has told the client are gone. Like Marks, any show that it has moved.
	Gone []protocol.SourceID
	// GoneIn and StoodMs are the Join's.
	GoneIn, StoodMs map[protocol.SourceID]uint32

	// CNAME is what the answer calls the relay's streams.
	CNAME string
	// Slots are where the client receives, in the formats of Down. At most MaxSlots are used.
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

// SlotTrack is a video section on which the client receives.
type SlotTrack struct {
	SSRC uint32
	RTX  uint32 // the SSRC of resends, or zero
	// Formats are those of Down that its section has. Nil means all.
	Formats []Format
}

// SendTrack is a section on which the client sends.
type SendTrack struct {
	MID string
	// ParameterSets are those of H.264 that the offer has, as sprop-parameter-sets states them.
	ParameterSets string
	// Layers are lowest first, as far as the offer tells. Each is known by its RID or else by its SSRC. A lone layer with
	// neither takes the first SSRC that comes with this MID.
	Layers []SendLayer
}

// SendLayer names one layer of a SendTrack.
type SendLayer struct {
	RID       string
	SSRC, RTX uint32
	FIR       bool // it takes requests for keyframes only in that form
	// Unasked is how long the sender says that it has had no request, and can get none from another relay. Zero says neither.
	Unasked time.Duration
}

// Formats are the payload types and header extensions of one direction.
type Formats struct {
	Codecs []Format // in order of preference
	Extensions
}

// Format ties a codec to its payload types.
type Format struct {
	Codec       media.Codec
	PayloadType uint8
	RTX         uint8 // the payload type of resends, or zero
	RED         uint8 // that of redundant sound, or zero
}

// Extensions are the ids of the RTP header extensions, from 1 to 14, or zero where not negotiated.
type Extensions struct {
	MID, RID, RepairedRID, TransportCC, AudioLevel, Origin, Copy, Colour, Orientation, CaptureTime uint8
}

// Link takes a client's packets in the clear, protects them and sends them in order.
// Neighbours of one size, and one shorter packet after them, may leave as one segmented send.
type Link interface {
	// Buffer returns an empty slice in which to build the next packet.
	Buffer() []byte
	// SendRTP is given an SSRC and sequence number again only with the very same bytes.
	SendRTP(packet []byte, headerLen int)
	SendRTCP(packet []byte)
	// Overhead is how many bytes protection adds to an RTP packet.
	Overhead() int
	// Footprint adds the memory that sending reads, so that it can be fetched ahead.
	Footprint(*prefetch.List)
}

// Notice is a message for one client or many. It is shared, and never changes.
type Notice struct {
	protocol.Message
	// JSON is the Message, encoded once for all who get it.
	JSON []byte
}

func newNotice(message protocol.Message) *Notice {
	encoded, _ := json.Marshal(message) // a Message holds nothing that can fail to encode
	return &Notice{Message: message, JSON: encoded}
}
