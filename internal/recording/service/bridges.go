package service

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/recording"
	"trunkline/internal/recording/bridge"
	"trunkline/internal/sys/ffmpeg"
)

// leadWidth is how many of the pieces before a bridged one are on their way at once.
const leadWidth = 4

// bridged mends a piece that follows a cut. What ffmpeg cannot give stays black.
func (s *Service) bridged(ctx context.Context, v *view, edit recording.Edit, piece []byte) ([]byte, error) {
	if v.uncut == nil {
		return nil, recording.ErrChanged
	}
	place := slices.IndexFunc(v.uncut.Pieces, func(p recording.Piece) bool { return p.Window() == edit.Window })
	if stored, _ := v.stored.Find(edit.Window); place < 0 || stored.Hash != edit.Hash { // another copy may have other pictures
		return nil, recording.ErrChanged
	}
	own := v.uncut.Pieces[place]
	first := min(own.KeyPiece, own.FacePiece)
	pictures := make([][]recording.Sample, place+1-first)
	var reads errgroup.Group
	reads.SetLimit(leadWidth)
	for i := range pictures {
		reads.Go(func() (err error) {
			pictures[i], err = s.picturesOf(ctx, v, v.uncut.Pieces[first+i], first+i >= own.KeyPiece, first+i >= own.FacePiece)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	} else if err := s.bridging.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.bridging.Release(1)
	samples, _ := recording.Parse(piece) // Apply has made it
	samples, err := bridge.Mend(ctx, samples, pictures[place-first], slices.Concat(pictures[:place-first]...))
	if err != nil && ctx.Err() == nil && !errors.Is(err, ffmpeg.ErrMissing) {
		s.Log.Warn("a picture after a cut stays black", "recording", v.index.ID, "at", recording.StartOf(edit.Window), "cause", err)
	}
	return recording.Encode(samples), ctx.Err()
}

// picturesOf gives those of an uncut piece's stage, its faces, or both. The view keeps slides, which are few and can lead far back.
func (s *Service) picturesOf(ctx context.Context, v *view, piece recording.Piece, stage, faces bool) ([]recording.Sample, error) {
	if kept, is := v.slides.Load(piece.Name); is && !faces {
		return kept.([]recording.Sample), nil
	}
	edit, _ := recording.ParseName(piece.Name) // the Index has made it
	if summary, _ := v.stored.Find(edit.Window); !faces && !edit.ShowsStage(summary) {
		return nil, nil
	}
	data, err := s.read(ctx, v, edit)
	if err != nil {
		return nil, err
	}
	samples, err := recording.Parse(data)
	samples = slices.DeleteFunc(samples, func(s recording.Sample) bool {
		return !s.Track.IsPicture() || s.Track.OnStage() && !stage || s.Track == recording.Face && !faces
	})
	if !faces && len(samples) <= fewSlides {
		for i := range samples {
			samples[i].Data = slices.Clone(samples[i].Data) // or it would keep the whole piece
		}
		v.slides.Store(piece.Name, samples)
	}
	return samples, err
}

// fewSlides is how many pictures a piece has at most, if its stage hardly changes.
const fewSlides = 10
