package crowd

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/protocol"
)

func TestALossIsNotLeftToARoutineSweep(t *testing.T) {
	const now, packetEvery = mono.Time(time.Hour), relaxedSweep / steadyHorizon
	for _, untilLoss := range []int{5, 40, 300} {
		l := &loop{grid: 1}
		l.agenda.add()
		l.routine.add()
		m := &member{loop: l, phase: gone, swept: now, heard: now, woken: mono.Never, checkAt: mono.Never, due: mono.Never}
		m.home = &call{connected: true, socket: new(udp.Socket)}
		m.down = newLane(netem.Shape{Delay: 10 * time.Millisecond, Loss: 0.003}, rand.New(rand.NewPCG(1, 2)))
		m.down.untilLoss = untilLoss
		m.reschedule()
		if wait := l.agenda.first().Sub(now); wait > max(20*time.Millisecond, time.Duration(untilLoss+1)*packetEvery) || untilLoss > steadyHorizon && wait < relaxedSweep {
			t.Errorf("%d packets before a loss, it is due in %v", untilLoss, wait)
		}
	}
}

func TestAHurriedMembersNextNoticeKeepsItsTurn(t *testing.T) {
	const swept = mono.Time(time.Hour)
	arrived, hurried := swept.Add(time.Millisecond), swept.Add(150*time.Millisecond)
	for answered, want := range map[bool]mono.Time{false: arrived, true: hurried} {
		l := &loop{grid: 1}
		l.agenda.add()
		l.routine.add()
		m := &member{loop: l, phase: gone, thin: true, swept: swept, heard: swept, hurried: hurried, woken: mono.Never, checkAt: mono.Never, due: mono.Never}
		m.home = &call{connected: true, socket: new(udp.Socket)}
		m.down.put(parcel{at: arrived, kind: text, call: m.home, answered: answered, message: &protocol.Message{Type: protocol.Floor}})
		if m.reschedule(); l.agenda.first() != want {
			t.Errorf("answered %v: it is due %v after its sweep, want %v", answered, l.agenda.first().Sub(swept), want.Sub(swept))
		}
	}
}

func TestOnlyAMemberWithNothingToReportGivesWay(t *testing.T) {
	const sweepAt = mono.Time(time.Hour)
	for _, test := range []struct {
		late, slack time.Duration
		want        bool
	}{{time.Millisecond, relaxedSweep, false}, {relaxedSweep, 0, false}, {behindBy, relaxedSweep, true}} {
		m := member{sweepAt: sweepAt, sweepBy: sweepAt.Add(test.slack)}
		if m.mayGiveWay(sweepAt.Add(test.late)) != test.want {
			t.Errorf("%+v does not hold", test)
		}
	}
}
