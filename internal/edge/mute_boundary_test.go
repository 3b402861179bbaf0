package edge

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// slideClock is how an encoder dates its slides. The zero value tells the time.
type slideClock struct {
	step         time.Duration // of timestamps that stand still at rest
	reportsApart bool          // its reports tell the time even so
}

var (
	standing    = slideClock{step: 33 * ms}
	slideClocks = []slideClock{{}, standing, {33 * ms, true}, {1050 * ms, false}, {1050 * ms, true}, {290 * ms, false}, {2190 * ms, false}, {2190 * ms, true}, {time.Nanosecond, true}}
)

// slideEncoder draws numbered slides of three packets. It answers every NACK while its line is up, and makes one keyframe.
type slideEncoder struct {
	*loneSender
	slideClock
	began   mono.Time
	stamps  []uint32 // by slide
	drawnAt mono.Time
	down    bool
}

func newSlideEncoder(t *testing.T, payloadType uint8, clock slideClock) *slideEncoder {
	e := &slideEncoder{loneSender: newLoneSender(t, protocol.Camera, true), slideClock: clock}
	e.began, e.payloadType = e.now, payloadType
	for range 2 {
		e.draw()
		e.rest(2)
	}
	return e
}

// draw makes the next slide, and loses some of its parts.
func (e *slideEncoder) draw(lost ...int) {
	stamp := rewrite.VideoTicks(e.now.Sub(e.began))
	if e.step != 0 {
		stamp = rewrite.VideoTicks(e.step) * uint32(len(e.stamps))
	}
	e.stamps, e.drawnAt = append(e.stamps, stamp), e.now
	for part := range 3 {
		if !slices.Contains(lost, part) {
			e.sendPart(len(e.stamps)-1, part)
		}
	}
}

const slideMark = 0xe0

func (e *slideEncoder) sendPart(slide, part int) {
	head := [][]byte{{0x10, byte(min(slide, 1))}, {0, 1}, {0, 1}}[part]
	if e.payloadType == h264Payload && slide == 0 {
		head = [][]byte{{0x67, 0x42, 0xc0, 0x1e, 0xda, 0x02, 0x80, 0xf6, 0x40}, {0x68, 0xce, 0x3c}, {0x65, 0x88}}[part]
	} else if e.payloadType == h264Payload {
		head = [][]byte{{0x5c, 0x81, 0x9a}, {0x5c, 0x01}, {0x5c, 0x41}}[part]
	}
	e.send(uint16(3*slide+part+1), e.stamps[slide], part == 2, append(head, slideMark, slideMark+byte(slide)+1)...)
}

// wait answers NACKs as time passes.
func (e *slideEncoder) wait(d time.Duration) {
	for range d / (10 * ms) {
		e.run(10 * ms)
		asked := e.nacked
		e.nacked = nil
		for _, number := range asked {
			if i := int(number - 1); !e.down && i < 3*len(e.stamps) {
				e.sendPart(i/3, i%3)
			}
		}
	}
}

// rest ends each of its seconds with a report.
func (e *slideEncoder) rest(seconds int) {
	for range seconds {
		e.wait(time.Second)
		stamp := rewrite.VideoTicks(e.now.Sub(e.began))
		if e.step != 0 && !e.reportsApart {
			stamp = e.stamps[len(e.stamps)-1] + rewrite.VideoTicks(e.now.Sub(e.drawnAt))
		}
		e.client.ReceiveRTCP(e.now, transport.AppendSenderReport(nil, loneSSRC, 1<<62, stamp, uint32(3*len(e.stamps)), 0))
		e.settle()
	}
}

func (e *slideEncoder) mute() { e.client.Publish(nil) }

// watch returns the slides that a new viewer gets whole.
func (e *slideEncoder) watch() (slides []int) {
	e.rest(8) // any repeat of its own accord is long past
	e.frames = nil
	e.shard.Handle(e.now, feed.KeyframeWanted{Source: media.KeyOf(room, 1), Incarnation: 1})
	e.rest(1)
	for _, frame := range e.frames {
		slides = append(slides, slideOf(frame.Packets[len(frame.Packets)-1]))
	}
	return slides
}

func slideOf(p *media.Packet) int {
	return int(p.Payload[slices.Index(p.Payload, slideMark)+1] - slideMark)
}

func (e *slideEncoder) passedOn(slide int) bool {
	return slices.ContainsFunc(e.passed, func(p *media.Packet) bool { return len(p.Payload) > 0 && slideOf(p) == slide })
}

var (
	partLosses = [][]int{{0}, {1}, {2}, {0, 1}, {0, 2}, {1, 2}}
	wholeSlide = []int{0, 1, 2}
)

