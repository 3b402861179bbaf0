package cascade_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// hold starts a meeting with a camera on each of some relays, and no media.
func (w *world) hold(number int, relays ...*relay) {
	name := fmt.Sprintf("%08x-0000-4000-8000-000000000000", number)
	for i, r := range relays {
		camera := feed.Source{Meeting: name, ID: protocol.SourceID(100 + number*len(relays) + i), Incarnation: 1}
		camera.Rates[protocol.Low] = 150 * units.Kbps
		r.send(feed.Watch{Meeting: name, Clients: 2}, feed.Publish{Source: camera})
	}
}

// controlKbps runs for a whole number of renewals, and returns what each relay sent and was sent.
func (w *world) controlKbps() map[string]float64 {
	const span = 6 * time.Second
	for _, r := range w.relays {
		r.control = 0
	}
	w.run(span)
	rates := map[string]float64{}
	for name, r := range w.relays {
		rates[name] = float64(r.control) * 8 / 1000 / span.Seconds()
	}
	return rates
}

// inland lists a region's relays that run no trunk.
func (w *world) inland(region int) (relays []*relay) {
	for _, member := range w.layout.Regions[region].Relays {
		if r := w.relays[member.Name]; len(r.Ways(w.now)) == 0 {
			relays = append(relays, r)
		}
	}
	return relays
}

func TestOtherPeoplesMeetingsCostARelayNoEntryAndNoTraffic(t *testing.T) {
	const meetings = 5000
	w := newWorld(t, []int{4, 3, 4}, "ab", "bc")
	a, b, c := w.inland(0), w.inland(1), w.inland(2)
	a[0].publish(1, 1)
	c[0].watch(protocol.High)
	w.run(4 * time.Second)
	before, held := w.controlKbps(), map[string]int{}
	for name, r := range w.relays {
		held[name] = r.Census().Entries
	}
	busy := []*relay{a[0], a[1], c[0], c[1]}
	for i := range meetings {
		w.hold(i, busy[i%2*2:][:2]...)
		w.run(200 * time.Microsecond)
	}
	w.run(5 * time.Second)
	if got := len(a[1].sources); got != meetings {
		t.Errorf("%s knows %d sources of its %d", a[1].Name, got, meetings)
	}
	for name, after := range w.controlKbps() {
		r := w.relays[name]
		if census := r.Census(); !slices.Contains(busy, r) && (census.Entries != held[name] || census.Sources > 1 || after > 1.1*before[name]) {
			t.Errorf("%s serves none of them, but has %+v, and its control went from %.0f to %.0f kbps", name, census, before[name], after)
		}
	}
	if got := b[0].Census().Meetings; got > 0 {
		t.Errorf("%s knows of %d meetings of other regions", b[0].Name, got)
	}

	// Nor do they slow a takeover.
	w.sender[[2]int{1, 2}].down = true
	since := w.now
	w.run(100 * time.Millisecond)
	w.hold(meetings, a[0], c[1]) // as when clients have moved
	w.run(650 * time.Millisecond)
	if _, listed := c[1].sources[protocol.SourceID(100+2*meetings)]; !listed {
		t.Error("a meeting that has just come to a relay waits behind the others")
	}
	w.run(2250 * time.Millisecond)
	if gap := c[0].longestGap(protocol.High, since); gap > 750*time.Millisecond {
		t.Errorf("no picture for %v", gap)
	}
}

func TestARelayHoldsOneCountForEachOtherRegion(t *testing.T) {
	w := newWorld(t, []int{6, 6, 6}, "ab", "bc")
	w.watchEverywhere()
	w.run(6 * time.Second)
	far := w.relays["c0"]
	if got := far.Census().Entries; far.count != 18 || got != 6+3 {
		t.Errorf("it counts %d heads from %d entries", far.count, got)
	}
	// Whichever relay reports a region, another takes over when it crashes or its clients leave.
	for i, member := range w.layout.Regions[0].Relays {
		if r := w.relays[member.Name]; i%2 == 0 {
			r.down = true
		} else {
			r.send(feed.Watch{Meeting: meeting})
		}
		if w.run(7 * time.Second); far.count != 17-i {
			t.Errorf("without %s it counts %d heads", member.Name, far.count)
		}
	}
}

