package reporter

import (
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// unlink parts each pair of relays, as in "east-1 west-2".
func (w *world) unlink(pairs ...string) {
	w.after(0, func() { w.unlinked = func(a, b string) bool { return slices.Contains(pairs, a+" "+b) } })
}

// meetTwice holds two meetings of one name on a relay, and returns their events.
func (w *world) meetTwice(home string) (story []string) {
	for range 2 {
		w.after(0, func() { w.homes["room"] = home })
		w.after(8*time.Second, func() { delete(w.homes, "room") })
		w.run(12 * time.Second)
		story = append(story, "meeting.started room", "meeting.ended room")
	}
	return story
}

func TestARelayThatReachesBothSidesOfACutReportsForBoth(t *testing.T) {
	for _, cut := range []string{"east-1 east-2", "east-1 west-1", "east-1 east-3", "east-2 west-1"} {
		inWorldOf(t, 3, 1, func(t *testing.T, w *world) {
			w.run(5 * time.Second)
			w.unlink(cut)
			w.run(10 * time.Second)
			var want []string
			for home := range strings.FieldsSeq(cut) {
				want = append(want, w.meetTwice(home)...)
			}
			w.unlink()
			w.expect(t, 0, append(want, w.meetTwice("east-3")...)...)
		})
	}
}

// Each relay of a ring reaches a majority, and none reaches all.
func TestTwoReportersThatDoNotReachEachOtherDoNotFight(t *testing.T) {
	for _, cuts := range [][]string{
		{"east-1 east-2", "east-3 west-1"}, {"east-1 east-3", "east-2 west-1"}, {"east-1 west-1", "east-2 east-3"},
	} {
		inWorldOf(t, 3, 1, func(t *testing.T, w *world) {
			w.run(5 * time.Second)
			w.unlink(cuts...)
			w.run(30 * time.Second)
			var want []string
			for _, relay := range w.layout.Relays() {
				if w.hosts[relay.ID].node.Reports() {
					want = w.meetTwice(relay.Name)
					w.after(0, func() { w.apart = []string{relay.Name} })
					break
				}
			}
			w.run(30 * time.Second)
			next := slices.IndexFunc(w.layout.Relays(), func(relay cluster.Relay) bool { return w.hosts[relay.ID].node.Reports() })
			if next < 0 {
				t.Fatalf("with %q cut, nobody takes over", cuts)
			}
			w.expect(t, 0, append(want, w.meetTwice(w.layout.Relays()[next].Name)...)...)
		})
	}
}
