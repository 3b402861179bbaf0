// Package matroska reads and writes the part of Matroska, and so of WebM, that Trunkline uses. Times are kept to the millisecond.
package matroska

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"trunkline/internal/base/media"
)

// Codec is a track's CodecID.
type Codec string

// The codecs.
const (
	VP8    Codec = "V_VP8"
	H264   Codec = "V_MPEG4/ISO/AVC" // in Annex B, with the parameter sets in each keyframe
	Opus   Codec = "A_OPUS"
	WebVTT Codec = "D_WEBVTT/SUBTITLES"
	ASS    Codec = "S_TEXT/ASS"      // with the one style Default
	I420   Codec = "V_MS/VFW/FOURCC" // three planes, not compressed
	PCM    Codec = "A_PCM/INT/LIT"   // 16 bits, in stereo at 48 kHz
)

// Pictures has the codecs that senders use.
var Pictures = map[media.Codec]Codec{media.VP8: VP8, media.H264: H264}

// Track describes one.
type Track struct {
	Number        int // from 1
	Codec         Codec
	Width, Height int
	Language      string // of ISO 639-2
	Name          string
}

// Block is a frame, a packet or a cue.
type Block struct {
	Track int
	At    time.Duration
	// Duration is only for a cue, or a picture that none may follow or whose length matters.
	Duration time.Duration
	Key      bool
	Data     []byte
}

type trackEntry struct {
	TrackNumber, TrackUID, TrackType uint64
	CodecID, Language                string
	Name                             string `ebml:",omitempty"`
	CodecPrivate                     []byte `ebml:",omitempty"`
	SeekPreRoll                      uint64 `ebml:",omitempty"`
	Audio                            *webm.Audio
	Video                            *webm.Video
}

func (t Track) entry() trackEntry {
	const video, audio, subtitle = 1, 2, 17
	const stereoHead = "OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00" // RFC 7845, section 5.1
	const plainStyle = "[Script Info]\nPlayResY: 288\n[V4+ Styles]\nFormat: Name, Fontname, Fontsize, PrimaryColour\nStyle: Default,Arial,16,&Hffffff\n"
	e := trackEntry{TrackNumber: uint64(t.Number), TrackUID: uint64(t.Number), CodecID: string(t.Codec), Language: "und", Name: t.Name}
	switch t.Codec {
	case Opus:
		e.TrackType, e.CodecPrivate, e.SeekPreRoll = audio, []byte(stereoHead), uint64(80*time.Millisecond)
		e.Audio = &webm.Audio{SamplingFrequency: 48000, Channels: 2}
	case PCM:
		e.TrackType, e.Audio = audio, &webm.Audio{SamplingFrequency: 48000, Channels: 2}
	case WebVTT:
		e.TrackType, e.Language = subtitle, t.Language
	case I420:
		const planes, bits = 1, 12
		e.CodecPrivate, _ = binary.Append(nil, binary.LittleEndian, [10]uint32{ // a BITMAPINFOHEADER
			40, uint32(t.Width), uint32(t.Height), bits<<16 | planes, binary.LittleEndian.Uint32([]byte("I420")),
		})
		e.TrackType, e.Video = video, &webm.Video{PixelWidth: uint64(t.Width), PixelHeight: uint64(t.Height)}
	case ASS:
		e.TrackType, e.Language, e.CodecPrivate = subtitle, t.Language, []byte(plainStyle)
	default:
		e.TrackType, e.Video = video, &webm.Video{PixelWidth: uint64(t.Width), PixelHeight: uint64(t.Height)}
	}
	return e
}

func marshal[T any](elements T) []byte {
	var out bytes.Buffer
	if err := ebml.Marshal(&elements, &out); err != nil {
		panic(err) // a field of this package names no element
	}
	return out.Bytes()
}

// opening ends with the size of the segment, in eight bytes that say "unknown".
func opening() []byte {
	return marshal(struct {
		EBML    *webm.EBMLHeader
		Segment struct{} `ebml:",size=unknown"`
	}{EBML: webm.DefaultEBMLHeader})
}

func info(duration time.Duration) []byte {
	return marshal(struct{ Info webm.Info }{webm.Info{
		TimecodeScale: uint64(time.Millisecond), MuxingApp: "Trunkline", WritingApp: "Trunkline", Duration: float64(duration.Milliseconds()),
	}})
}

func describe(tracks []Track) []byte {
	var all struct {
		Tracks struct{ TrackEntry []trackEntry }
	}
	for _, t := range tracks {
		all.Tracks.TrackEntry = append(all.Tracks.TrackEntry, t.entry())
	}
	return marshal(all)
}

// Head opens a stream of unknown length. Clusters follow it.
func Head(tracks ...Track) []byte {
	return bytes.Join([][]byte{opening(), info(0), describe(tracks)}, nil)
}

// Cluster holds blocks that are in order, and within 32 s of each other.
func Cluster(blocks ...Block) []byte {
	start := blocks[0].At.Milliseconds()
	cluster := webm.Cluster{Timecode: uint64(start)}
	for _, b := range blocks {
		block := ebml.Block{TrackNumber: uint64(b.Track), Timecode: int16(b.At.Milliseconds() - start), Keyframe: b.Key, Data: [][]byte{b.Data}}
		if b.Duration > 0 {
			cluster.BlockGroup = append(cluster.BlockGroup, webm.BlockGroup{Block: block, BlockDuration: uint64(b.Duration.Milliseconds())})
		} else {
			cluster.SimpleBlock = append(cluster.SimpleBlock, block)
		}
	}
	return marshal(struct{ Cluster webm.Cluster }{cluster})
}
