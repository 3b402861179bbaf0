package event

import (
	"encoding/binary"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/memnet"
	"trunkline/protocol"
)

const soundStep = 40 * time.Millisecond

// chain is a recording in the east and the west, of voices on far-1. The region between has only transit.
type chain struct {
	*taping
	began time.Time
	stale atomic.Int64 // sounds that a listener beside the recorders got late
}

// farVoice numbers its sounds by the chain's clock.
type farVoice struct {
	*client.Client
	silent atomic.Bool
	first  uint32
	last   atomic.Uint32
}

func inChain(t *testing.T, test func(*chain)) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		regions := []relaytest.Region{{Name: "east", Relays: 2}, {Name: "west", Relays: 1}, {Name: "mid", Relays: 2}, {Name: "far", Relays: 2}}
		w := &chain{taping: &taping{world: &world{relaytest.Describe(t, config.Limits{}, regions...), t}}, began: time.Now()}
		w.startLed()
		w.lose(func(_, _ string) bool { return false })
		t.Cleanup(must(relaytest.Join(relaytest.Context(t), client.Config{
			Relays: []string{w.URL("east-1")}, Token: w.Token("listener", token.Audience),
			OnSound: func(s client.Sound) {
				if time.Duration(w.number()-numberOf(s.Data))*soundStep > 2*time.Second/3 {
					w.stale.Add(1)
				}
			},
		})).Close)
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		w.id = w.list("east-1").Recordings[0].ID
		time.Sleep(4 * time.Second)
		test(w)
	})
}

func (w *chain) number() uint32 { return uint32(time.Since(w.began) / soundStep) }

// lose has some ways between relays go silent. Each trunk takes 40 ms.
func (w *chain) lose(silent func(from, to string) bool) {
	for _, from := range w.Config.Relays {
		for _, to := range w.Config.Relays {
			var path memnet.Path
			if from.Name[:3] != to.Name[:3] {
				path.Delay = 40 * time.Millisecond
			}
			if silent(from.Name, to.Name) {
				path.Loss = 1
			}
			relaytest.Network(w.t).SetPath(from.Link.Listen.AddrPort, to.Link.Listen.AddrPort, path)
		}
	}
}

// blackOut loses all that leaves the far region, too briefly for any link to end.
func (w *chain) blackOut() {
	w.lose(func(from, to string) bool { return from[:3] == "far" && to[:3] == "mid" })
	time.Sleep(200 * time.Millisecond)
	w.lose(func(_, _ string) bool { return false })
}

// beginDetour leaves the trunks with one relay between, and cuts that off.
func (w *chain) beginDetour() {
	w.cut("mid-1")
	time.Sleep(3 * time.Second)
	w.cut()
	time.Sleep(4 * time.Second)
	w.cut("mid-2")
}

func (w *chain) speak(signed string) *farVoice {
	v := &farVoice{Client: must(relaytest.Join(relaytest.Context(w.t), client.Config{
		Relays: []string{w.URL("far-1")}, Token: signed, Tracks: []client.Track{{Kind: protocol.Microphone}},
	}))}
	w.t.Cleanup(v.Close)
	go func() {
		for number := w.number(); v.Err() == nil; number++ {
			if !v.silent.Load() && v.WriteSound(time.Duration(number)*soundStep, 25, binary.BigEndian.AppendUint32(make([]byte, 40), number)) == nil {
				v.last.Store(number)
			}
			time.Sleep(soundStep)
		}
	}()
	time.Sleep(2 * time.Second)
	v.first = v.last.Load()
	return v
}

func (w *chain) finish() {
	w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
	time.Sleep(12 * time.Second)
}

// has wants a track to have some sounds, once, in order and at their times. It gives the number of its last.
func (w *chain) has(track recording.Track, first, last uint32) uint32 {
	w.t.Helper()
	samples := slices.DeleteFunc(w.samples("east-1"), func(s recording.Sample) bool { return s.Track != track })
	lacks := recording.Windows{{int(first), int(last) + 1}}
	for i, s := range samples {
		number, before := int(numberOf(s.Data)), samples[max(0, i-1)]
		if steps := number - int(numberOf(before.Data)); i > 0 && (steps <= 0 || (s.At-before.At-time.Duration(steps)*soundStep).Abs() > 200*time.Millisecond) {
			w.t.Errorf("sound %d is at %v, and then %d at %v", number-steps, before.At, number, s.At)
		}
		lacks = lacks.Without(recording.Window(number))
	}
	if got := w.list("east-1").Recordings[0]; lacks != nil || last < first+25 || got.State != recording.Ready || got.Unheard != nil || w.stale.Load() > 0 {
		w.t.Fatalf("of sounds %d to %d, track %d lacks %v, and a listener got %d late. It is %+v", first, last, track, lacks, w.stale.Load(), got)
	}
	return numberOf(samples[len(samples)-1].Data)
}

