package edge

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
)

// lie reports some of the packets that a viewer has been sent since its last report.
type lie func(random *rand.Rand, report *feedback.Arrivals, now mono.Time, first uint16, count int)

func namesOnlyTheLast(_ *rand.Rand, report *feedback.Arrivals, now mono.Time, first uint16, count int) {
	report.Record(first+uint16(count-1), now)
}

func losesEverySecond(_ *rand.Rand, report *feedback.Arrivals, now mono.Time, first uint16, count int) {
	for i := (count - 1) % 2; i < count; i += 2 {
		report.Record(first+uint16(i), now)
	}
}

func getsAllAtOnce(_ *rand.Rand, report *feedback.Arrivals, now mono.Time, first uint16, count int) {
	for i := range count {
		report.Record(first+uint16(i), now)
	}
}

// inTurns tells each of some lies for a time.
func inTurns(each time.Duration, lies ...lie) lie {
	return func(random *rand.Rand, report *feedback.Arrivals, now mono.Time, first uint16, count int) {
		lies[int(time.Duration(now)/each)%len(lies)](random, report, now, first, count)
	}
}

func anyOf(lies ...lie) lie {
	return func(random *rand.Rand, report *feedback.Arrivals, now mono.Time, first uint16, count int) {
		lies[random.IntN(len(lies))](random, report, now, first, count)
	}
}

func TestFalseFeedbackDrawsLittleMoreThanTheView(t *testing.T) {
	const length = 20 * time.Second
	for name, tell := range map[string]lie{
		"losses, then no word of probes": inTurns(400*ms, losesEverySecond, namesOnlyTheLast, namesOnlyTheLast, namesOnlyTheLast, namesOnlyTheLast),
		"losses, then no limit":          inTurns(300*ms, losesEverySecond, getsAllAtOnce),
		"no limit, losses and no word":   inTurns(200*ms, losesEverySecond, getsAllAtOnce, namesOnlyTheLast, namesOnlyTheLast),
		"anything":                       anyOf(losesEverySecond, getsAllAtOnce, namesOnlyTheLast),
	} {
		for _, every := range []time.Duration{ms, 5 * ms, 25 * ms} {
			t.Run(name+", every "+every.String(), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				w.addCameras(1)
				v := w.addViewer(viewerSession(1), netem.Shape{})
				v.watch(1)
				v.mute = true
				var first uint16
				for end := w.now.Add(length); w.now < end; {
					w.run(every)
					if count := *inner[uint16](v.client, "subscriber.out.history.next") - first; count > 0 {
						var report feedback.Arrivals
						for tell(w.random, &report, w.now, first, int(count)); report.Pending(); {
							v.client.ReceiveRTCP(w.now, report.Append(nil, 1, firstSlotSSRC))
						}
						first += count
					}
				}
				if rate := units.RateOf(v.wireBytes, length); rate > 4*units.Mbps {
					t.Errorf("a view of 1.5 Mbps drew %v", rate)
				}
			})
		}
	}
}
