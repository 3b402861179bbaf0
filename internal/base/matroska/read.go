package matroska

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// Read gives the blocks of what ffmpeg writes, each as soon as it has come.
func Read(from io.Reader, take func(Block)) error {
	var file struct {
		Segment struct {
			Tracks  webm.Tracks
			Cluster struct {
				Timecode    uint64
				SimpleBlock ebml.Block
				BlockGroup  webm.BlockGroup
			}
		}
	}
	var damage error
	cluster := &file.Segment.Cluster
	give := func(block ebml.Block, key bool) {
		if block.TrackNumber == 0 || block.TrackNumber > uint64(len(file.Segment.Tracks.TrackEntry)) || len(block.Data) == 0 {
			damage = errors.New("a block is of no track") // the library looks for elements inside one that is cut short
		}
		if damage != nil {
			return
		}
		b := Block{Track: int(block.TrackNumber), Key: key, Data: block.Data[0]}
		b.At = (time.Duration(cluster.Timecode) + time.Duration(block.Timecode)) * time.Millisecond
		if entry := file.Segment.Tracks.TrackEntry[b.Track-1]; Codec(entry.CodecID) == H264 {
			b.Data, damage = annexB(b, entry.CodecPrivate)
		}
		take(b)
	}
	err := ebml.Unmarshal(bufio.NewReader(from), &file, ebml.WithIgnoreUnknown(true), ebml.WithElementReadHooks(func(element *ebml.Element) {
		if block, is := element.Value.(ebml.Block); is && element.Type == ebml.ElementSimpleBlock {
			give(block, block.Keyframe)
		} else if group := cluster.BlockGroup; element.Type == ebml.ElementBlockGroup && len(group.Block.Data) > 0 {
			give(group.Block, group.ReferenceBlock == 0)
			cluster.BlockGroup = webm.BlockGroup{}
		}
	}))
	return errors.Join(err, damage)
}

// annexB gives H.264 its start codes back, and a keyframe the parameter sets that ffmpeg keeps with the track.
func annexB(b Block, private []byte) ([]byte, error) {
	var units h264.AVCC
	if err := units.Unmarshal(b.Data); err != nil {
		return nil, err
	}
	if b.Key {
		config := mp4.AVCDecoderConfiguration{AnyTypeBox: mp4.AnyTypeBox{Type: mp4.BoxTypeAvcC()}}
		if _, err := mp4.Unmarshal(bytes.NewReader(private), uint64(len(private)), &config, mp4.Context{}); err != nil {
			return nil, err
		}
		units = slices.Insert(units, 0, config.SequenceParameterSets[0].NALUnit, config.PictureParameterSets[0].NALUnit)
	}
	return h264.AnnexB(units).Marshal()
}
