package cascade_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

var searchSeeds = flag.Int("search-seeds", 40, "how many runs TestAMeetingFindsAllItsRegionsWhateverFails makes")

// searched outlasts a search in a calm cluster.
const searched = 5 * time.Second

const entriesExpire = 25 * time.Second

// camera starts or resumes a source that sends no media.
func (r *relay) camera(name string, id protocol.SourceID, incarnation uint32) {
	r.send(feed.Watch{Meeting: name, Clients: 1}, feed.Publish{Source: feed.Source{Meeting: name, ID: id, Incarnation: incarnation}})
}

// until runs for at most 10 s, and returns how long done took to be true.
func (w *world) until(done func() bool) time.Duration {
	began := w.now
	for !done() && w.now.Sub(began) < 10*time.Second {
		w.run(time.Millisecond)
	}
	return w.now.Sub(began)
}

func (r *relay) awaitSource(id protocol.SourceID, incarnation uint32) time.Duration {
	return r.world.until(func() bool { return r.sources[id].Incarnation == incarnation })
}

// separate cuts the relays that apart chooses off from the rest.
func (w *world) separate(apart func(cluster.Relay) bool) {
	w.cut = map[[2]string]bool{}
	for _, from := range w.relays {
		for _, to := range w.relays {
			w.cut[[2]string{from.Name, to.Name}] = apart(from.Relay) != apart(to.Relay)
		}
	}
}

func (w *world) gateway(from, to string) *relay {
	for _, r := range w.relays {
		if !r.down && slices.ContainsFunc(r.Ways(w.now), func(way inspect.Way) bool { return way.From == from && way.To == to }) {
			return r
		}
	}
	return nil
}

// newChain has 90 ms between its ends, and no loss.
func newChain(t testing.TB) *world {
	w := newWorld(t, []int{4, 4, 4, 4}, "ab", "bc", "cd")
	for _, trunk := range []string{"ab", "bc", "cd"} {
		w.shape(trunk, 0, 0)
	}
	w.run(searched)
	return w
}

func TestOnlyAMeetingsOwnRegionsAndThoseBetweenKnowOfIt(t *testing.T) {
	w := newChain(t)
	a, c := w.inland(0), w.inland(2)
	a[0].camera("near", 1, 1)
	a[0].camera("far", 2, 1)
	c[0].camera("far", 3, 1)
	expect := func(when string) {
		for _, r := range w.relays {
			most := []int{2, 0, 1, 0}[r.Region]
			if r.Region == 1 && len(r.Ways(w.now)) > 0 {
				most = 1
			}
			if got := r.Census().Meetings; got > most && !r.down {
				t.Errorf("%s, %s knows of %d meetings", when, r.Name, got)
			}
		}
	}
	w.run(searched)
	expect("after the searches")

	a[1].camera("near", 4, 1)
	w.run(time.Second)
	expect("when a second relay of a region joins")

	w.gateway("d", "c").down = true
	for range 30 {
		w.run(100 * time.Millisecond)
		expect("at a takeover")
	}
}

// joinSecondRegion returns when the newcomer lists the others' source, and when they list its own.
func joinSecondRegion(w *world) (sees, seen time.Duration) {
	first, second := w.inland(0)[0], w.inland(3)[0]
	first.camera(meeting, 1, 1)
	w.run(searched)
	second.camera(meeting, 2, 1)
	w.until(func() bool {
		if first.sources[2].Incarnation == 0 {
			seen += time.Millisecond
		}
		if second.sources[1].Incarnation == 0 {
			sees += time.Millisecond
		}
		return first.sources[2].Incarnation*second.sources[1].Incarnation > 0
	})
	return sees, seen
}

// moveSender returns how long a viewer takes to hear of a sender that has resumed in a region new to the meeting.
func moveSender(w *world) time.Duration {
	viewer, home, next := w.inland(0)[0], w.inland(1)[0], w.inland(3)[0]
	viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
	home.camera(meeting, 1, 1)
	w.run(searched)
	home.down = true
	next.camera(meeting, 1, 2)
	return viewer.awaitSource(1, 2)
}

func TestASecondRegionListsAMeetingInOneRoundTrip(t *testing.T) {
	if sees, seen := joinSecondRegion(newChain(t)); sees > 190*time.Millisecond || seen > 280*time.Millisecond {
		t.Errorf("it listed the first's source after %v, and its own was listed after %v", sees, seen)
	}
}

func TestASenderThatFailsOverToANewRegionWaitsForNoRoundTrip(t *testing.T) {
	w := newChain(t)
	if took := moveSender(w); took > 100*time.Millisecond {
		t.Errorf("it was listed in %v", took)
	}
}

