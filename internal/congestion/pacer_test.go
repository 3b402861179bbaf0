package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

func TestPacerKeepsItsRateAndSavesLittle(t *testing.T) {
	var pacer Pacer
	pacer.SetRate(8 * units.Mbps)
	sent := 0
	for now := simZero; now < simZero.Add(time.Second); now = pacer.Next() {
		for burst := 0; pacer.Ready(now); burst++ {
			if burst == 3 {
				t.Fatal("more than 2 ms and one packet left at once")
			}
			pacer.Spend(now, 1000)
			sent++
		}
	}
	if sent < 1000 || sent > 1003 {
		t.Errorf("%d packets in a second, want 1,000", sent)
	}
	pacer.SetRate(units.Unlimited)
	if pacer.Spend(simZero, 1e6); !pacer.Ready(simZero) {
		t.Error("an unlimited pacer holds a packet")
	}
}

func TestAHigherRatePaysTheDebtSooner(t *testing.T) {
	var p Pacer
	now := mono.Time(time.Second)
	p.SetRate(40 * units.Kbps)
	p.Spend(now, 10_000)
	if p.SetRate(4 * units.Mbps); p.Ready(now.Add(15*ms)) || !p.Ready(now.Add(20*ms)) {
		t.Errorf("10 kB at 4 Mbps are paid after %v", p.Next().Sub(now))
	}
}

func TestALateDriverCatchesUpByHalfOfTheQueue(t *testing.T) {
	for queue, want := range map[time.Duration]int{0: 5, 20 * ms: 11, time.Second: 41} {
		var p Pacer
		p.SetRate(8 * units.Mbps)
		p.SetQueue(queue)
		p.SetBacklog(true)
		sent := 0
		for ; p.Ready(simZero); sent++ {
			p.Spend(simZero, 1000)
		}
		if sent != want {
			t.Errorf("%d ms of packets left at once for a queue of %v, want %d", sent, queue, want)
		}
	}
}
