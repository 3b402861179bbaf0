package matroska

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
)

const (
	// PictureTrack is the number of the track by which a File is sought.
	PictureTrack = 1
	clusterSpan  = 2 * time.Second
	// headSlack is room for the picture's track, which is described last.
	headSlack = 256
)

// Chapter lasts until the next.
type Chapter struct {
	At   time.Duration
	Name string
}

// File writes a file in which players can seek. Set its fields before the first call.
type File struct {
	To       io.WriterAt
	Duration time.Duration
	// Tracks are all but the picture's.
	Tracks   []Track
	Chapters []Chapter

	room, end int // from the start of the segment: the first cluster, and the next
	open      []Block
	cues      []webm.CuePoint
	pictured  bool
}

// Add takes blocks in order of time.
func (f *File) Add(b Block) error {
	if len(f.open) > 0 && (b.Track == PictureTrack && b.Key || b.Duration > 0 || b.At-f.open[0].At >= clusterSpan) {
		if err := f.flush(); err != nil {
			return err
		}
	}
	f.open = append(f.open, b)
	return nil
}

func (f *File) flush() error {
	if f.room == 0 {
		f.room = len(f.head(f.Tracks)) + headSlack
		f.end = f.room
	}
	first := f.open[0]
	if keyframe := first.Track == PictureTrack && first.Key; keyframe || first.Key && !f.pictured {
		position := webm.CueTrackPosition{CueTrack: uint64(first.Track), CueClusterPosition: uint64(f.end)}
		f.cues = append(f.cues, webm.CuePoint{CueTime: uint64(first.At.Milliseconds()), CueTrackPositions: []webm.CueTrackPosition{position}})
		f.pictured = keyframe
	}
	n, err := f.To.WriteAt(Cluster(f.open...), int64(len(opening())+f.end))
	f.open, f.end = f.open[:0], f.end+n
	return err
}

// Finish follows at least one Add. picture is ignored if there was none.
func (f *File) Finish(picture Track) error {
	const eightBytes, void = 1 << 56, 0xec // the mark of a size, and the ID of padding
	if err := f.flush(); err != nil {
		return err
	}
	tracks := f.Tracks
	if f.pictured {
		tracks = append([]Track{picture}, tracks...)
	}
	start, head, cues := opening(), append(f.head(tracks), void), marshal(struct{ Cues webm.Cues }{webm.Cues{CuePoint: f.cues}})
	if _, err := f.To.WriteAt(cues, int64(len(start)+f.end)); err != nil {
		return err
	}
	binary.BigEndian.PutUint64(start[len(start)-8:], eightBytes|uint64(f.end+len(cues)))
	head = binary.BigEndian.AppendUint64(head, eightBytes|uint64(f.room-len(head)-8))
	_, err := f.To.WriteAt(slices.Concat(start, head, make([]byte, f.room-len(head))), 0)
	return err
}

// head is what comes before the clusters. It says that the cues follow those that have been written.
func (f *File) head(tracks []Track) []byte {
	type seek struct {
		SeekID       []byte
		SeekPosition uint64 `ebml:",size=8"`
	}
	var index struct {
		SeekHead struct{ Seek []seek }
	}
	var body []byte
	seeks := &index.SeekHead.Seek
	add := func(id ebml.ElementType, element []byte) {
		*seeks, body = append(*seeks, seek{id.Bytes(), uint64(len(body))}), append(body, element...)
	}
	add(ebml.ElementCues, nil)
	add(ebml.ElementInfo, info(f.Duration))
	add(ebml.ElementTracks, describe(tracks))
	if len(f.Chapters) > 0 {
		add(ebml.ElementChapters, f.chapters())
	}
	size := len(marshal(index))
	for i := range *seeks {
		(*seeks)[i].SeekPosition += uint64(size)
	}
	(*seeks)[0].SeekPosition = uint64(f.end)
	return append(marshal(index), body...)
}

func (f *File) chapters() []byte {
	type display struct{ ChapString, ChapLanguage string }
	type atom struct {
		ChapterUID, ChapterTimeStart, ChapterTimeEnd uint64
		ChapterDisplay                               display
	}
	var all struct {
		Chapters struct {
			EditionEntry struct{ ChapterAtom []atom }
		}
	}
	atoms, end := make([]atom, len(f.Chapters)), f.Duration
	for i, c := range slices.Backward(f.Chapters) {
		atoms[i], end = atom{uint64(i + 1), uint64(c.At), uint64(end), display{c.Name, "und"}}, c.At
	}
	all.Chapters.EditionEntry.ChapterAtom = atoms
	return marshal(all)
}