func TestAMeetingThatBeganAcrossACutJoinsUpWhenThatEnds(t *testing.T) {
	for name, away := range map[string]func(w *world, first *relay){
		"cut off":            func(w *world, first *relay) { w.separate(func(r cluster.Relay) bool { return r == first.Relay }) },
		"with its region":    func(w *world, _ *relay) { w.separate(func(r cluster.Relay) bool { return r.Region == 0 }) },
		"with half the rest": func(w *world, _ *relay) { w.separate(func(r cluster.Relay) bool { return r.Region < 2 }) },
		"paused":             func(_ *world, first *relay) { first.down = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := newChain(t)
			first, second := w.inland(0)[0], w.inland(3)[0]
			meetLate(first, second, func() {
				away(w, first)
				w.run(searched)
			})
			w.cut, first.down = nil, false
			first.advance()
			expectMet(t, first, second)
		})
	}
}

// meetLate has a meeting come to second long after it came to first, with trouble from between the two.
func meetLate(first, second *relay, trouble func()) {
	w := first.world
	first.camera(meeting, 1, 1)
	w.run(searched)
	trouble()
	second.camera(meeting, 2, 1)
	w.run(2 * searched)
}

func expectMet(t *testing.T, first, second *relay) {
	t.Helper()
	if took := first.awaitSource(2, 1) + second.awaitSource(1, 1); took > 1500*time.Millisecond {
		t.Errorf("they found each other after %v", took)
	}
}

func TestARelayWithNoLinkToItsGatewayIsFound(t *testing.T) {
	w := newChain(t)
	first, second := w.inland(0)[0], w.inland(3)[0]
	meetLate(first, second, func() {
		w.cut = map[[2]string]bool{{w.gateway("a", "b").Name, first.Name}: true}
		w.run(searched)
	})
	expectMet(t, first, second)
}

func TestALinkThatIsLostForAMomentStartsNoSearch(t *testing.T) {
	w := newChain(t)
	a, stranger := w.inland(0), w.gateway("d", "c")
	a[0].camera(meeting, 1, 1)
	w.run(searched)
	w.cut = map[[2]string]bool{{a[0].Name, a[1].Name}: true, {a[1].Name, a[0].Name}: true}
	w.at(w.now.Add(900*time.Millisecond), func() { w.cut = nil })
	if w.run(2 * time.Second); stranger.Census().Meetings > 0 {
		t.Errorf("%s has been asked", stranger.Name)
	}
}

func TestARegionThatAReloadAddsIsFound(t *testing.T) {
	w := newWorld(t, []int{1, 1, 1}, "ab", "bc")
	w.startWith(w.relays["a0"].Relay, file("a0 b0", "ab"), cluster.Key{1})
	first, second := w.relays["c0"], w.relays["a0"]
	meetLate(first, second, func() {})
	w.must(second.Mesh.Reload(w.now, &w.layout, []cluster.Key{{1}}))
	expectMet(t, first, second)
}

func TestARegionThatReplacesAnotherIsSearched(t *testing.T) {
	w := newWorld(t, []int{1, 1, 1, 1}, "ab", "bc", "bd")
	w.startWith(w.relays["a0"].Relay, file("a0 b0 c0", "ab", "bc"), cluster.Key{1})
	first, second := w.relays["d0"], w.relays["a0"]
	meetLate(first, second, func() {})
	w.must(second.Mesh.Reload(w.now, file("a0 b0", "ab"), []cluster.Key{{1}}))
	w.must(second.Mesh.Reload(w.now, file("a0 b0 d0", "ab", "bd"), []cluster.Key{{1}}))
	expectMet(t, first, second)
}

// The question waits behind large entries for longer than a search takes, and is lost with the gateway that holds it.
func TestASearchLastsUntilItIsAnswered(t *testing.T) {
	w := newChain(t)
	first, second := w.inland(3)[0], w.inland(0)[0]
	w.inland(1)[0].send(feed.Watch{Meeting: "large", Clients: 1})
	second.send(feed.Watch{Meeting: "large", Clients: 1})
	meetLate(first, second, func() {
		for id := range protocol.SourceID(300) {
			second.send(feed.Publish{Source: feed.Source{Meeting: "large", ID: 100 + id, Incarnation: 1, Name: strings.Repeat("n", 12_000)}})
		}
		w.run(100 * time.Millisecond)
		w.at(w.now.Add(searched), func() {
			second.send(feed.Watch{Meeting: "large"})
			w.inland(1)[0].send(feed.Watch{Meeting: "large"})
			w.gateway("a", "b").down = true
		})
	})
	w.run(entriesExpire)
	expectMet(t, first, second)
}

