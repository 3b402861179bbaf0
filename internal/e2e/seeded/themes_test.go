package seeded

import (
	"fmt"
	"slices"
	"time"

	"trunkline/internal/lab/oracle"
)

// The first letter of a name gives its role.
var (
	speakers  = []string{"sam", "sue"}
	attendees = []string{"ada", "ann", "art"}
)

// drawThemes leaves most out of each run, since requests that meet on one thing find more than many that do not.
// Endings come last, since they bring the whole cast back.
func (d *draft) drawThemes() {
	for len(d.requests) == 0 {
		for _, theme := range []struct {
			share float64
			draw  func()
		}{{0.45, d.rulings}, {0.4, d.talk}, {0.2, d.views}, {0.4, d.speech}} {
			if d.chance(theme.share) {
				theme.draw()
			}
		}
	}
	if d.chance(0.3) {
		d.endings()
	}
}

func (d *draft) times(least, most int, do func()) {
	for range least + d.IntN(most-least+1) {
		do()
	}
}

// decide has the API or a relay's own host set a register.
func (d *draft) decide(at time.Duration, relay string, register oracle.Register, value string) step {
	s := step{At: at, Do: "decide", Relay: relay, Register: register, Value: value}
	if d.chance(0.35) {
		s.Who = "host of " + relay
		d.admit(s.Who, relay)
	} else {
		s.IfMatch = d.chance(0.4)
	}
	return d.ask(s)
}

func (d *draft) soonAfter(s step) time.Duration {
	return s.At + d.between(0, one(d, 100*time.Millisecond, time.Second, 4*time.Second))
}

func (d *draft) rulings() {
	d.times(1, 2, func() {
		register := one(d, oracle.Muted("rex"), oracle.Removed("rex"), oracle.Role("rex"), oracle.Event)
		value := func() string {
			switch register {
			case oracle.Event:
				return fmt.Sprint("title ", len(d.Steps))
			case oracle.Role("rex"):
				return one(d, "speaker", "audience")
			default:
				return one(d, oracle.Yes, "")
			}
		}
		d.times(2, 5, func() {
			s := d.decide(0, d.relay(), register, value())
			if d.chance(0.5) {
				d.decide(d.soonAfter(s), d.across(s.Relay), register, value())
			}
			d.times(1, 2, func() { d.ask(step{At: d.soonAfter(s), Do: "read", Register: register}) })
		})
	})
}

func (d *draft) talk() {
	readBack := func(s step) {
		if d.chance(0.4) {
			d.ask(step{At: d.soonAfter(s), Do: "list", Relay: d.across(s.Relay), Value: one(d, "", "", "csv")})
		}
	}
	d.ask(step{At: opening / 2, Do: "post", Value: "poll"})
	d.times(0, 3, func() { readBack(d.ask(step{Do: "post", Value: one(d, "chat", "poll", "caption")})) })
	change := step{At: opening, Relay: d.relay()}
	if d.chance(0.6) {
		change = d.ask(step{Do: one(d, "close", "close", "close", "erase", "erase", "delete")})
		readBack(change)
	}
	for _, who := range attendees[:1+d.IntN(len(attendees))] {
		home := d.across(change.Relay)
		d.admit(who, home)
		d.times(1, 3, func() {
			readBack(d.ask(step{Do: "post", Who: who, Relay: home, Value: one(d, "chat", "question", "anonymous")}))
		})
		d.times(0, 3, func() { readBack(d.ask(step{At: one(d, 0, d.soonAfter(change)), Do: "vote", Who: who, Relay: home})) })
		d.times(0, 1, func() { d.ask(step{Do: "join", Who: who}) })
	}
}

func (d *draft) views() {
	d.ask(step{At: opening / 2, Do: "view"})
	d.times(3, 8, func() { d.ask(step{Do: "view"}) })
}

