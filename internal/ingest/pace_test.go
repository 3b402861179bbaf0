package ingest

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSoundKeepsItsPaceAndWaitsOnlyForAPictureThatIsNear(t *testing.T) {
	for lag, every := range map[time.Duration]time.Duration{200 * time.Millisecond: 40 * time.Millisecond, 4 * time.Second: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			pictures, sounds, due, began := make(chan packet), make(chan packet), make(chan packet), time.Now()
			arrive := func(to chan packet, track int, lag, every time.Duration) {
				defer close(to)
				for at := time.Duration(0); at < time.Minute; at += every {
					time.Sleep(time.Until(began.Add(at + lag)))
					to <- packet{track: track, at: at}
				}
			}
			go arrive(pictures, 0, lag, every)
			go arrive(sounds, soundTrack, 0, soundPacket)
			go func() {
				defer close(due)
				pace(t.Context(), [kinds]<-chan packet{pictures, sounds}, due)
			}()
			var late time.Duration
			for next := range due {
				if next.track != soundTrack {
					continue
				}
				was := late
				late = time.Since(began) - next.at
				if next.at > settleFor && (late-was).Abs() > soundPacket/4 {
					t.Errorf("the sound at %v is %v out of step", next.at, late-was)
				}
			}
			if late != min(lag, maxSkew) {
				t.Errorf("the sound waits %v for a picture that lags by %v", late, lag)
			}
		})
	}
}

// arrival says when the packet with a timestamp comes out of its ffmpeg.
type arrival func(at time.Duration) time.Duration

// paceSound plays a minute. It gives each packet of sound to check, with how late it and the last picture have left.
func paceSound(t *testing.T, pictureEvery time.Duration, ofPicture, ofSound arrival, check func(at, late, pictureLate time.Duration)) {
	synctest.Test(t, func(t *testing.T) {
		pictures, sounds, due, began := make(chan packet), make(chan packet), make(chan packet), time.Now()
		arrive := func(to chan packet, track int, every time.Duration, when arrival) {
			defer close(to)
			for at := time.Duration(0); at < time.Minute; at += every {
				time.Sleep(time.Until(began.Add(when(at))))
				to <- packet{track: track, at: at}
			}
		}
		go arrive(pictures, 0, pictureEvery, ofPicture)
		go arrive(sounds, soundTrack, soundPacket, ofSound)
		go func() {
			defer close(due)
			pace(t.Context(), [kinds]<-chan packet{pictures, sounds}, due)
		}()
		var pictureLate time.Duration
		for next := range due {
			if late := time.Since(began) - next.at; next.track == soundTrack {
				check(next.at, late, pictureLate)
			} else {
				pictureLate = late
			}
		}
	})
}

func lagging(by time.Duration) arrival {
	return func(at time.Duration) time.Duration { return at + by }
}

func TestSoundKeepsItsPaceBesideSlowPictures(t *testing.T) {
	inBursts := func(at time.Duration) time.Duration { return at.Truncate(time.Second) + time.Second }
	for _, ofSound := range []arrival{lagging(0), inBursts} {
		var was time.Duration
		paceSound(t, time.Second, lagging(4*time.Second), ofSound, func(at, late, _ time.Duration) {
			if at > 5*time.Second && (late-was).Abs() > 3*soundPacket {
				t.Errorf("the sound at %v is %v out of step", at, late-was)
			}
			was = late
		})
	}
}

// After a stall of 3 s the sound is encoded at once, and the picture at ten times its pace.
func TestSoundStaysWithThePictureThroughStallsOfTheLine(t *testing.T) {
	const every, stall = 10 * time.Second, 3 * time.Second
	stalled := func(lag time.Duration, speed int) arrival {
		return func(at time.Duration) time.Duration {
			return lag + max(at, at.Truncate(every)+stall+at%every/time.Duration(speed))
		}
	}
	paceSound(t, 2*soundPacket, stalled(200*time.Millisecond, 10), stalled(0, 1000), func(at, late, pictureLate time.Duration) {
		if at > 5*time.Second && at%every > maxHold && (late-pictureLate).Abs() > 10*soundPacket && !t.Failed() {
			t.Errorf("the sound at %v is %v behind the picture", at, late-pictureLate)
		}
	})
}