// Whichever relay has a trunk at first, it and its successor both fail.
func TestVoicesAreWholeThroughEachChangeOfWay(t *testing.T) {
	inChain(t, func(w *chain) {
		ada, ines := w.speak(w.Token("ada", token.Speaker)), w.speak(w.InterpretersToken("ines", "es"))
		for _, silent := range []func(from, to string) bool{
			func(from, to string) bool { return from == "mid-1" || to == "mid-1" },
			func(from, to string) bool { return from == "mid-2" || to == "mid-2" },
			func(from, to string) bool { return from == "far-1" && to[:3] == "mid" },
			func(from, to string) bool { return from == "far-2" && to[:3] == "mid" },
		} {
			w.lose(silent)
			time.Sleep(3 * time.Second)
			w.lose(func(_, _ string) bool { return false })
			time.Sleep(4 * time.Second)
		}
		w.Crash("mid-1")
		time.Sleep(3 * time.Second)
		w.Restart("mid-1")
		time.Sleep(3 * time.Second)
		last := w.number()
		time.Sleep(time.Second)
		w.finish()
		w.has(recording.Voice, ada.first, last)
		w.has(recording.Interpretation, ines.first, last)
	})
}

func TestLastWordsAreRecordedThoughNoGapShowsTheirLoss(t *testing.T) {
	inChain(t, func(w *chain) {
		ada := w.speak(w.Token("ada", token.Speaker))
		w.beginDetour()
		time.Sleep(200 * time.Millisecond)
		ada.silent.Store(true)
		time.Sleep(soundStep)
		ada.Close()
		time.Sleep(3 * time.Second)
		w.cut()
		time.Sleep(5 * time.Second)
		w.finish()
		w.has(recording.Voice, ada.first, ada.last.Load())
	})
}

func TestALossJustBeforeAStopIsFilledAndNothingAfterIt(t *testing.T) {
	inChain(t, func(w *chain) {
		ada := w.speak(w.Token("ada", token.Speaker))
		time.Sleep(2 * time.Second)
		w.blackOut()
		last := w.number()
		time.Sleep(400 * time.Millisecond)
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		stopped := w.number()
		time.Sleep(12 * time.Second)
		if end := w.has(recording.Voice, ada.first, last); end > stopped+5 {
			w.t.Errorf("it was stopped at sound %d, and has %d", stopped, end)
		}
	})
}

// Nothing comes live of a detour's first 7 sounds, and the speaker's relay hears of no ruling in them.
func TestADetourBringsBackNothingThatWasMutedOrOffAir(t *testing.T) {
	for what, body := range map[string]string{"PUT /attendees/ada/muted/microphone": "", "PUT /scene": withoutAda} {
		t.Run(what, func(t *testing.T) {
			inChain(t, func(w *chain) {
				ada := w.speak(w.Token("ada", token.Speaker))
				w.beginDetour()
				began, heard := w.number(), make(chan uint32, 1)
				go func() {
					for _, recorder := range []string{"east-1", "east-2", "west-1"} {
						store := w.Relays[recorder].Moderation()
						for w.number() < began+9 && len(store.RulingsOnSenders(relaytest.Meeting))+len(store.Scenes(relaytest.Meeting)) == 0 {
							time.Sleep(time.Millisecond)
						}
					}
					time.Sleep(10 * time.Millisecond) // a relay only estimates a path's delay
					heard <- w.number()
				}()
				w.api("east-1", what, body, http.StatusAccepted)
				time.Sleep(3 * time.Second)
				w.cut()
				time.Sleep(5 * time.Second)
				w.finish()
				w.has(recording.Voice, ada.first, began-7)
				ruled := <-heard
				for _, s := range w.samples("east-1") {
					if s.Track == recording.Voice && ruled-2 < numberOf(s.Data) && numberOf(s.Data) < began+7 { // it could not have come by then
						w.t.Errorf("its recorders knew of the ruling at sound %d, and it has %d", ruled, numberOf(s.Data))
					}
				}
			})
		})
	}
}

func TestALossIsNamedIfItsHomeCrashesBeforeItIsFilled(t *testing.T) {
	inChain(t, func(w *chain) {
		w.speak(w.Token("ada", token.Speaker))
		w.beginDetour()
		at := time.Since(w.list("east-1").Recordings[0].Started).Seconds() + 0.2
		time.Sleep(300 * time.Millisecond)
		w.Crash("far-1")
		w.cut()
		w.Restart("far-1")
		time.Sleep(8 * time.Second)
		w.finish()
		named := w.list("east-1").Recordings[0].Unheard
		if !slices.ContainsFunc(named, func(u recording.Unheard) bool { return u.From <= at && at < u.To && slices.Contains(u.Relays, "far-1") }) {
			w.t.Errorf("it lacks the voice at %.1f s, and names %v", at, named)
		}
	})
}
