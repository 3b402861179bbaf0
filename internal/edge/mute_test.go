package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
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
	slideClocks = []slideClock{{}, standing, {33 * ms, true}, {1050 * ms, false}, {1050 * ms, true}, {290 * ms, false}, {2190 * ms, false}}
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
	stamp := videoTicks(e.now.Sub(e.began))
	if e.step != 0 {
		stamp = videoTicks(e.step) * uint32(len(e.stamps))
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
		stamp := videoTicks(e.now.Sub(e.began))
		if e.step != 0 && !e.reportsApart {
			stamp = e.stamps[len(e.stamps)-1] + videoTicks(e.now.Sub(e.drawnAt))
		}
		e.client.ReceiveRTCP(e.now, appendSenderReport(nil, loneSSRC, 1<<62, stamp, uint32(3*len(e.stamps)), 0))
		e.settle()
	}
}

func (e *slideEncoder) mute() { e.client.Publish(e.now, nil) }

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

var slideLosses = [][]int{{0}, {1}, {2}, {1, 2}, {0, 1, 2}}

// loseAndMute loses parts of slide 3, and is muted before any can be repaired.
func (e *slideEncoder) loseAndMute(lost []int) {
	e.wait(100 * ms)
	e.down = true
	e.draw(lost...)
	e.wait(100 * ms)
	e.mute()
	e.down = false
}