// loseAndMute loses parts of slide 3, and is muted before any can be repaired.
func (e *slideEncoder) loseAndMute(lost []int) {
	e.wait(100 * ms)
	e.down = true
	e.draw(lost...)
	e.wait(100 * ms)
	e.mute()
	e.down = false
}

func TestASlideThatWasPartlyLostJustBeforeAMuteIsShownAfterIt(t *testing.T) {
	for name, meanwhile := range map[string]func(*slideEncoder){
		"a short mute": func(e *slideEncoder) { e.wait(100 * ms) },
		"a long one":   func(e *slideEncoder) { e.rest(20) },
		"it comes late": func(e *slideEncoder) {
			for part := range 3 {
				e.sendPart(2, part)
			}
		},
		"two mutes": func(e *slideEncoder) {
			e.rest(1)
			e.publish()
			e.settle()
			e.nacked = nil
			e.mute()
			e.rest(1)
		},
	} {
		for _, payloadType := range []uint8{testPayload, h264Payload} {
			for _, lost := range partLosses {
				for _, want := range [][]int{{1, 2, 3}, {1, 2, 3, 4}} {
					e := newSlideEncoder(t, payloadType, standing)
					e.loseAndMute(lost)
					meanwhile(e)
					e.publish()
					if e.settle(); len(want) == 4 {
						e.draw()
					}
					if got := e.watch(); !slices.Equal(got, want) {
						t.Errorf("%s, payload %d, parts %v lost: slides %v came, not %v", name, payloadType, lost, got, want)
					}
				}
			}
		}
	}
}

func TestASlideThatWasWhollyLostJustBeforeAMuteIsShownAfterIt(t *testing.T) {
	known.Bug(t, "bug-no-picture-after-a-mute", "slides [1 2] came", func(t *testing.T) {
		e := newSlideEncoder(t, testPayload, slideClock{})
		e.loseAndMute(wholeSlide)
		e.rest(1)
		e.publish()
		if got := e.watch(); !slices.Equal(got, []int{1, 2, 3}) {
			t.Errorf("slides %v came", got)
		}
	})
}

func TestASlideThatCameAfterItWasGivenUpHidesNoMutedOneFromTheCount(t *testing.T) {
	e := newSlideEncoder(t, testPayload, slideClock{})
	e.down = true
	e.draw(wholeSlide...)
	e.rest(unseenTries + 2)
	e.down = false
	e.draw()
	e.wait(100 * ms)
	e.mute()
	e.draw(wholeSlide...)
	e.publish()
	e.rest(1)
	e.draw()
	if e.watch(); !e.passedOn(4) || e.passedOn(5) {
		t.Errorf("the slide before the mute was forwarded: %v, and the muted one: %v", e.passedOn(4), e.passedOn(5))
	}
}

func TestAMutedPacketDoesNotPassForTheOneThatIsAskedFor(t *testing.T) {
	for name, number := range map[string]uint16{"a gap whose number has come round": 2, "a frame that was never ended": 4} {
		s := newLoneSender(t, protocol.Camera, true)
		s.send(1, 3000, true, 0x10, 0)
		s.send(3, 6000, false, 0, 1)
		s.client.Publish(nil)
		s.publish()
		s.settle()
		s.passed = nil
		if s.send(number, 9000, true, 0x10, 1); len(s.passed) > 0 {
			t.Errorf("%s: it was forwarded", name)
		}
	}
}

func TestNoMutedSlideIsForwardedWhateverIsLost(t *testing.T) {
	losses := append([][]int{nil, nil, wholeSlide, wholeSlide}, partLosses...)
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		e := newSlideEncoder(t, []uint8{testPayload, h264Payload}[seed%2], slideClocks[random.IntN(len(slideClocks))])
		muted, mutedSlides := false, []int{}
		for range 24 {
			switch random.IntN(8) {
			case 0, 1:
				if !muted {
					e.draw(losses[random.IntN(len(losses))]...)
				} else if random.IntN(2) == 0 {
					e.draw(losses[max(2, random.IntN(5))]...)
					mutedSlides = append(mutedSlides, len(e.stamps))
				}
			case 2, 3:
				if muted = !muted; muted {
					e.mute()
					e.nacked = nil
				} else {
					e.publish()
					e.settle()
				}
			case 4:
				e.down = !e.down
			case 5:
				e.rest(1 + random.IntN(5))
			default:
				e.wait(10 * ms << random.IntN(6))
			}
		}
		e.down = false
		e.publish()
		e.rest(2)
		e.draw()
		if e.rest(2); slices.ContainsFunc(mutedSlides, e.passedOn) {
			t.Errorf("seed %d: one of slides %v was forwarded", seed, mutedSlides)
		}
	}
}