func TestEntriesAndMediaGoRoundCutsInARegion(t *testing.T) {
	w := newWorld(t, []int{5, 1}, "ab")
	home, viewer, other := w.inland(0)[0], w.inland(0)[1], w.inland(0)[2]
	// Only other, which serves nobody, is left with a link to the home.
	w.cut = map[[2]string]bool{}
	for _, r := range w.relays {
		w.cut[[2]string{home.Name, r.Name}] = r != other
	}
	w.run(2 * time.Second)
	home.publish(1, 1)
	viewer.watch(protocol.High)
	w.relays["b0"].watch(protocol.High)
	w.run(time.Second)
	w.expectPlaying("b", 2*time.Second, 200*time.Millisecond)
	if len(viewer.frames[protocol.High]) < 60 {
		t.Errorf("%s has had %d frames", viewer.Name, len(viewer.frames[protocol.High]))
	}
	w.cut = nil
	w.expectPlaying("b", 30*time.Second, 300*time.Millisecond)
	if got := other.Census(); got.Entries+got.Packets > 0 {
		t.Errorf("with the cuts healed, %s holds %+v", other.Name, got)
	}
}

// newGlobe has the 400 relays and the trunks of global.yaml.
func newGlobe(b *testing.B) *world {
	trunks := []string{"cb", "ba", "bd", "ad", "ae", "ce", "af", "dh", "fg", "gh", "gi", "fj", "jk", "ik", "kl", "lm", "mn", "no", "oc", "mp", "pc"}
	return newWorld(b, slices.Repeat([]int{25}, 16), trunks...)
}

// BenchmarkGatewayCrash is the work of 400 relays in 2 s, in which a gateway is down for the first, or none is.
func BenchmarkGatewayCrash(b *testing.B) {
	w := newGlobe(b)
	for _, crashes := range []bool{false, true} {
		b.Run(fmt.Sprint(crashes), func(b *testing.B) {
			for b.Loop() {
				gateway := w.gateway("a", "f")
				gateway.down = crashes
				if w.run(time.Second); crashes {
					w.start(gateway.Relay)
				}
				w.run(time.Second)
			}
		})
	}
}

// BenchmarkMeetings has small meetings beside one that plays everywhere. Each has a camera on three
// relays of one region, and every tenth has one of those in the next region.
func BenchmarkMeetings(b *testing.B) {
	for _, meetings := range []int{0, 5000} {
		b.Run(fmt.Sprint(meetings), func(b *testing.B) {
			for b.Loop() {
				measureMeetings(b, newGlobe(b), meetings)
			}
		})
	}
}

func measureMeetings(b *testing.B, w *world, meetings int) {
	random := rand.New(rand.NewPCG(1, 1))
	var hosts [][]*relay
	var gateways, bystanders []*relay
	for region, stated := range w.layout.Regions {
		inland := w.inland(region)
		bystanders, hosts = append(bystanders, inland[0]), append(hosts, inland[1:])
		for _, member := range stated.Relays {
			if r := w.relays[member.Name]; !slices.Contains(inland, r) {
				gateways = append(gateways, r)
			}
		}
	}
	hosts[0][0].publish(1, 1)
	for _, region := range hosts {
		region[1].watch(protocol.High)
	}
	for i := range meetings {
		ends := w.layout.Trunks[random.IntN(len(w.layout.Trunks))].Between
		near, far := hosts[ends[i%2]], hosts[ends[1-i%2]]
		order := random.Perm(len(near))
		relays := []*relay{near[order[0]], near[order[1]], near[order[2]]}
		if i%10 == 0 {
			relays[2] = far[random.IntN(len(far))]
		}
		w.hold(i, relays...)
		w.run(time.Millisecond)
	}
	w.run(6 * time.Second)
	rates := w.controlKbps()
	for kind, relays := range map[string][]*relay{"bystander": bystanders, "gateway": gateways, "server": slices.Concat(hosts...)} {
		var kbps, known, entries float64
		for _, r := range relays {
			census := r.Census()
			kbps, known, entries = kbps+rates[r.Name], known+float64(census.Meetings), entries+float64(census.Entries)
		}
		b.ReportMetric(kbps/float64(len(relays)), kind+"-kbps")
		b.ReportMetric(known/float64(len(relays)), kind+"-meetings")
		b.ReportMetric(entries/float64(len(relays)), kind+"-entries")
	}

	w.sender[[2]int{0, 5}].down = true
	since := w.now
	during := w.controlKbps()
	var gap time.Duration
	for _, region := range hosts {
		gap = max(gap, region[1].longestGap(protocol.High, since))
	}
	b.ReportMetric(float64(gap.Milliseconds()), "takeover-ms")
	var kbps float64
	for _, r := range gateways {
		kbps += during[r.Name]
	}
	b.ReportMetric(kbps/float64(len(gateways)), "takeover-gateway-kbps")
}

