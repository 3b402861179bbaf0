package codec

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"trunkline/internal/base/media"
)

// The parameter sets are x264's, for 320 by 180 and 1280 by 720.
var (
	sps, _      = hex.DecodeString("6764000cacd941419f9f011000000300100000030320f1429960")
	largeSPS, _ = hex.DecodeString("6764001facd9405005bb011000000300100000030320f1831960")
	pps, _      = hex.DecodeString("68ebe3cb22c0")
	secondPPS   = []byte{0x68, 0x5a, 1}
	changedPPS  = []byte{0x68, 0x80, 2}
	sei         = []byte{6, 1, 2}
	delimiter   = []byte{9, 0xf0}
	idr         = []byte{0x65, 0x88, 1}
	moreIDR     = []byte{0x65, 0x08, 2}
	slice       = []byte{0x41, 0x9a, 3}
	hugeIDR     = append([]byte{0x65, 0x88}, bytes.Repeat([]byte{7}, 3000)...)
)

func aggregate(units ...[]byte) (payload []byte) {
	for _, unit := range units {
		payload = appendAggregated(payload, unit)
	}
	return payload
}

func TestAFrameIsJudgedWhole(t *testing.T) {
	type frame = [][]byte
	inSDP := base64.StdEncoding.EncodeToString(sps) + "," + base64.StdEncoding.EncodeToString(pps)
	for name, c := range map[string]struct {
		sdp  string
		sent []frame // the last payload of each has the marker
		want frame   // the units of the last that comes out
		key  bool
	}{
		"SEI first":               {"", []frame{{delimiter, sei, sei, sps, pps, idr, moreIDR}}, frame{sps, pps, sei, sei, idr, moreIDR}, true},
		"one aggregate":           {"", []frame{{aggregate(delimiter, sei, sps, pps, idr, moreIDR)}}, frame{sps, pps, sei, idr, moreIDR}, true},
		"sets sent once":          {"", []frame{{sps, pps, secondPPS, idr}, {slice}, {sei, idr}}, frame{sps, pps, secondPPS, sei, idr}, true},
		"sets in the SDP":         {inSDP, []frame{{idr}}, frame{sps, pps, idr}, true},
		"sets as a frame":         {"", []frame{{sps}, {pps}, {idr}}, frame{sps, pps, idr}, true},
		"a set in fragments":      {"", []frame{{append([]byte{0x7c, 0x87}, sps[1:5]...), append([]byte{0x7c, 0x47}, sps[5:]...), pps, idr}}, frame{sps, pps, idr}, true},
		"an empty first fragment": {inSDP, []frame{{{0x7c, 0x85}, {0x7c, 5}, {0x7c, 5, 0x88}, {0x7c, 0x45, 1}}}, frame{sps, pps, idr}, true},
		"and only one more":       {inSDP, []frame{{idr}, {{0x5c, 0x81}, {0x5c, 0x41, 0x9a, 3}}}, frame{slice}, false},
		"a new size":              {inSDP, []frame{{secondPPS, idr}, {largeSPS, pps, idr}, {idr}}, frame{largeSPS, pps, idr}, true},
		"a recovery point":        {inSDP, []frame{{{6, 6, 1, 0x80}, slice}}, frame{sps, pps, {6, 6, 1, 0x80}, slice}, true},
		"no sets":                 {"", []frame{{idr}}, frame{idr}, false},
		"sets before a P frame":   {"", []frame{{sps, pps, idr}, {sps, pps, slice}}, frame{slice}, false},
		"a PPS changes":           {"", []frame{{sps, pps, idr}, {changedPPS, slice}}, frame{changedPPS, slice}, false},
		"a packet is too large":   {inSDP, []frame{{hugeIDR}}, frame{sps, pps, hugeIDR}, true},
		"filler has the marker":   {inSDP, []frame{{idr, {12, 0xff}}}, frame{sps, pps, idr, {12, 0xff}}, true},
		"a large first aggregate": {inSDP, []frame{{aggregate(sei, hugeIDR, moreIDR)}}, frame{sps, pps, sei, hugeIDR, moreIDR}, true},
	} {
		var f Framer
		var pieces []Piece
		f.LearnFromSDP(c.sdp)
		for timestamp, payloads := range c.sent {
			pieces = nil
			for i, payload := range payloads {
				pieces = f.Take(pieces, media.H264, payload, uint32(timestamp), i == len(payloads)-1)
			}
		}
		var got, want []byte
		var reader codecs.H264Packet
		for i, piece := range pieces {
			part, err := reader.Unmarshal(piece.Payload)
			if got = append(got, part...); err != nil || piece.First != (i == 0) || piece.Key != (i == 0 && c.key) || len(piece.Payload) > FitsEverywhere {
				t.Errorf("%s: piece %d is %+v (%v)", name, i, piece, err)
			}
		}
		for _, unit := range c.want {
			want = slices.Concat(want, []byte{0, 0, 0, 1}, unit)
		}
		if !bytes.Equal(got, want) {
			t.Errorf("%s:\n got %x\nwant %x", name, got, want)
		}
	}
}