// Region a is split, and each part keeps a trunk of the ring. So b and d both reach most relays, but not each other.
func TestRegionsThatEachReachMostOfTheClusterFindEachOtherLater(t *testing.T) {
	w := newWorld(t, []int{2, 1, 5, 1, 5}, "ab", "ac", "ce", "ea", "ad")
	first, second := w.relays["b0"], w.relays["d0"]
	meetLate(first, second, func() {
		w.cut = map[[2]string]bool{}
		for near, reached := range map[string]string{"a0": "bc", "a1": "de"} {
			for far := range w.relays {
				lost := !strings.Contains(reached, far[:1])
				w.cut[[2]string{near, far}], w.cut[[2]string{far, near}] = lost, lost
			}
		}
		w.run(2 * searched)
	})
	if len(first.sources) > 1 {
		t.Fatal("they have met through the cuts")
	}
	w.cut = nil
	w.run(searched)
	expectMet(t, first, second)
}

func TestTheLesserPartOfARegionAnswersNoSearch(t *testing.T) {
	w := newChain(t)
	first, second, lesser := w.inland(0)[0], w.inland(3)[0], w.gateway("a", "b")
	meetLate(first, second, func() {
		w.separate(func(r cluster.Relay) bool { return r.Region == 0 && r != lesser.Relay })
		w.run(searched)
	})
	w.cut = nil
	expectMet(t, first, second)
}

// The question has waited for a trunk, so it is withdrawn as soon as it is answered.
func TestARelayThatIsAwayForAMomentMissesNoSearch(t *testing.T) {
	w := newWorld(t, []int{4, 1}, "ab")
	first, second := w.inland(0)[0], w.relays["b0"]
	meetLate(first, second, func() { w.separate(func(r cluster.Relay) bool { return r.Region == 1 }) })
	for name := range w.relays {
		w.cut[[2]string{first.Name, name}], w.cut[[2]string{name, first.Name}] = true, true
	}
	w.run(500 * time.Millisecond)
	w.separate(func(r cluster.Relay) bool { return r == first.Relay })
	w.run(550 * time.Millisecond)
	w.cut = nil
	expectMet(t, first, second)
}

func TestARegionThatCannotAnswerKeepsASearchOpenOnlyOnTheWayToIt(t *testing.T) {
	w := newWorld(t, []int{3, 3, 3, 3}, "ab", "bc", "bd")
	for _, r := range w.inland(2) {
		r.down = true
	}
	w.run(time.Second)
	w.inland(0)[0].camera(meeting, 1, 1)
	w.run(2 * searched)
	if open, done := w.gateway("c", "b").Census().Meetings, w.gateway("d", "b").Census().Meetings; open != 1 || done != 0 {
		t.Errorf("the gateway of the crippled region knows of %d meetings, and that of the whole one of %d", open, done)
	}
}

func TestRegionsThatBeginAMeetingTogetherFindEachOther(t *testing.T) {
	w := newChain(t)
	first, second, third := w.inland(0)[0], w.inland(3)[0], w.gateway("c", "b")
	for step := range protocol.SourceID(100) {
		name, after := fmt.Sprint(step), time.Duration(step)*30*time.Millisecond
		first.camera(name, 3*step+1, 1)
		w.at(w.now.Add(after), func() { second.camera(name, 3*step+2, 1) })
		w.at(w.now.Add(after), func() { third.camera(name, 3*step+3, 1) })
	}
	w.run(3300 * time.Millisecond)
	for _, r := range []*relay{first, second, third} {
		if len(r.sources) != 300 {
			t.Errorf("%s lists %d sources of 300", r.Name, len(r.sources))
		}
	}
}

func TestAListenerWithNoClientIsFollowedAfterTheSearch(t *testing.T) {
	w := newChain(t)
	host, guest, listens := w.inland(0)[0], w.inland(3)[0], false
	guest.OnListener = func(_ string, _ cluster.RelayID, now bool) { listens = now }
	host.Listen(w.now, meeting, true)
	w.run(searched)
	guest.send(feed.Watch{Meeting: meeting, Clients: 1})
	if w.run(time.Minute); !listens {
		t.Error("its entry has expired")
	}
}

