package capture

import (
	"encoding/binary"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
)

// A speaker has moved, and has sent no report yet. For its first second some of its media comes late, and from then on nothing does.
func TestSoundRejoinsThePictureAfterALateStart(t *testing.T) {
	for _, late := range []struct{ sound, picture time.Duration }{{200 * ms, 0}, {0, 200 * ms}, {200 * ms, 200 * ms}} {
		var worst time.Duration
		pairs, dates := 0, map[string]mono.Time{} // by the time of capture
		tap := newTap(func(at mono.Time, s recording.Sample) {
			if other, both := dates[string(s.Data)]; both && time.Duration(binary.BigEndian.Uint64(s.Data)) > 2*time.Second {
				worst, pairs = max(worst, at.Sub(other).Abs()), pairs+1
			}
			dates[string(s.Data)] = at
		})
		tap.list(feed.Source{ID: 1, Kind: media.Camera}, 0)
		tap.list(feed.Source{ID: 2, Kind: media.Microphone, Voice: feed.Voice{Camera: 1}}, 0)
		tap.activeSpeaker(1)
		var sound, picture time.Duration
		for at := time.Duration(0); at < 10*time.Second; at += 20 * ms {
			for ; sound+late.sound <= at || sound <= at && at >= time.Second; sound += 20 * ms {
				payload := media.Sound{Opus: binary.BigEndian.AppendUint64(nil, uint64(sound))}.Append(nil)
				tap.send(2, media.Header{Codec: media.Opus, Timestamp: uint32(sound.Milliseconds() * 48)}, payload)
			}
			for ; picture+late.picture <= at || picture <= at && at >= time.Second; picture += 40 * ms {
				payload := binary.BigEndian.AppendUint64([]byte{0x10}, uint64(picture))
				tap.send(1, media.Header{Key: picture == 0, Timestamp: uint32(picture.Milliseconds() * 90)}, payload)
			}
			tap.pass(20 * ms)
		}
		if worst > 80*ms || pairs < 190 {
			t.Errorf("with the sound %v late and the picture %v, %d pairs are up to %v apart", late.sound, late.picture, pairs, worst)
		}
	}
}
