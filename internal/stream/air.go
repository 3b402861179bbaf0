package stream

import (
	"cmp"
	"image"
	"slices"
	"sync"
	"time"

	"trunkline/client"
	"trunkline/internal/webrtc/mixer"
	"trunkline/protocol"
)

const (
	// delay is how long pictures, sound and scenes wait for their turn. It covers a repair, and the start of a decoder.
	delay = 700 * time.Millisecond
	// cutWithin is how long a scene waits for its pictures. The last one stays meanwhile.
	cutWithin = 1500 * time.Millisecond
	// stray is how far a voice may run from its picture before it is moved, which can be heard.
	stray = 25 * time.Millisecond
	// keepFor outlasts the time in which a relay may take a source up again with no keyframe.
	keepFor = 15 * time.Second

	soundRate, pictureRate, channels = 48000, 90000, 2
)

// air is what is on air, on the output's timeline. Any goroutine may call it.
type air struct {
	began   time.Time
	height  int
	start   func(*lane) // has it decoded
	changed chan struct{}
	mixer   *mixer.Mixer

	mu      sync.Mutex
	sources map[protocol.SourceID]protocol.Source
	lanes   map[protocol.SourceID]*lane
	voices  map[protocol.SourceID]*clock
	cues    []cue // the one that is shown, and those that are to come
}

// cue is a scene, and when it is due.
type cue struct {
	at    time.Duration
	shots []protocol.Shot
}

// view is a shot with its picture, which is nil if it has none.
type view struct {
	protocol.Shot
	picture *image.YCbCr
}

func newAir(height int, start func(*lane)) *air {
	return &air{
		began: time.Now(), height: height, start: start, changed: make(chan struct{}, 1), mixer: mixer.New(soundRate, channels),
		lanes: map[protocol.SourceID]*lane{}, voices: map[protocol.SourceID]*clock{}, cues: []cue{{}},
	}
}

func (a *air) now() time.Duration { return time.Since(a.began) }

func (a *air) notify() {
	select {
	case a.changed <- struct{}{}:
	default:
	}
}

// set takes the sources that are listed, and the scene.
func (a *air) set(sources []protocol.Source, shots []protocol.Shot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	voices := map[protocol.SourceID]*clock{}
	a.sources = map[protocol.SourceID]protocol.Source{}
	for _, source := range sources {
		a.sources[source.ID] = source
		if source.Kind == protocol.Microphone {
			voices[source.ID] = cmp.Or(a.voices[source.ID], &clock{rate: soundRate})
		}
	}
	a.voices = voices
	if !slices.Equal(shots, a.cues[len(a.cues)-1].shots) {
		a.cues = append(a.cues, cue{a.now() + delay, shots})
	}
}

// see takes a frame, which may come before its source is listed.
func (a *air) see(frame client.Frame) {
	a.mu.Lock()
	defer a.mu.Unlock()
	l := a.lanes[frame.Source]
	if l == nil {
		l = newLane(a.height, a.now())
		a.lanes[frame.Source] = l
		a.start(l)
	}
	l.add(frame, a.now(), a.sources[frame.Source].Rotation/90)
}

// hear puts a voice in step with its picture, if that plays. A voice that is not listed is left out.
func (a *air) hear(sound client.Sound) {
	a.mu.Lock()
	own, listed := a.voices[sound.Source]
	if !listed {
		a.mu.Unlock()
		return
	}
	now, source := a.now(), a.sources[sound.Source]
	at := own.due(sound.Timestamp, now)
	if l := a.pictureOf(source); l != nil && sound.Date != 0 && now >= l.settlesAt {
		if dated := l.clock.at(sound.Date); dated > now && dated < now+3*delay { // or else the picture's clock is about to change
			at = dated
		}
	}
	a.mu.Unlock()
	a.mixer.Add(source, sound.Timestamp, sound.Data, mixer.Window{Earliest: at - stray, Best: at, Latest: at + stray})
}

// pictureOf is the lane whose clock dates a voice, or nil.
func (a *air) pictureOf(voice protocol.Source) *lane {
	for _, shot := range a.cues[len(a.cues)-1].shots {
		if shot.Participant == voice.Participant && shot.Source != 0 && (a.sources[shot.Source].Kind == protocol.Screen) == voice.Screen {
			return a.lanes[shot.Source]
		}
	}
	return nil
}

// viewsAt gives the scene at a time, which only goes forward.
func (a *air) viewsAt(at time.Duration) (views []view) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, l := range a.lanes {
		l.advance(at)
		if a.sources[id].Kind == protocol.Screen || slices.ContainsFunc(a.cues, func(c cue) bool { return c.has(id) }) {
			l.wantedAt = at
		} else if at-l.wantedAt > keepFor {
			close(l.frames)
			delete(a.lanes, id)
		}
	}
	for i := len(a.cues) - 1; i > 0; i-- {
		if a.isReady(a.cues[i], at) {
			a.cues = a.cues[i:]
			break
		}
	}
	for _, shot := range a.cues[0].shots {
		views = append(views, view{Shot: shot})
		if l := a.lanes[shot.Source]; l != nil {
			views[len(views)-1].picture = l.shown.YCbCr
		}
	}
	return views
}

func (c cue) has(id protocol.SourceID) bool {
	return slices.ContainsFunc(c.shots, func(shot protocol.Shot) bool { return shot.Source == id })
}

// isReady reports whether a scene is due, and has a picture for each shot that is not left over from an earlier one.
func (a *air) isReady(next cue, at time.Duration) bool {
	lacks := func(shot protocol.Shot) bool {
		l := a.lanes[shot.Source]
		return shot.Source != 0 && !a.cues[0].has(shot.Source) && (l == nil || l.shown.YCbCr == nil || l.shown.at < next.at-delay/2)
	}
	return at >= next.at && (at >= next.at+cutWithin || !slices.ContainsFunc(next.shots, lacks))
}

// clock maps a source's timestamps onto the timeline, so that the packets which come soonest wait for delay.
type clock struct {
	rate      int64
	timestamp uint32
	anchor    time.Duration // when that is due, or zero
}

func (c *clock) at(timestamp uint32) time.Duration {
	return c.anchor + time.Duration(int64(int32(timestamp-c.timestamp))*int64(time.Second)/c.rate)
}

// due takes a timestamp that has just come. One that would leave too little time to decode it starts the clock anew.
func (c *clock) due(timestamp uint32, now time.Duration) time.Duration {
	at := c.at(timestamp)
	if c.anchor == 0 || at > now+delay || at < now+delay/4 {
		at = now + delay
	}
	c.timestamp, c.anchor = timestamp, at
	return at
}