// Meetings come to random relays among crashes, pauses, cuts and loss, some longer than a search and some shorter than a lease.
func TestAMeetingFindsAllItsRegionsWhateverFails(t *testing.T) {
	for seed := range uint64(*searchSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			trunks := [][]string{{"ab", "bc", "cd"}, {"ab", "bc", "cd", "da"}, {"ab", "ac", "ad"}}[seed%3]
			w := newWorld(t, []int{1 + random.IntN(4), 1 + random.IntN(4), 1 + random.IntN(4), 1 + random.IntN(4)}, trunks...)
			members := w.layout.Relays()
			anyRelay := func() *relay { return w.relays[members[random.IntN(len(members))].Name] }
			const cameras, span = 120, 30 * time.Second
			nameOf := func(id protocol.SourceID) string { return fmt.Sprint(id % 50) }
			homes := map[protocol.SourceID]*relay{}
			for id := range protocol.SourceID(cameras) {
				w.at(w.now+mono.Time(random.Int64N(int64(span))), func() {
					if r := anyRelay(); !r.down {
						homes[id+1] = r
						r.camera(nameOf(id+1), id+1, 1)
					}
				})
			}
			for end := w.now.Add(span); w.now < end; w.run(time.Duration(random.IntN(5000)) * time.Millisecond) {
				strike(w, random, anyRelay())
			}
			w.run(3 * time.Second)
			for id, home := range homes {
				for other, viewer := range homes {
					running := w.relays[home.Name] == home && w.relays[viewer.Name] == viewer
					if _, listed := viewer.sources[id]; running && nameOf(id) == nameOf(other) && !listed {
						t.Errorf("%s does not list source %d, of %s", viewer.Name, id, home.Name)
					}
				}
			}
		})
	}
}

// strike runs one fault to its end.
func strike(w *world, random *rand.Rand, victim *relay) {
	kind, side := random.IntN(7), random.Uint32()
	switch kind {
	case 0, 1:
		victim.down = true
	case 2:
		w.separate(func(r cluster.Relay) bool { return side>>r.Region&1 != 0 })
	case 3:
		w.separate(func(r cluster.Relay) bool { return side>>(r.ID%32)&1 != 0 })
	case 6:
		w.shape("ab", 0, 0.5+random.Float64()/2)
		defer w.shape("ab", 0, 0.01)
	default:
		w.cut = map[[2]string]bool{}
		for _, from := range w.layout.Relays() {
			for _, to := range w.layout.Relays() {
				w.cut[[2]string{from.Name, to.Name}] = random.IntN(kind*kind-10) == 0
			}
		}
	}
	w.run(time.Duration(random.IntN(100<<random.IntN(8))) * time.Millisecond)
	if w.cut = nil; kind == 0 {
		w.start(victim.Relay)
	} else {
		victim.down = false
		victim.advance()
	}
}

// BenchmarkSearch measures, on a chain of four regions, what finding a meeting's regions takes and costs.
func BenchmarkSearch(b *testing.B) {
	report := func(took time.Duration, what string) { b.ReportMetric(float64(took.Milliseconds()), what+"-ms") }
	for b.Loop() {
		sees, seen := joinSecondRegion(newChain(b))
		report(sees, "newcomer-sees")
		report(seen, "newcomer-seen")
		report(moveSender(newChain(b)), "failover")
		report(healAmongMeetings(newChain(b), 1), "region-heals")
		report(healAmongMeetings(newChain(b), 2), "half-heals")
		b.ReportMetric(passingBytes(newChain(b)), "passing-B/meeting")
	}
}

// healAmongMeetings cuts the first regions off, among 5,000 meetings. It returns how long after the partition's end a picture crosses again.
func healAmongMeetings(w *world, regions int) time.Duration {
	viewer := w.inland(3)[0]
	w.inland(0)[0].publish(1, 1)
	viewer.watch(protocol.High)
	var hosts []*relay
	for region := range 4 {
		hosts = append(hosts, w.inland(region)[1])
	}
	for i := range 5000 {
		w.hold(i, hosts[i%4])
		w.run(time.Millisecond)
	}
	w.run(searched)
	w.separate(func(r cluster.Relay) bool { return r.Region < regions })
	w.run(2 * searched)
	w.cut = nil
	had := len(viewer.frames[protocol.High])
	return w.until(func() bool {
		if w.now%mono.Time(100*time.Millisecond) == 0 {
			viewer.send(feed.WantKeyframe{Source: media.KeyOf(meeting, 1), Incarnation: 1, Layer: protocol.High})
		}
		return len(viewer.frames[protocol.High]) > had
	})
}

// passingBytes is the control that a gateway between other regions sends and gets for a meeting that begins and ends.
func passingBytes(w *world) float64 {
	const meetings, phase = 1000, 30 * time.Second
	gateway, host := w.gateway("c", "b"), w.inland(0)[0]
	var spent [2]int
	for busy := range spent {
		gateway.control = 0
		for _, clients := range []int{1, 0} {
			for i := range meetings {
				if busy > 0 {
					host.send(feed.Watch{Meeting: fmt.Sprintf("%08x-0000-4000-8000-000000000000", i), Clients: clients})
				}
				w.run(phase / meetings)
			}
		}
		w.run(phase)
		spent[busy] = gateway.control
	}
	return float64(spent[1]-spent[0]) / meetings
}
