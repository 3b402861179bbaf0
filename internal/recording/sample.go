package recording

import (
	"cmp"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// PieceSpan is the length of a window.
const PieceSpan = 2 * time.Second

// Track says what a stream is. Its numbers are on disk.
type Track uint8

// The tracks.
const (
	Camera Track = iota
	Screen
	Voice
	Caption
	Chapter // somebody has taken the floor
	Sender  // these two are in mutes.go and shares.go, and are not played
	Ruling
	Face           // a camera beside the stage, or in a panel
	Scene          // scenes.go has these notes
	Interpretation // an interpreter's voice, which a release without languages does not play
)

// IsSound reports whether its samples are Opus packets.
func (t Track) IsSound() bool { return t == Voice || t == Interpretation }

// OnStage reports whether its samples are the stage's pictures.
func (t Track) OnStage() bool { return t <= Screen }

// IsPicture is true of a Face too.
func (t Track) IsPicture() bool { return t.OnStage() || t == Face }

// Vantage says how near a sample's recorder was to the audience whose stage is kept. Its numbers are on disk.
type Vantage uint8

// The vantages, best first.
const (
	AtHome Vantage = iota // in the recording's region
	Abroad
	CutOff // from its neighbours, or from that region
)

// Stream is one layer of one incarnation of a source. The tracks of notes have streams of one sample, with no Data.
type Stream struct {
	Track       Track
	Codec       media.Codec
	Layer       protocol.Layer
	Source      protocol.SourceID
	Incarnation uint32
	// Text is a caption, or the name of a chapter's speaker.
	Text string
	// Language is a caption's or an interpreter's. Other kinds keep a second text there.
	Language string
}

// Sample is a picture, a packet of sound, a caption or the start of a chapter.
type Sample struct {
	Stream
	// At counts from the start of its piece.
	At time.Duration
	// Seq is that of its last RTP packet. Previous is the Seq of the sample that it follows, or zero.
	Seq, Previous media.Seq
	Key           bool
	Vantage       Vantage
	// Turns is by how many quarters a picture is to be turned clockwise.
	Turns uint8
	Level media.Level // of sound
	// Colour is what a picture's sender has stated with it. A keyframe's holds until the next, and only VP8 needs it.
	Colour protocol.ColourSpace
	// Data is a VP8 frame, an Opus packet, or an H.264 access unit in Annex B, with its SPS and PPS if it is a Key.
	Data []byte
}

// WindowOf is the window that holds a time on the recording's clock.
func WindowOf(at time.Duration) int { return int(at / PieceSpan) }

// StartOf is when a window begins on the recording's clock.
func StartOf(window int) time.Duration { return time.Duration(window) * PieceSpan }

func inOrder(a, b Sample) int {
	return cmp.Or(cmp.Compare(a.At.Microseconds(), b.At.Microseconds()), cmp.Compare(a.Source, b.Source),
		cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Seq, b.Seq))
}
