package event

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// holder is a host who notes how holds end.
type holder struct {
	*client.Client
	mu   sync.Mutex
	ends []protocol.Reason
}

func (w *world) holder(relay, name string) *holder {
	h := new(holder)
	h.Client = must(relaytest.Join(relaytest.Context(w.t), client.Config{
		Relays: []string{w.URL(relay)}, Token: w.Token(name, token.Host), View: &protocol.View{},
		OnNotice: func(m protocol.Message) {
			h.mu.Lock()
			defer h.mu.Unlock()
			if m.Type == protocol.HoldEnded {
				h.ends = append(h.ends, m.Reason)
			}
		},
	}))
	w.t.Cleanup(h.Close)
	return h
}

func (h *holder) told(t *testing.T, want ...protocol.Reason) {
	t.Helper()
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Equal(h.ends, want) {
		t.Errorf("the host is told of holds that ended as %q, not %q", h.ends, want)
	}
}

func (w *world) refusal(err error) client.RefusedError {
	w.t.Helper()
	refused, is := errors.AsType[*client.RefusedError](err)
	if !is {
		w.t.Fatalf("it is not refused: %v", err)
	}
	return *refused
}

func (w *world) isHeld(err error) {
	w.t.Helper()
	if r := w.refusal(err); r.Reason != protocol.NoQuorum || !r.Applied || !r.Held {
		w.t.Fatalf("it is no hold: %v", err)
	}
}

// hearsNothing watches while something is done.
func (w *world) hearsNothing(p *person, during func()) {
	w.t.Helper()
	sounds := p.sounds.Load()
	during()
	if more := p.sounds.Load() - sounds; more > 0 {
		w.t.Errorf("%d sounds of a held speaker were heard", more)
	}
}

// lesserSide has a speaker and a viewer on two relays of west, which is cut off.
func (w *world) lesserSide() (bo, viewer *person) {
	bo, viewer = w.join("west-2", "bo", token.Speaker), w.join("west-3", "viewer", token.Audience)
	w.plays(viewer)
	w.cut(west...)
	time.Sleep(3 * time.Second)
	return bo, viewer
}

func TestAHoldStopsASpeakerWithNoGapUntilItIsDecided(t *testing.T) {
	t.Parallel()
	stops := map[string]func(*testing.T, *holder) error{
		"/muted/microphone": func(t *testing.T, h *holder) error { return h.Mute(t.Context(), "bo", protocol.Microphone) },
		"/role":             func(t *testing.T, h *holder) error { return h.SetRole(t.Context(), "bo", protocol.Audience) },
		"/removed":          func(t *testing.T, h *holder) error { return h.Remove(t.Context(), "bo") },
	}
	decided := map[string]string{"/muted/microphone": `"muted":true`, "/role": `"role":"audience"`, "/removed": `"removed":true`}
	for register, stop := range stops {
		t.Run(register[1:], func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				host := w.holder("west-1", "ann")
				_, viewer := w.lesserSide()
				w.isHeld(stop(t, host))
				w.hearsNothing(viewer, func() {
					time.Sleep(20 * time.Second)
					if people := w.api("west-3", "GET /people", "", http.StatusOK); !strings.Contains(people, `"holds":[{`) {
						t.Errorf("the list is %s", people)
					}
					if got := w.api("east-1", "GET /attendees/bo"+register, "", http.StatusOK); strings.Contains(got, decided[register]) {
						t.Errorf("the hold is a ruling: %s", got)
					}
					w.heal()
					time.Sleep(10 * time.Second)
				})
				w.answers("/attendees/bo"+register, decided[register])
				host.told(t, "")
			})
		})
	}
}

func TestAHoldThatIsLiftedIsNeverDecided(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		other := w.holder("west-3", "cy")
		bo, viewer := w.lesserSide()
		if reply := w.api("west-1", "PUT /attendees/bo/muted/microphone", "", http.StatusServiceUnavailable); !strings.Contains(reply, `"applied":true,"held":true`) || !bo.Muted(protocol.Microphone) {
			t.Fatalf("the mute gets %s", reply)
		}
		if r := w.refusal(other.Unmute(t.Context(), "bo", protocol.Microphone)); !r.Lifted || r.Applied || r.Reason != protocol.NoQuorum {
			t.Errorf("the unmute gets %+v", r)
		}
		w.plays(viewer)
		w.heal()
		time.Sleep(10 * time.Second)
		w.answers("/attendees/bo/muted/microphone", `"muted":false`)
		w.plays(viewer)
		other.told(t, "")
	})
}

func TestLiftingAHoldUndoesNoRuling(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		host := w.holder("west-1", "ann")
		w.ok(host.Mute(t.Context(), "bo", protocol.Microphone))
		bo := w.join("west-2", "bo", token.Speaker)
		w.cut(west...)
		time.Sleep(3 * time.Second)
		w.isHeld(host.Mute(t.Context(), "bo", protocol.Microphone))
		w.refusal(host.Unmute(t.Context(), "bo", protocol.Microphone))
		time.Sleep(10 * time.Second)
		if !bo.Muted(protocol.Microphone) {
			t.Error("the ruling is undone")
		}
	})
}

func TestAHostIsToldWhenAHoldLosesToARulingThatTheyHadNotSeen(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		host := w.holder("west-1", "ann")
		_, viewer := w.lesserSide()
		w.isHeld(host.SetRole(t.Context(), "bo", protocol.Audience))
		w.api("east-1", "PUT /attendees/bo/role/speaker", "", http.StatusAccepted)
		w.heal()
		time.Sleep(10 * time.Second)
		w.answers("/attendees/bo/role", `"role":"speaker"`)
		host.told(t, protocol.Superseded)
		w.plays(viewer)
	})
}

func TestAHoldOutlastsItsHostsRelay(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		host := w.holder("west-1", "ann")
		_, viewer := w.lesserSide()
		w.isHeld(host.Mute(t.Context(), "bo", protocol.Microphone))
		w.hearsNothing(viewer, func() {
			w.Crash("west-1")
			time.Sleep(20 * time.Second)
		})
		w.Restart("west-1")
		w.heal()
		time.Sleep(10 * time.Second)
		w.answers("/attendees/bo/muted/microphone", `"muted":true`)
		host.told(t, "")
	})
}

func TestAHeldRemovalRefusesAJoinUntilItIsLifted(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		host := w.holder("west-1", "ann")
		w.lesserSide()
		w.isHeld(host.Remove(t.Context(), "bo"))
		join := func() error {
			c, err := relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("west-3")}, Token: w.Token("bo", token.Audience), View: &protocol.View{}})
			if err == nil {
				c.Close()
			}
			return err
		}
		if r := w.refusal(join()); r.Reason != protocol.Removed {
			t.Errorf("the join gets %v", r.Reason)
		}
		w.api("west-2", "POST /attendees/bo/readmit", "", http.StatusServiceUnavailable)
		time.Sleep(time.Second)
		w.ok(join())
	})
}
