package congestion

import (
	"flag"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/interceptor/pkg/gcc"
	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtp"
	"github.com/pion/sdp/v3"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/needs"
	"trunkline/internal/sys/mono"
)

// -reference gives figures to compare ours with. It is off but in CI, since it is slow. Turn it on after a change
// to the estimator. See journal/three-controllers.md, which has the figures.
var withReference = flag.Bool("reference", needs.Wide(), "run pion's GCC on the drawn lines")

// reference drives pion's Google Congestion Control, on the clock of a synctest bubble. That sends no
// probes and rises only with what is sent, so while a layer is lowered it is given padding up to its target.
type reference struct {
	gcc      *gcc.SendSideBWE
	writer   interceptor.RTPWriter
	recorder *twcc.Recorder
	now      mono.Time
	demand   Demand
	padder   Pacer
}

func newReference(t *testing.T) *reference {
	bwe, err := gcc.NewSendSideBWE(gcc.SendSideBWEInitialBitrate(int(4*units.Mbps)), gcc.SendSideBWEPacer(gcc.NewNoOpPacer()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = bwe.Close() })
	stream := interceptor.StreamInfo{RTPHeaderExtensions: []interceptor.RTPHeaderExtension{{URI: sdp.TransportCCURI, ID: 1}}}
	discard := func(*rtp.Header, []byte, interceptor.Attributes) (int, error) { return 0, nil }
	return &reference{gcc: bwe, writer: bwe.AddStream(&stream, interceptor.RTPWriterFunc(discard)), recorder: twcc.NewRecorder(1), now: simZero}
}

func (y *reference) advance(now mono.Time) {
	time.Sleep(now.Sub(y.now))
	y.now = now
}

func (y *reference) Sent(now mono.Time, seq uint16, bytes int) {
	y.advance(now)
	var header rtp.Header
	_ = header.SetExtension(1, []byte{byte(seq >> 8), byte(seq)})
	_, _ = y.writer.Write(&header, make([]byte, bytes-header.MarshalSize()), nil)
}

func (y *reference) Update(now mono.Time) bool {
	y.advance(now)
	_ = y.gcc.WriteRTCP(y.recorder.BuildFeedbackPacket(), nil)
	synctest.Wait()
	return true
}

func (y *reference) Probe(now mono.Time) (packets, bytes int) {
	spare := y.target() - y.demand.Used
	if y.demand.Next == 0 || spare <= 0 || !y.padder.Ready(now) {
		return 0, 0
	}
	y.padder.SetRate(spare)
	y.padder.Spend(now, minProbeBytes)
	return 1, minProbeBytes
}

func (y *reference) Arrived(seq uint16, at time.Duration) {
	y.recorder.Record(0, seq, (at % time.Hour).Microseconds())
}

func (y *reference) Budget() Budget {
	return Budget{Keep: y.target().Times(keepShare), Raise: y.target().Times(raiseShare)}
}

func (y *reference) target() units.Rate      { return units.Rate(y.gcc.GetTargetBitrate()) }
func (y *reference) Lost(uint16)             {}
func (y *reference) SetDemand(demand Demand) { y.demand = demand }
func (y *reference) PacingRate() units.Rate  { return y.target().Times(1.5) }
func (y *reference) Queue() time.Duration    { return 0 }

func TestBaseLayersFareNoWorseThanWithGCC(t *testing.T) {
	if !*withReference {
		t.Skip("it needs -reference")
	}
	for kind := range lineKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			theirs := scoreLines(kind, *lines, func(s setup, seed uint64) (sim *simulation) {
				synctest.Test(t, func(t *testing.T) {
					s.other = newReference(t)
					sim = simulate(s, seed)
				})
				return sim
			})
			ours := scoreLines(kind, *lines, simulate)
			if t.Logf("\nGCC:  %v\nours: %v", theirs, ours); ours.shed+ours.overflowing > theirs.shed+theirs.overflowing {
				t.Fail()
			}
		})
	}
}
