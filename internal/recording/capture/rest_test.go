package capture

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
)

// afterACamera has source 1 go on moving when the floor passes to a source 2, whose part is called at each tick from then on.
// It gives the dates of that one's pictures, counted from the change.
func afterACamera(second feed.Source, ticks int, part func(tap *tap, tick int)) (dates []time.Duration) {
	var changed mono.Time
	tap := newTap(func(at mono.Time, s recording.Sample) {
		if s.Source == 2 && s.Track.OnStage() {
			dates = append(dates, at.Sub(changed))
		}
	})
	second.ID = 2
	tap.list(feed.Source{ID: 1}, 0)
	tap.list(second, 0)
	tap.activeSpeaker(1)
	for tick := -20; tick < ticks; tick++ {
		if tick == 0 {
			changed = tap.now
			tap.activeSpeaker(2)
		}
		if tick >= 0 {
			part(tap, tick)
		}
		tap.pass(Tick / 2)
		tap.send(1, media.Header{Key: tick == -20, Timestamp: uint32(tap.now / mono.Time(ms) * 90)}, []byte{0x10, 0})
		tap.pass(Tick / 2)
	}
	return dates
}

func TestAnEncodersRestingPictureTakesTheStageAndIsTakenAgain(t *testing.T) {
	dates := afterACamera(feed.Source{Encoder: true}, 60, func(tap *tap, _ int) {
		if slices.ContainsFunc(tap.requests, func(r feed.Request) bool {
			want, is := r.(feed.WantKeyframe)
			return is && want.Source.ID == 2
		}) { // as its home does
			tap.send(2, media.Header{Key: true, Timestamp: uint32(tap.now / mono.Time(ms) * 90)}, []byte{0x10, 0})
		}
		tap.requests = nil
	})
	if len(dates) != 2 || dates[0] > 3*Tick || dates[1] < time.Second {
		t.Errorf("it is shown at %v", dates)
	}
}

func TestAPictureThatIsRepeatedUnderItsOldTimestampTakesTheStage(t *testing.T) {
	dates := afterACamera(feed.Source{}, 30, func(tap *tap, tick int) {
		if tick%15 == 0 {
			tap.send(2, media.Header{Key: true, Timestamp: uint32(tick / 15)}, []byte{0x10, 0})
		}
	})
	if len(dates) == 0 || dates[len(dates)-1] < 15*Tick {
		t.Errorf("it is shown at %v", dates)
	}
}