// TestFramesSurviveAnyPacketSizeAndMarkers has pion make the packets and read the pieces.
func TestFramesSurviveAnyPacketSizeAndMarkers(t *testing.T) {
	body, start := bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7}, 2000), []byte{0, 0, 0, 1}
	markers := map[string]func(i, n int) bool{
		"right": func(i, n int) bool { return i == n-1 }, "none": func(int, int) bool { return false }, "all": func(int, int) bool { return true },
	}
	for format, sent := range map[media.Codec][]byte{media.VP8: body, media.H264: slices.Concat(start, slice, body, start, []byte{0x41, 0x1a}, body)} {
		for name, marker := range markers {
			for _, size := range []uint16{1000, FitsEverywhere, 1200, 1460} {
				var payloader rtp.Payloader = &codecs.VP8Payloader{}
				var reader rtp.Depacketizer = &codecs.VP8Packet{}
				if format == media.H264 {
					payloader, reader = &codecs.H264Payloader{}, &codecs.H264Packet{}
				}
				var f Framer
				var pieces []Piece
				payloads := payloader.Payload(size, sent)
				for timestamp := range uint32(3) {
					for i, payload := range payloads {
						pieces = f.Take(pieces, format, payload, timestamp, marker(i, len(payloads)))
					}
				}
				pieces = slices.DeleteFunc(pieces, func(p Piece) bool { return p.Timestamp != 1 }) // the first shows what the markers are worth
				var got []byte
				for i, piece := range pieces {
					part, err := reader.Unmarshal(piece.Payload)
					info, _ := Inspect(format, piece.Payload)
					if got = append(got, part...); err != nil || piece.First != (i == 0) || info.MayStart != (i == 0) || piece.Last != (i == len(pieces)-1) || len(piece.Payload) > FitsEverywhere {
						t.Fatalf("%s, %s markers, %d bytes: piece %d of %d is wrong (%v)", Name(format), name, size, i, len(pieces), err)
					}
				}
				if !bytes.Equal(got, sent) || len(pieces) > max(len(payloads), len(sent)/pieceSize+3) {
					t.Errorf("%s, %s markers, %d bytes: %d bytes in %d pieces", Name(format), name, size, len(got), len(pieces))
				}
			}
		}
	}
}

func TestAreas(t *testing.T) {
	var sets ParameterSets
	if sets.Learn(largeSPS); sets.Area != 1280*720 {
		t.Errorf("H.264: %d pixels", sets.Area)
	}
	if area := VP8Area([]byte{0x10, 0, 0, 0, 0x9d, 1, 0x2a, 0x40, 0x41, 180, 0}); area != 320*180 {
		t.Errorf("VP8: %d pixels", area)
	}
}

// FuzzFramer takes a stream in which each payload follows a byte with its length and its marker.
func FuzzFramer(f *testing.F) {
	var stream []byte
	for _, payload := range [][]byte{sei, aggregate(sps, pps), {0x7c, 0x86, 1}, {0x7c, 0x46, 1}, idr, {10}, slice} {
		stream = append(append(stream, byte(len(payload)<<1|1)), payload...)
	}
	f.Add(stream, uint8(1))
	f.Add(stream, uint8(141))
	f.Add([]byte{4, 0x10, 0, 5, 0, 1}, uint8(140))
	f.Fuzz(func(t *testing.T, stream []byte, stretch uint8) {
		var framer Framer
		format := media.Codec(stretch % 2)
		for len(stream) > 0 {
			end := min(1+int(stream[0]>>1), len(stream))
			payload, marker := append(bytes.Clone(stream[1:end]), make([]byte, 20*int(stretch/2))...), stream[0]&1 != 0
			stream = stream[end:]
			if _, ok := Inspect(format, payload); !ok {
				continue
			}
			for _, piece := range framer.Take(nil, format, payload, uint32(len(stream)/16), marker) {
				if _, ok := Inspect(format, piece.Payload); !ok || len(piece.Payload) > FitsEverywhere || format == media.H264 && piece.Key && !HasSPS(piece.Payload) {
					t.Fatalf("%x became %+v", payload, piece)
				}
			}
		}
	})
}
