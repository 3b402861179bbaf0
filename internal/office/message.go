package office

import (
	"bytes"
	"cmp"
	"compress/flate"
	"errors"
	"io"
	"net/netip"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// message has one of its fields, beside Viewer. An end skips those that it does not know. The names of the fields,
// and of those within them, are the format: testdata/messages-1.json holds them still.
type message struct {
	// From an office relay.
	Report  *Report
	Show    []byte // its parent's nonce, which passes are to sign
	Feed    *bool  // whether the other end is its parent
	Demand  *demand
	Need    *feed.WantKeyframe
	AskHome *feed.AskHome // Since is when it was sent, by the office relay's clock

	// To an office relay.
	Standing      *standing
	Refresh       bool // the roster may have changed
	Nonce         []byte
	Reset         string // a meeting of which all that has been said may be out of date
	Source        *feed.SourceChanged
	Interpreter   *feed.SourceChanged // apart, so that an end which would play it to everybody skips it
	Gone          *feed.SourceGone
	ActiveSpeaker *feed.ActiveSpeakerChanged `json:"Floor"`
	Count         *feed.CountChanged
	Farthest      *feed.Farthest
	Vouched       *feed.Vouched // by the office relay's clock

	// From a relay to an office relay, and from there to its parent.
	Pass *pass

	// Line goes with a Nonce, a Show, a Standing and a Feed. It is what the latest parent has measured of the office's line.
	Line congestion.InheritedEstimate

	// The rest is about a viewer, by the number that its relay has given it.
	Viewer   uint32
	Attach   *shard.Attachment
	View     *protocol.View
	Language *string
	Phase    *media.Phase
	HandOver bool
	TakeOver *[]protocol.Mark
	Inspect  bool
	Detach   bool

	Connected bool
	Lost      string // why
	Marks     *[]protocol.Mark
	Troubles  *[]inspect.Trouble
	Reception *inspect.Reception
	Notice    *protocol.Message
	Viewers   []uint32 // of a Notice

	lazy bool // it may wait for a heartbeat
}

// Report is what an office relay says of itself.
type Report struct {
	Host, Version string
	Fingerprint   rtc.Fingerprint
	Media         []netip.AddrPort
	Draining      bool
	Load          float64
	Served        int64 // bits per second, to its viewers
}

// standing is what a possible parent says of itself.
type standing struct {
	// Fit says that a relay reaches the cluster, or that an office relay has a relay as its parent.
	Fit      bool
	Parent   string // of such an office relay
	Siblings []sibling
}

// sibling is another relay of the same office.
type sibling struct {
	ID    uint32
	Media []netip.AddrPort
}

// demand is all that an office relay wants of one meeting.
type demand struct {
	Meeting       string
	Ended         bool
	ActiveSpeaker media.LayerSet `json:"Floor"`
	Wants         []want
}

type want struct {
	Source protocol.SourceID
	Layers media.LayerSet
	// Had is how far an earlier parent has brought each layer of an Incarnation.
	Incarnation uint32
	Had         [protocol.LayerCount]media.Seq
}

// A batch is a turn's messages as JSON objects in a row, after one byte for its format.
const (
	plainBatch = iota + 1
	deflatedBatch

	deflateFrom = 400 // bytes
	mostBatched = 64
	// mostInflated is the most text of a batch.
	mostInflated = 2 << 20
)

// Without the legacy omitempty, a pointer to a zero value is left out, such as a stage that follows the floor at the base layer.
var jsonOptions = json.JoinOptions(jsonv1.OmitEmptyWithLegacySemantics(true),
	json.OmitZeroStructFields(true), json.Deterministic(true), jsonv1.FormatDurationAsNano(true), jsontext.AllowInvalidUTF8(true))

// codec writes and reads batches. What it returns is valid until its next call.
type codec struct {
	plain, packed bytes.Buffer
	deflater      *flate.Writer
	inflater      io.Reader
}

// encode makes a batch of as many of the first messages as one holds, which is at least one.
func (c *codec) encode(messages []message) (batch []byte, taken int) {
	c.plain.Reset()
	c.plain.WriteByte(plainBatch)
	for ; taken < min(len(messages), mostBatched); taken++ {
		before := c.plain.Len()
		_ = json.MarshalWrite(&c.plain, &messages[taken], jsonOptions) // one that is cut short ends the link
		if taken > 0 && c.plain.Len() > mostInflated {
			c.plain.Truncate(before)
			break
		}
	}
	return c.pack(), taken
}

func (c *codec) pack() []byte {
	if c.plain.Len() < deflateFrom {
		return c.plain.Bytes()
	}
	if c.deflater == nil {
		c.deflater, _ = flate.NewWriter(nil, flate.BestSpeed) // the level is valid
	}
	c.packed.Reset()
	c.packed.WriteByte(deflatedBatch)
	c.deflater.Reset(&c.packed)
	_, _ = c.deflater.Write(c.plain.Bytes()[1:]) // a Buffer takes all
	_ = c.deflater.Close()
	return c.packed.Bytes()
}

func (c *codec) decode(encoded []byte) (batch []message, err error) {
	rest := bytes.NewReader(encoded)
	var text io.Reader = rest
	if format, _ := rest.ReadByte(); format == deflatedBatch {
		if c.inflater == nil {
			c.inflater = flate.NewReader(rest)
		}
		_ = c.inflater.(flate.Resetter).Reset(rest, nil) // it never fails
		text = io.LimitReader(c.inflater, mostInflated)
	}
	for decoder := jsontext.NewDecoder(text, jsonOptions); err == nil && len(batch) <= mostBatched; {
		batch = append(batch, message{})
		err = json.UnmarshalDecode(decoder, &batch[len(batch)-1], jsonOptions)
	}
	if !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, io.ErrShortBuffer)
	}
	return batch[:len(batch)-1], nil
}
