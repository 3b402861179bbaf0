package replay

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"trunkline/internal/base/matroska"
	"trunkline/internal/recording"
	"trunkline/internal/recording/mix"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

var soundHead = matroska.Head(matroska.Track{Number: 1, Codec: matroska.Opus})

type segmentHeader struct {
	Head   int     `json:"head"`
	Sound  int     `json:"sound"`
	Frames []frame `json:"frames"`
	// Faces follow the stage's frames, unless the request has no_faces.
	Faces []frame `json:"faces,omitempty"`
}

type frame struct {
	// At is in microseconds from the start of the recording.
	At   int64 `json:"at"`
	Size int   `json:"size"`
	// Source is a face's.
	Source protocol.SourceID `json:"source,omitempty"`
	// Only a keyframe has the rest.
	Codec  string `json:"codec,omitempty"`
	Width  int    `json:"width,omitempty"`
	Height int    `json:"height,omitempty"`
	Turns  uint8  `json:"turns,omitempty"`
	// Colour is only of use for VP8.
	Colour protocol.ColourSpace `json:"colour,omitzero"`
	// Name is to be written on it.
	Name string `json:"name,omitempty"`
}

func (s *Server) segment(w http.ResponseWriter, r *http.Request, viewer Viewer) error {
	index, err := s.index(r.Context(), viewer, r.PathValue("id"))
	if err != nil {
		return err
	}
	place, err := strconv.Atoi(r.PathValue("place"))
	if err != nil || place < 0 || place >= len(index.Pieces) || r.URL.Query().Get("tag") != fmt.Sprint(tagOf(index.Pieces[place])) {
		return recording.ErrChanged
	}
	samples, err := s.samples(r.Context(), index, place)
	if err != nil {
		return err
	}
	language := r.URL.Query().Get("language")
	if !slices.Contains(index.Languages, language) { // a cut may have taken it out
		language = ""
	}
	sound, err := s.sound(r.Context(), index, place, samples, language)
	if err == nil {
		err = viewer.check(r.Context(), index)
	}
	if err != nil {
		return err
	}
	viewer.Watched(index.Info)
	parts, size := [][]byte{soundHead, sound}, len(soundHead)+len(sound)
	add := func(wanted func(recording.Track) bool) []frame {
		frames := []frame{}
		for _, sample := range samples {
			if wanted(sample.Track) {
				frames, parts, size = append(frames, frameOf(index.Pieces[place], sample)), append(parts, sample.Data), size+len(sample.Data)
			}
		}
		return frames
	}
	header := segmentHeader{Head: len(soundHead), Sound: len(sound), Frames: add(recording.Track.OnStage)}
	if !r.URL.Query().Has("no_faces") {
		header.Faces = add(func(t recording.Track) bool { return t == recording.Face })
	}
	text, _ := json.Marshal(header) // of plain data
	opening := append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...)
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(opening)+size))
	for _, part := range append([][]byte{opening}, parts...) {
		_, _ = w.Write(part) // fails only when the reader has gone
	}
	return nil
}

func frameOf(piece recording.Piece, sample recording.Sample) frame {
	f := frame{At: (piece.Start + sample.At).Microseconds(), Size: len(sample.Data)}
	if sample.Track == recording.Face {
		f.Source = sample.Source
	}
	if sample.Key {
		picture, _ := codec.Describe(sample.Codec, sample.Data) // or the player finds it damaged
		f.Codec, f.Width, f.Height = picture.Codec, picture.Width, picture.Height
		f.Turns, f.Colour, f.Name = sample.Turns, sample.Colour, sample.Name()
	}
	return f
}

func (s *Server) samples(ctx context.Context, index *recording.Index, place int) ([]recording.Sample, error) {
	if place < 0 {
		return nil, nil
	}
	piece, err := s.config.Region.Piece(ctx, index.Meeting, index.ID, index.Pieces[place].Name)
	if err != nil {
		return nil, err
	}
	return recording.Parse(piece)
}

func (s *Server) sound(ctx context.Context, index *recording.Index, place int, samples []recording.Sample, language string) ([]byte, error) {
	piece := index.Pieces[place]
	cluster := func(track [][]byte) []byte { return matroska.Cluster(mix.Blocks(track, piece, 1)...) }
	if track, ok := mix.Copy(samples); ok && language == "" {
		return cluster(track), nil
	}
	return s.sounds.get(ctx, s.config.Region.life, keyOf(index.Meeting, index.ID, piece.Name, piece.Start.String(), index.Cuts.Pack(), language), func(ctx context.Context) ([]byte, error) {
		before, err := s.samples(ctx, index, place-1)
		if err == nil {
			err = s.mixing.Acquire(ctx, 1)
		}
		if err != nil {
			return nil, err
		}
		defer s.mixing.Release(1)
		return cluster(mix.Track(before, samples, language)), nil
	})
}