func TestASlideThatWasLostJustBeforeAMuteIsShownAfterIt(t *testing.T) {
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
			for _, lost := range slideLosses {
				for _, want := range [][]int{{1, 2, 3}, {1, 2, 3, 4}} {
					e := newSlideEncoder(t, payloadType, slideClock{})
					e.loseAndMute(lost)
					meanwhile(e)
					e.publish()
					if e.wait(200 * ms); len(want) == 4 {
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

func TestASlideThatWasLostBetweenTwoMutesIsShownAfterThem(t *testing.T) {
	for _, lost := range slideLosses {
		e := newSlideEncoder(t, testPayload, slideClock{})
		e.mute()
		e.rest(1)
		e.publish()
		e.loseAndMute(lost)
		e.rest(1)
		e.publish()
		if got := e.watch(); !slices.Equal(got, []int{1, 2, 3}) {
			t.Errorf("parts %v lost: slides %v came", lost, got)
		}
	}
}

func TestASlideWhoseDateProvesNothingIsShownAfterAMute(t *testing.T) {
	known.Bug(t, "bug-no-picture-after-a-mute", "slides", func(t *testing.T) {
		e := newSlideEncoder(t, testPayload, standing)
		e.loseAndMute([]int{0, 1, 2})
		e.rest(1)
		e.publish()
		if got := e.watch(); !slices.Equal(got, []int{1, 2, 3}) {
			t.Errorf("slides %v came", got)
		}
	})
}

func TestPartOfASlideFromBeforeAMuteIsRepairedWhateverItsClock(t *testing.T) {
	for _, lost := range slideLosses[:4] {
		e := newSlideEncoder(t, testPayload, standing)
		e.loseAndMute(lost)
		e.rest(2)
		e.publish()
		e.rest(3)
		e.draw()
		if got := e.watch(); !slices.Equal(got, []int{1, 2, 3, 4}) {
			t.Errorf("parts %v lost: slides %v came", lost, got)
		}
	}
}

func TestRepairingASlideFromBeforeAMuteLetsNoMutedOneThrough(t *testing.T) {
	for name, unmute := range map[string]func(*slideEncoder){
		"at once":      func(e *slideEncoder) { e.publish() },
		"later":        func(e *slideEncoder) { e.rest(3); e.publish(); e.rest(6) },
		"a next slide": func(e *slideEncoder) { e.publish(); e.wait(10 * ms); e.draw() },
		"twice": func(e *slideEncoder) {
			e.rest(2)
			e.publish()
			e.rest(3)
			e.mute()
			e.rest(1)
			e.publish()
		},
		"twice, with no answer between": func(e *slideEncoder) {
			e.down = true
			e.publish()
			e.rest(1)
			e.mute()
			e.rest(1)
			e.down = false
			e.publish()
		},
		"twice, with a slide between": func(e *slideEncoder) {
			e.publish()
			e.wait(500 * ms)
			e.draw()
			e.mute()
			e.rest(1)
			e.publish()
		},
	} {
		for _, clock := range slideClocks {
			for _, lost := range append([][]int{nil}, slideLosses...) {
				for _, outage := range []int{0, unseenTries + 1, 2 * unseenTries} { // in which only reports get through
					for _, into := range []time.Duration{0, 10 * ms, 2 * time.Second} {
						e := newSlideEncoder(t, testPayload, clock)
						e.wait(100 * ms)
						e.down = true
						e.draw(lost...)
						e.rest(outage)
						e.wait(100 * ms)
						e.mute()
						e.wait(into)
						e.draw(0, 1, 2)
						e.wait(50 * ms)
						e.down = false
						unmute(e)
						e.watch()
						e.draw()
						if e.watch(); e.passedOn(4) {
							t.Errorf("%s, clock %v, parts %v lost, outage %d: a slide drawn %v into the mute was forwarded", name, clock, lost, outage, into)
						}
					}
				}
			}
		}
	}
}

// Its second slide is dated in the second before the mute by chance, and no slide has shown that its timestamps stand still.
func TestAMutedSlideThatIsDatedBeforeTheMuteByChanceIsNotForwarded(t *testing.T) {
	for _, next := range []bool{false, true} {
		e := &slideEncoder{loneSender: newLoneSender(t, protocol.Camera, true), slideClock: slideClock{step: 1050 * ms}}
		e.draw()
		e.rest(1)
		e.wait(200 * ms)
		e.mute()
		e.wait(100 * ms)
		e.draw(0, 1, 2)
		if e.publish(); next {
			e.wait(10 * ms)
			e.draw()
		}
		if e.watch(); e.passedOn(2) {
			t.Errorf("it was forwarded, with a next slide: %v", next)
		}
	}
}

// By its reports, a muted slide that is dated a frame after the last seems to be from before the mute.
func TestADateProvesNothingOfTimestampsThatNeverSpannedARest(t *testing.T) {
	e := &slideEncoder{loneSender: newLoneSender(t, protocol.Camera, true), slideClock: slideClock{33 * ms, true}}
	e.began = e.now
	e.draw()
	e.wait(500 * ms)
	e.mute()
	e.draw(0, 1, 2)
	e.rest(2)
	e.publish()
	if e.watch(); e.passedOn(2) {
		t.Error("the muted slide was forwarded")
	}
}

// Its timestamps run ahead of its own reports, which RFC 3550 forbids.
func TestAMutedSlideThatIsDatedAfterTheUnmuteIsNotForwarded(t *testing.T) {
	known.Bug(t, "bug-no-picture-after-a-mute", "was forwarded", func(t *testing.T) {
		e := newSlideEncoder(t, testPayload, slideClock{2190 * ms, true})
		e.loseAndMute(nil)
		e.draw(0, 1, 2)
		e.rest(1)
		e.publish()
		e.down = true
		e.rest(1)
		e.down = false
		if e.watch(); e.passedOn(4) {
			t.Error("the muted slide was forwarded")
		}
	})
}

// Its reports repeat a frame's date, so only its frames show its clock.
func TestALateRepairDoesNotBackdateAnUnmute(t *testing.T) {
	e := newSlideEncoder(t, testPayload, slideClock{})
	e.wait(10 * time.Second)
	e.draw(0, 1, 2)
	e.wait(time.Second)
	report := func() {
		e.client.ReceiveRTCP(e.now, appendSenderReport(nil, loneSSRC, 1<<62, e.stamps[len(e.stamps)-1], uint32(3*len(e.stamps)), 0))
		e.wait(100 * ms)
	}
	report()
	e.mute()
	e.wait(time.Second)
	e.draw(0, 1, 2)
	e.wait(200 * ms)
	e.publish()
	e.wait(500 * ms)
	if report(); !e.passedOn(3) || e.passedOn(4) {
		t.Errorf("the repaired slide was forwarded: %v, and the muted one: %v", e.passedOn(3), e.passedOn(4))
	}
}
