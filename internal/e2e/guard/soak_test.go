package guard

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

var turnoverFor = flag.Duration("soak", 0, "how long TestSoak's turnover lasts; zero skips it")

const (
	// settleLimit is the six minutes for which a session's record is kept, and two more.
	settleLimit = 8 * time.Minute
	// heapSlack is for buffers, maps and queues that have grown to their working size, and the
	// runtime's spare goroutines. In 20 minutes, a leak of 250 bytes a connection would exceed it.
	heapSlack = 2 << 20
	// diskSlack is for the log's one frame, which holds the relay's age in a varint.
	diskSlack = 64
	// A relay remembers for good that a session has left, by a bit in a block that others share.
	diskPerSession = 1
	crashes        = 6
)

func TestMain(m *testing.M) {
	relaytest.RunIfChild()
	os.Exit(m.Run())
}

// TestSoak turns attendees, senders and meetings over on six processes. Two of them crash in turn,
// and the other four have the whole run in which to leak.
func TestSoak(t *testing.T) {
	if *turnoverFor == 0 {
		t.Skip("run it with -soak 20m -timeout 40m")
	}
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3})
	relays := map[string]*relaytest.Process{}
	for _, member := range c.Config.Relays {
		relays[member.Name] = c.Spawn(member.Name)
	}
	for name, p := range relays {
		relaytest.Await(t, name, func() bool { return p.Holdings().Ready })
	}
	time.Sleep(5 * time.Second) // for the trunk to measure itself
	before := survey(t, "before", relays)

	ctx, stop := context.WithCancel(t.Context())
	crowd := startTurnover(ctx, t, c)
	for i := range crashes + 1 {
		time.Sleep(*turnoverFor / (crashes + 1))
		survey(t, crowd.String(), relays)
		if victim := []string{"east-3", "west-3"}[i%2]; i < crashes {
			relays[victim].Kill()
			relays[victim] = c.Spawn(victim)
		}
	}
	stop()
	crowd.finish()
	sessions := crowd.counts["attendees"] + crowd.counts["senders"] + crowd.counts["abandoned"]

	var left []string
	for ended := time.Now(); time.Since(ended) < settleLimit; {
		time.Sleep(30 * time.Second)
		if left = leftovers(before, survey(t, fmt.Sprint(time.Since(ended).Round(time.Second), " after"), relays), sessions); left == nil {
			return
		}
	}
	t.Errorf("not back where they began: %v", left)
}

func survey(t *testing.T, when string, relays map[string]*relaytest.Process) map[string]relaytest.Holdings {
	t.Helper()
	t.Log(when)
	all := map[string]relaytest.Holdings{}
	for _, name := range slices.Sorted(maps.Keys(relays)) {
		all[name] = relays[name].Holdings()
		t.Logf("  %s %+v", name, all[name])
	}
	return all
}

func leftovers(before, after map[string]relaytest.Holdings, sessions int64) (left []string) {
	for name, now := range after {
		then := before[name]
		now.Neighbours, then.Neighbours = 0, 0 // the trunk may have changed hands
		for what, grown := range map[string]bool{
			"goroutines":  now.Goroutines > then.Goroutines,
			"descriptors": now.Descriptors > then.Descriptors,
			"heap":        now.Heap > then.Heap+heapSlack,
			"disk":        now.Disk > then.Disk+diskSlack+diskPerSession*sessions,
			"demand":      now.Census != then.Census,
		} {
			if grown {
				left = append(left, name+"'s "+what)
			}
		}
	}
	return left
}
