package quorum

import (
	"testing"
	"time"
)

func (w *world) copies(c *client, data string) (count int) {
	for _, r := range w.relays {
		if r.node == nil {
			continue
		}
		if rep := r.node.replica.get(c.holder.key); rep != nil && string(rep.entry.value.Data) == data {
			count++
		}
	}
	return count
}

func TestAChangeGoesToABareMajorityButInACellOfThree(t *testing.T) {
	for size, want := range map[int]int{3: 3, 4: 3, 5: 3} {
		w := runningWorld(t, size)
		c := w.join(w.relays[0], "first")
		c.write(1, "next").gives("next")
		if w.run(time.Second); w.copies(c, "next") != want {
			t.Errorf("a cell of %d has %d copies", size, w.copies(c, "next"))
		}
	}
}

func TestAMemberThatFailsDelaysOneChangeBriefly(t *testing.T) {
	for name, fail := range map[string]func(*world, *relay){
		"crash": (*world).crash, "full disk": func(_ *world, r *relay) { r.diskFull = true },
	} {
		for failed := 1; failed < MaxCell; failed++ {
			w := runningWorld(t, MaxCell)
			c := w.join(w.relays[0], "first")
			w.run(100 * time.Millisecond)
			fail(w, w.relays[failed])
			for i, limit := range []time.Duration{60 * time.Millisecond, 20 * time.Millisecond} {
				began := w.now
				if c.write(1, "next").gives("next"); w.now-began > limit {
					t.Errorf("%s of relay %d: change %d took %v", name, failed, i, w.now-began)
				}
				w.run(100 * time.Millisecond)
			}
		}
	}
}

func TestSparedMembersKeepTheirLease(t *testing.T) {
	w := runningWorld(t, MaxCell)
	c := w.join(w.relays[0], "view")
	for range Retention/(2*time.Second) + 10 {
		c.write(1, "view").gives("view")
		w.run(2 * time.Second)
	}
	for _, r := range w.relays {
		if rep := r.node.replica.get(c.holder.key); rep == nil || !rep.entry.liveAt(r.node.age(r.clockZero.Add(w.now))+ageOf(Lease/2)) {
			t.Errorf("%s has let the lease run down", r.Name)
		}
	}
}