// speech has a listener beside each speaker, who hears them through any partition.
func (d *draft) speech() {
	d.Bucket = d.chance(0.35)
	cast, homes := speakers[:1+d.IntN(len(speakers))], map[string]string{}
	for _, who := range cast {
		homes[who] = d.relay()
		d.admit(who, homes[who])
		d.admit("listener of "+who, homes[who])
	}
	start := d.decide(one(d, opening, opening, d.storm.At+d.between(opening/2, 2*opening)), one(d, homes[cast[0]], d.relay()), oracle.Recording, oracle.Yes)
	later := func() time.Duration { return d.after(start.At) }
	if d.chance(0.6) {
		stop := d.decide(later(), one(d, start.Relay, d.relay()), oracle.Recording, "")
		d.ask(step{At: d.soonAfter(stop) + d.between(0, 4*time.Second), Do: "play", Relay: d.across(stop.Relay)})
		d.times(0, 1, func() { d.decide(d.soonAfter(stop), d.across(stop.Relay), oracle.Recording, one(d, oracle.Yes, "")) })
	}
	d.times(0, 2, func() {
		who := one(d, cast...)
		register, stops, allows := oracle.Muted(who), oracle.Yes, ""
		switch d.IntN(8) {
		case 0:
			register = oracle.Removed(who)
		case 1:
			register, stops, allows = oracle.Role(who), "audience", "speaker"
		}
		mute := d.decide(one(d, 0, d.soonAfter(start)), d.across(homes[who]), register, stops)
		d.times(0, 1, func() {
			d.decide(mute.At+d.between(time.Second, 10*time.Second), one(d, mute.Relay, d.relay()), register, allows)
		})
	})
	if d.chance(0.2) && !slices.ContainsFunc(d.Steps, func(s step) bool { return s.Register == oracle.Event }) { // which would set it too
		interval := d.decide(0, d.relay(), oracle.Backstage, oracle.Yes)
		d.decide(d.after(interval.At), d.relay(), oracle.Backstage, "")
		d.ask(step{At: d.soonAfter(interval), Do: "read", Register: oracle.Backstage})
	}
	d.times(1, 3, func() { d.ask(step{At: later(), Do: "play"}) })
	d.times(0, 1, func() { d.ask(step{At: later(), Do: "read", Register: oracle.Recording}) })
	if d.chance(0.15) {
		d.ask(step{At: later(), Do: "delete recording"})
	}
	if d.chance(0.1) {
		caption := d.ask(step{At: later(), Do: "post", Value: "caption"})
		d.ask(step{At: d.soonAfter(caption) + time.Second, Do: "delete"})
	}
}

// scenes puts some speakers on air, and others off it. It is drawn last, and so leaves the rest of a plan as it was.
func (d *draft) scenes() {
	if !slices.ContainsFunc(d.cast, func(s step) bool { return s.Who == speakers[0] }) || !d.chance(0.5) {
		return
	}
	at := one(d, opening/2, d.after(opening))
	d.times(1, 4, func() {
		s := d.decide(at, one(d, d.relay(), d.across(d.cast[0].Relay)), oracle.Scene, one(d, "sam", "sue", "sue sam", "rex", ""))
		d.times(0, 1, func() { d.ask(step{At: d.soonAfter(s), Do: "read", Register: oracle.Scene}) })
		at = one(d, d.soonAfter(s), d.after(s.At))
	})
}

// voids is how long an ending takes, at most.
const voids = 6500 * time.Millisecond

// endings has somebody post with a new token after each, where the next one is then asked for.
func (d *draft) endings() {
	at, relay := one(d, d.storm.At+d.between(opening/4, opening), d.between(opening, closing-voids)), d.relay()
	d.times(1, 2, func() {
		d.decide(at, relay, oracle.Ending, "")
		d.ask(step{At: at + d.between(0, 2*voids), Do: "read", Register: oracle.Ending})
		for _, join := range d.cast {
			if d.chance(0.5) {
				d.ask(step{At: at + voids + d.between(0, time.Second), Do: "join", Who: join.Who, Relay: one(d, join.Relay, d.relay())})
			}
		}
		d.ask(step{At: at + d.between(0, 2*voids), Do: "post", Value: "chat"})
		relay = d.across(relay)
		post := d.ask(step{At: at + d.between(voids-2*time.Second, voids), Do: "post", Who: fmt.Sprint("a newcomer ", len(d.Steps)), Relay: relay, Value: "chat"})
		at = one(d, at+d.between(0, voids), post.At+d.between(time.Second, 2*time.Second), post.At+d.between(time.Second, 2*time.Second))
	})
}
