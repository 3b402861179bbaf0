package stream

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/netem"
)

// meshOf is a world whose layout has its trunks.
func meshOf(regions ...int) *world {
	w := newWorld(netem.Shape{Delay: 40 * time.Millisecond}, regions...)
	for a := range regions {
		for b := range a {
			w.layout.Trunks = append(w.layout.Trunks, cluster.Trunk{Between: [2]int{a, b}})
		}
	}
	return w
}

// spoil has a host's disk fail or hang from now on.
func (h *host) spoil(hangs bool) {
	h.node.config.Save = func([]byte, bool) {
		if !hangs {
			h.w.agenda.Add(h.w.now, func() {
				h.node.Saved(h.w.now, errors.New("no space left"))
				h.advance()
			})
		}
	}
}

// onDisk reports whether a host would have a topic's one stream after a restart.
func (h *host) onDisk(topic string) bool {
	return len(New(Config{}, h.disk).Heads(topic)) == 1
}

func TestADiskThatFailsOrHangsCostsNoMoreThanADeadRelay(t *testing.T) {
	for _, regions := range [][]int{{2, 1}, {1, 1, 1}, {1, 2, 2}, {6}} {
		relays := len(meshOf(regions...).hosts)
		for run := range 2 * relays {
			t.Run(fmt.Sprint(regions, run), func(t *testing.T) {
				w := meshOf(regions...)
				for i := range relays - 2 { // all but two
					w.hosts[(run/2+i)%relays].spoil(run%2 == 0)
				}
				for _, h := range w.hosts {
					topic := fmt.Sprint(h.ID)
					end, _ := h.node.Commit(topic, []byte("post"))
					h.advance()
					if took := w.await(func() bool { return h.node.Committed(topic, end) }); took > 20*time.Second {
						t.Fatalf("relay %d commits nothing", h.ID)
					}
					for i := relays - 2; i < relays; i++ {
						if sound := w.hosts[(run/2+i)%relays]; !sound.onDisk(topic) {
							t.Fatalf("relay %d has committed what is on one disk", h.ID)
						}
					}
				}
			})
		}
	}
}

func TestARelayHandsOverBesideDisksThatFail(t *testing.T) {
	for _, regions := range [][]int{{5}, {1, 4}} {
		w := meshOf(regions...)
		w.hosts[1].spoil(false)
		w.hosts[2].spoil(true)
		leaver := w.hosts[0]
		leaver.write("m", 3)
		leaver.Stage, w.layout.Regions[0].Relays[0].Stage = cluster.Leaving, cluster.Leaving
		w.relink(never)
		if w.await(func() bool { return leaver.node.HandedOver(w.now) }) > 20*time.Second || !w.hosts[3].onDisk("m") || !w.hosts[4].onDisk("m") {
			t.Errorf("%v: it has not handed over to the two sound disks", regions)
		}
	}
}

func TestARegionWithNoTransitWithholdsOnlyAThirdRegionsStreams(t *testing.T) {
	w := meshOf(1, 2, 1)
	w.layout.Regions[1].Terminal = true
	west, left, east := w.hosts[0], w.hosts[2], w.hosts[3]
	noTrunk := func(a, b *host) bool { return a == west && b == east }
	w.relink(noTrunk)
	west.write("own", 1)
	left.write("left", 1)
	east.write("third", 1)
	w.run(5 * time.Second)
	left.node, w.layout.Regions[1].Relays = nil, w.layout.Regions[1].Relays[:1]
	west.disk = nil
	west.start()
	w.relink(noTrunk)
	w.run(10 * time.Second)
	for topic, streams := range map[string]int{"own": 1, "left": 1, "third": 0} {
		if got := len(west.read(topic)); got != streams {
			t.Errorf("it has %d streams of %q", got, topic)
		}
	}
}

func TestANewDiskHasCaughtUpOnlyOnceItHasSyncedAll(t *testing.T) {
	for _, regions := range [][]int{{3}, {1, 1}} {
		w := meshOf(regions...)
		w.hosts[1].write("m", 20_000)
		w.run(30 * time.Second)
		want := w.hosts[1].read("m")
		for _, h := range w.hosts {
			h.disk = nil
			h.start()
			w.relink(never)
			busy := w.hosts[int(h.ID)%len(w.hosts)]
			if w.await(func() bool { busy.write("live", 1); return h.node.CaughtUp() }) == time.Minute {
				t.Fatalf("%v: relay %d never catches up", regions, h.ID)
			}
			if restarted := (&host{node: New(Config{}, h.disk)}); !restarted.has("m", want) {
				t.Fatalf("%v: relay %d has caught up, and its disk lacks records", regions, h.ID)
			}
		}
	}
}

func TestAScrubbedStreamStaysTrimmedThroughRestarts(t *testing.T) {
	w := meshOf(3)
	away := w.hosts[2]
	away.write("m", 3)
	id := away.stream("m")
	w.run(5 * time.Second)
	away.node = nil
	for _, h := range w.hosts[:2] {
		h.node.config.Scrub = true
	}
	w.hosts[0].node.Trim(id, w.hosts[0].node.Heads("m")[0].End)
	w.relink(never)
	w.run(5 * time.Second)
	for _, h := range w.hosts {
		h.start()
	}
	w.relink(never)
	w.run(5 * time.Second)
	for _, h := range w.hosts {
		if records := h.read("m")[id]; len(records) > 0 {
			t.Errorf("relay %d has %d erased records again", h.ID, len(records))
		}
	}
}

func TestAFullDiskForgetsWhatIsTrimmedOnceOthersHaveTheRest(t *testing.T) {
	for _, full := range []int{1, 2, 3} {
		w := meshOf(3)
		writer := w.hosts[0]
		erased := writer.write("erased", 1)[0]
		writer.write("kept", 1)
		w.run(5 * time.Second)
		for _, h := range w.hosts[:full] {
			save := h.node.config.Save
			h.node.config.Scrub, h.node.config.Discard = true, func(error) bool {
				h.disk = nil
				return true
			}
			h.node.config.Save = func(frame []byte, snapshot bool) {
				if h.disk == nil {
					save(frame, snapshot)
					return
				}
				w.agenda.Add(w.now, func() {
					h.node.Saved(w.now, errors.New("no space left"))
					h.advance()
				})
			}
		}
		writer.node.Trim(writer.stream("erased"), writer.node.Heads("erased")[0].End)
		w.run(10 * time.Second)
		for _, h := range w.hosts[:full] {
			if has := bytes.Contains(bytes.Join(h.disk, nil), []byte(erased)); has != (full > 1) || !h.onDisk("kept") {
				t.Errorf("of %d full disks, one has the erased record: %t, and the other: %t", full, has, h.onDisk("kept"))
			}
		}
	}
}