func TestAListenerIsKnownOnlyWhereItsMeetingIsServedOrCarried(t *testing.T) {
	w := newWorld(t, []int{3, 3}, "ab")
	host, guest, bystander := w.inland(0)[0], w.inland(1)[0], w.inland(1)[1]
	known := map[*relay]bool{}
	for _, r := range []*relay{host, guest, bystander} {
		r.OnListener = func(_ string, relay cluster.RelayID, listens bool) { known[r] = listens && relay == host.ID }
	}
	host.Listen(w.now, meeting, true)
	host.advance()
	guest.send(feed.Watch{Meeting: meeting, Clients: 1})
	for _, span := range []time.Duration{200 * time.Millisecond, time.Minute} {
		if w.run(span); !known[guest] || len(known) > 1 {
			t.Fatalf("after %v it is known to %d relays, and to the guest's: %t", span, len(known), known[guest])
		}
	}
	host.Listen(w.now, meeting, false)
	host.advance()
	if w.run(200 * time.Millisecond); known[guest] {
		t.Error("it still listens")
	}
}

func TestOnlyALinkThatFollowsAnotherAtOnceTakesItsLoadUnmeasured(t *testing.T) {
	for _, c := range []struct {
		cameras protocol.SourceID
		cut     bool
	}{{1, false}, {6, false}, {1, true}, {6, true}} {
		cameras, wantsTrains := c.cameras, c.cut
		w := newWorld(t, []int{3, 3}, "ab")
		home, viewer := w.inland(0)[0], w.inland(1)[0]
		viewer.watch(protocol.High)
		for id := range cameras {
			home.publish(id+1, 1)
			viewer.send(feed.Want{Meeting: meeting, Source: id + 1, Layers: media.Only(protocol.High)})
		}
		w.run(3 * time.Second)
		if w.sender[[2]int{0, 1}].down = true; c.cut {
			w.shape("ab", 0, 1)
			w.run(2 * time.Second)
			w.shape("ab", 0, 0.01)
		}
		w.probes = map[int]int{}
		if w.run(time.Second); (w.probes[0] > 20) != wantsTrains {
			t.Errorf("%+v: the new link sent %d probes", c, w.probes[0])
		}
	}
}

// The gateway holds the entries for others, and then gets a client of its own.
func TestARelayThatDropsADoubtfulSpeakerGivesTheFloorToTheLastThatItKnows(t *testing.T) {
	w := newChain(t)
	earlier, later, gateway := w.inland(0)[0], w.inland(0)[1], w.gateway("a", "b")
	w.inland(1)[0].send(feed.Watch{Meeting: meeting, Clients: 1})
	for id, home := range []*relay{earlier, later} {
		home.camera(meeting, protocol.SourceID(id+1), 1)
		home.send(feed.TakeFloor{Source: media.KeyOf(meeting, protocol.SourceID(id+1))})
		w.run(time.Second)
	}
	later.down = true
	w.run(time.Second)
	if gateway.send(feed.Watch{Meeting: meeting, Clients: 1}); gateway.activeSpeaker != 1 {
		t.Errorf("its floor is with source %d", gateway.activeSpeaker)
	}
}
