package send

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

var layerRates = [protocol.LayerCount]units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}

// uplinkRig is a camera behind an emulated link, and a relay that sends feedback.
type uplinkRig struct {
	sender   *Sender
	link     *netem.Link
	now      mono.Time
	wantKey  [protocol.LayerCount]bool
	inFlight []flight
	arrivals feedback.Arrivals

	// Packets of each layer, in the last run.
	written, arrived [protocol.LayerCount]int
}

type flight struct {
	at  mono.Time
	seq uint16
}

func newUplinkRig(shape netem.Shape) *uplinkRig {
	r := &uplinkRig{link: netem.NewLink(shape, 1, 1), now: start}
	hooks := Hooks{Keyframe: func(_ protocol.Kind, layer protocol.Layer, _ bool) { r.wantKey[layer] = true }}
	r.sender = New([]Track{{Kind: protocol.Camera, Layers: 3}}, hooks, rand.New(rand.NewPCG(1, 1)))
	uplink := uplinks[0]
	uplink.Layers = []Encoding{{"l", 0, 10}, {"m", 1, 11}, {"h", 2, 12}}
	r.sender.Open([]Uplink{uplink}, r, r.now)
	return r
}

func (r *uplinkRig) SendRTCP([]byte) {}

func (r *uplinkRig) SendRTP(header, payload []byte) {
	var packet rtp.Packet
	if err := packet.Unmarshal(slices.Concat(header, payload)); err != nil {
		panic(err)
	}
	if fate := r.link.Send(r.now, len(payload)+packetOverhead); fate.Outcome == netem.Delivered {
		r.inFlight = append(r.inFlight, flight{fate.At, binary.BigEndian.Uint16(packet.GetExtension(4))})
		if packet.SSRC < protocol.LayerCount {
			r.arrived[packet.SSRC]++
		}
	}
}

// run returns the share of each layer's packets that arrived.
func (r *uplinkRig) run(d time.Duration) (shares [protocol.LayerCount]float64) {
	const frameMillis, feedbackMillis = 33, 50
	r.written, r.arrived = [3]int{}, [3]int{}
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(time.Millisecond) {
		ms := r.now.Sub(start).Milliseconds()
		for layer := protocol.Low; layer <= protocol.High && ms%frameMillis == 0; layer++ {
			r.wantKey[layer] = r.wantKey[layer] || ms%(60*frameMillis) == 0
			r.capture(layer, layerRates[layer].Bytes(frameMillis*time.Millisecond))
		}
		for ; len(r.inFlight) > 0 && r.inFlight[0].at <= r.now; r.inFlight = r.inFlight[1:] {
			r.arrivals.Record(r.inFlight[0].seq, r.inFlight[0].at)
		}
		for ms%feedbackMillis == 0 && r.arrivals.Pending() {
			r.sender.HandleRTCP(r.arrivals.Append(nil, 1, 0), r.now)
		}
		if r.sender.Deadline() <= r.now {
			r.sender.Advance(r.now)
		}
	}
	for layer := range shares {
		shares[layer] = float64(r.arrived[layer]) / float64(r.written[layer])
	}
	return shares
}

func (r *uplinkRig) capture(layer protocol.Layer, bytes int) {
	opening := delta
	if r.wantKey[layer] {
		r.wantKey[layer], opening, bytes = false, key, 6*bytes
	}
	packets := bytes/1170 + 1
	for i := range packets {
		payload := make([]byte, bytes/packets)
		if i == 0 {
			copy(payload, opening)
		}
		r.written[layer]++
		r.sender.Write(protocol.Camera, layer, uint32(r.now/1000), i == packets-1, payload, r.now)
	}
}

func TestThinUplinkShedsFromTheTopAndRecovers(t *testing.T) {
	roomy := netem.Shape{Capacity: 20 * units.Mbps, Queue: 50 * time.Millisecond, Delay: 5 * time.Millisecond}
	for capacity, layersLeft := range map[units.Rate]int{1200 * units.Kbps: 2, 400 * units.Kbps: 1} {
		r, thin := newUplinkRig(roomy), roomy
		r.run(3 * time.Second)
		thin.Capacity = capacity
		r.link.SetShape(thin)
		r.run(2 * time.Second)
		for layer, share := range r.run(10 * time.Second) {
			if layer < layersLeft && share < 0.98 || layer >= layersLeft && share > 0 {
				t.Errorf("at %d bps, %.3f of layer %d arrived", capacity, share, layer)
			}
		}
		r.link.SetShape(roomy)
		r.run(5 * time.Second)
		if shares := r.run(5 * time.Second); slices.Min(shares[:]) < 0.98 {
			t.Errorf("after %d bps, only %v arrived", capacity, shares)
		}
	}
}

func TestRandomLossShedsNothing(t *testing.T) {
	r := newUplinkRig(netem.Shape{
		Capacity: 20 * units.Mbps, Queue: 50 * time.Millisecond, Delay: 20 * time.Millisecond, Jitter: 5 * time.Millisecond, Loss: 0.03,
	})
	if shares := r.run(time.Minute); slices.Min(shares[:]) < 0.95 {
		t.Errorf("only %v arrived", shares)
	}
}
