package event

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// snoop asks for some cameras by id whatever it is told, and notes every source of which it gets anything.
type snoop struct {
	*client.Client
	mu                 sync.Mutex
	seen, heard, named map[protocol.SourceID]time.Time // first
}

func (w *world) snoop(relay, name string, role token.Role, people ...*person) *snoop {
	s, view := new(snoop), protocol.View{Stage: &protocol.Tile{}}
	s.forget()
	for _, p := range people {
		view.Tiles = append(view.Tiles, protocol.Tile{Source: p.Source(protocol.Camera)})
	}
	note := func(in *map[protocol.SourceID]time.Time, id protocol.SourceID) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if (*in)[id].IsZero() && id != 0 {
			(*in)[id] = time.Now()
		}
	}
	s.Client = must(relaytest.Join(relaytest.Context(w.t), client.Config{
		Relays: []string{w.URL(relay)}, Token: w.Token(name, role), View: &view,
		OnFrame: func(f client.Frame) { note(&s.seen, f.Source) },
		OnSound: func(sound client.Sound) { note(&s.heard, sound.Source) },
		OnNotice: func(m protocol.Message) {
			for _, source := range m.Sources {
				note(&s.named, source.ID)
			}
			if m.Type == protocol.Floor {
				note(&s.named, m.Source)
			}
		},
	}))
	w.t.Cleanup(s.Close)
	return s
}

func (s *snoop) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen, s.heard, s.named = map[protocol.SourceID]time.Time{}, map[protocol.SourceID]time.Time{}, map[protocol.SourceID]time.Time{}
}

// hasOnly checks that a viewer has seen and heard some people, and has had nothing of any other, since it last forgot.
func (w *world) hasOnly(s *snoop, people ...*person) {
	w.t.Helper()
	var cameras, microphones, listed []protocol.SourceID
	for _, p := range people {
		cameras, microphones = append(cameras, p.Source(protocol.Camera)), append(microphones, p.Source(protocol.Microphone))
	}
	for _, source := range s.Sources() {
		listed = append(listed, source.ID)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	all := slices.Concat(cameras, microphones)
	for what, sets := range map[string][2][]protocol.SourceID{
		"sees": {slices.Collect(maps.Keys(s.seen)), cameras}, "hears": {slices.Collect(maps.Keys(s.heard)), microphones}, "lists": {listed, all},
		"is told of": {slices.Concat(slices.Collect(maps.Keys(s.named)), all), all},
	} {
		if got, want := slices.Compact(slices.Sorted(slices.Values(sets[0]))), slices.Sorted(slices.Values(sets[1])); !slices.Equal(got, want) {
			w.t.Fatalf("the viewer on %s %s %v, want %v", s.Relay().Name, what, got, want)
		}
	}
}

// keepsTo watches for a while.
func (w *world) keepsTo(s *snoop, people ...*person) {
	w.t.Helper()
	s.forget()
	time.Sleep(3 * time.Second)
	w.hasOnly(s, people...)
}

func panelOf(people ...string) protocol.Scene {
	return protocol.Scene{Layout: protocol.PanelLayout, People: people}
}

func TestTheAudienceHasTheSceneAloneAndTheCrewEverybody(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /scene", `{"layout": "panel", "people": ["ada", "bo"]}`, http.StatusNoContent)
		hana := w.join("west-1", "hana", token.Host)
		ada, bo, cy := w.join("east-1", "ada", token.Speaker), w.join("west-2", "bo", token.Speaker), w.join("east-2", "cy", token.Speaker)
		gil, crew := w.snoop("east-2", "gil", token.Audience, ada, bo, cy), w.snoop("east-2", "producer", token.Host, ada, bo, cy)
		time.Sleep(3 * time.Second)
		w.hasOnly(gil, ada, bo)
		w.hasOnly(crew, ada, bo, cy)
		if shots := gil.Shots(); len(shots) != 2 || shots[1].Source != bo.Source(protocol.Camera) || !slices.Equal(shots, crew.Shots()) {
			t.Errorf("the audience has %+v, and the crew %+v", shots, crew.Shots())
		}

		t.Log("a pin would put the crew on air")
		if hana.PinFloor(t.Context(), cy.Source(protocol.Camera)) == nil || hana.UnpinFloor(t.Context()) == nil || ada.ClearScene(t.Context()) == nil {
			t.Error("a pin, an unpin or a speaker has ended the scene")
		}
		w.api("west-3", "DELETE /pin", "", http.StatusBadRequest)

		t.Log("a change")
		gil.forget()
		pressed := time.Now()
		w.ok(hana.SetScene(t.Context(), protocol.Scene{Layout: protocol.SpeakerLayout, People: []string{"nobody", "cy"}}))
		time.Sleep(time.Until(pressed.Add(time.Second)))
		gil.mu.Lock()
		first := gil.seen[cy.Source(protocol.Camera)]
		gil.mu.Unlock()
		if first.IsZero() || gil.Floor() != cy.Source(protocol.Camera) {
			t.Errorf("after a second the floor is %d, and the new picture came at %v", gil.Floor(), first)
		}
		w.ok(ada.TakeFloor(t.Context()))
		w.keepsTo(gil, cy)
		if reply := w.api("west-3", "GET /scene", "", http.StatusOK); !strings.Contains(reply, `{"layout":"speaker","people":["nobody","cy"]}`) {
			t.Errorf("the API has %s", reply)
		}

		t.Log("the relay of the viewer and the speaker crashes")
		w.Crash("east-2")
		time.Sleep(6 * time.Second)
		w.hasOnly(gil, cy)
		w.keepsTo(gil, cy)

		t.Log("a speaker is of the crew, and a guest is not")
		w.ok(hana.SetRole(t.Context(), "gil", protocol.Speaker))
		w.keepsTo(gil, ada, bo, cy)
		w.ok(hana.SetRole(t.Context(), "gil", protocol.Guest))
		time.Sleep(time.Second)
		w.keepsTo(gil, cy)

		w.api("west-3", "DELETE /scene", "", http.StatusAccepted)
		w.keepsTo(gil, ada, bo, cy)
		if _, chosen := gil.Scene(); chosen {
			t.Error("the scene is not cleared")
		}
	})
}

func TestNothingThatWasSentOffAirComesOnAirWithItsSender(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		bo := w.join("west-2", "bo", token.Speaker)
		w.ok(w.host.SetScene(t.Context(), panelOf("ada")))
		w.snoop("east-2", "producer", token.Host, bo)
		var mu sync.Mutex
		first := map[string]uint32{} // the lowest number that each has had
		had := func(who string, source protocol.SourceID, data []byte) {
			mu.Lock()
			defer mu.Unlock()
			if source == bo.Source(protocol.Camera) || source == bo.Source(protocol.Microphone) {
				first[who] = min(cmp.Or(first[who], math.MaxUint32), numberOf(data))
			}
		}
		for _, relay := range []string{"west-2", "east-2", "west-3", "east-3"} { // his home, a relay that has him for the crew, and two that have not
			t.Cleanup(must(relaytest.Join(relaytest.Context(t), client.Config{
				Relays: []string{w.URL(relay)}, Token: w.Token(relay, token.Audience), HTTPS: relay == "east-3",
				View:    &protocol.View{Tiles: []protocol.Tile{{Source: bo.Source(protocol.Camera)}}},
				OnFrame: func(f client.Frame) { had("pictures on "+relay, f.Source, f.Data) }, OnSound: func(s client.Sound) { had("sound on "+relay, s.Source, s.Data) },
			})).Close)
		}
		w.start()
		time.Sleep(3 * time.Second)
		bo.wantKey.Store(true) // and he does not answer for the next at once
		time.Sleep(300 * time.Millisecond)
		pressed := bo.sent.Load()
		bo.deaf.Store(true)
		w.ok(w.host.SetScene(t.Context(), panelOf("ada", "bo")))
		time.Sleep(600 * time.Millisecond)
		bo.deaf.Store(false)
		time.Sleep(3 * time.Second)
		w.stop()
		for _, s := range w.samples("east-1") {
			if s.Track == recording.Face || s.Track == recording.Voice {
				had(fmt.Sprint("recorded track ", s.Track), s.Source, s.Data)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if len(first) != 10 || slices.Min(slices.Collect(maps.Values(first))) < pressed {
			t.Errorf("he was put on air at his frame %d, and the first of each is %v", pressed, first)
		}
	})
}

func TestAStillScreenComesOnAirWithoutItsPast(t *testing.T) {
	t.Parallel()
	const gone, onAir = 1, `{"layout": "screen", "from": "ada"}` // a person counts frames that are marked as gone
	for name, c := range map[string]struct {
		aired, offAir [][]byte
		answers, seen bool
	}{
		"it makes a keyframe":             {nil, [][]byte{{0, gone, 0, 0}, {1, 0, 0, 0}}, true, true},
		"it makes none":                   {nil, [][]byte{{0, gone, 0, 0}, {1, 0, 0, 0}}, false, false},
		"it has shown one slide":          {nil, [][]byte{{0, 0, 0, 0}}, false, true},
		"it has turned one slide off air": {[][]byte{{0, 0, 0, 0}, {1, 0, 0, 0}}, [][]byte{{1, 0, 0, 0}}, false, true},
		"it has turned two":               {[][]byte{{0, 0, 0, 0}}, [][]byte{{1, gone, 0, 0}, {1, 0, 0, 0}}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			inTaping(t, func(t *testing.T, w *taping) {
				w.start()
				w.ada.Close()
				w.witness.Close()
				var asked atomic.Bool
				slides := must(relaytest.Join(relaytest.Context(t), client.Config{
					Relays: []string{w.URL("west-1")}, Token: w.Token("ada", token.Speaker), Tracks: []client.Track{{Kind: protocol.Screen, Layers: 1}},
					OnKeyframeRequest: func(protocol.Kind, protocol.Layer) { asked.Store(true) },
				}))
				defer slides.Close()
				began := time.Now()
				show := func(frames ...[]byte) {
					for _, data := range frames {
						w.ok(slides.WriteFrame(protocol.Screen, protocol.Low, time.Since(began), data))
						time.Sleep(5 * time.Second)
					}
				}
				show(c.aired...)
				w.api("east-1", "PUT /scene", `{"layout": "panel", "people": ["bo"]}`, http.StatusNoContent)
				show(c.offAir...)
				crew := w.join("east-3", "producer", token.Host)
				w.ok(crew.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Source: slides.Source(protocol.Screen)}}))
				relaytest.Await(t, "the crew's picture", func() bool { return crew.frames.Load() > 0 })
				gil := w.join("east-2", "gil", token.Audience)
				asked.Store(false)
				w.api("east-1", "PUT /scene", onAir, http.StatusNoContent)
				if relaytest.Await(t, "a request for a keyframe", asked.Load); c.answers {
					show([]byte{0, 0, 0, 0})
				}
				time.Sleep(10 * time.Second)
				if gil.marked.Load() > 0 || (gil.frames.Load() > 0) != c.seen {
					t.Errorf("the viewer has %d frames, and %d were gone before it came on air", gil.frames.Load(), gil.marked.Load())
				}
				if !c.seen {
					if !gil.stalled.Load() {
						t.Error("the viewer is not told that it lacks the picture")
					}
					if show([]byte{0, 0, 0, 0}); gil.frames.Load() == 0 {
						t.Error("the next keyframe brings no picture")
					}
				}
				w.stop()
				recorded := slices.DeleteFunc(w.samples("east-1"), func(s recording.Sample) bool { return s.Source != slides.Source(protocol.Screen) || len(s.Data) < 2 })
				if len(recorded) == 0 || slices.ContainsFunc(recorded, func(s recording.Sample) bool { return s.Data[1] == gone }) {
					t.Errorf("the recording has %+v", recorded)
				}
			})
		})
	}
}

func TestAPlayerWithAHostsTokenHasOnlyTheScene(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /scene", `{"layout": "panel", "people": ["ada"]}`, http.StatusNoContent)
		w.join("west-2", "bo", token.Speaker)
		packets := w.play("east-2", token.Host)
		if time.Sleep(3 * time.Second); packets.Load() > 0 {
			t.Fatalf("it has had %d packets of the crew", packets.Load())
		}
		w.api("east-1", "PUT /scene", `{"layout": "panel", "people": ["bo"]}`, http.StatusNoContent)
		relaytest.Await(t, "the scene", func() bool { return packets.Load() > 50 })
	})
}

func TestASceneThatIsChosenBackstageHoldsFromTheFirstMomentLive(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.api("east-1", "PUT /backstage", "", http.StatusNoContent)
		hana := w.join("west-1", "hana", token.Host)
		ada, bo := w.join("east-1", "ada", token.Speaker), w.join("west-2", "bo", token.Speaker)
		for _, name := range []string{"ada", "producer"} {
			w.Attend("east-1", protocol.Message{Type: protocol.Join, Token: w.Token(name, token.Speaker), Seated: true})
		}
		gil := w.snoop("west-2", "gil", token.Audience, ada, bo)
		seated := w.Attend("west-3", protocol.Message{Type: protocol.Join, Token: w.Token("ivo", token.Audience), Seated: true})
		w.ok(hana.SetScene(t.Context(), panelOf("ada")))
		time.Sleep(time.Second)
		if scene, told := gil.Scene(); told {
			t.Errorf("the audience waits, and is told %+v", scene)
		}
		w.ok(hana.GoLive(t.Context()))
		time.Sleep(3 * time.Second)
		w.hasOnly(gil, ada)

		w.ok(hana.SetScene(t.Context(), panelOf("producer")))
		var news []string
		seated.Next("the next seat", func(m protocol.Message) bool {
			for _, seat := range m.Seats {
				news = append(news, seat.Participant)
			}
			if len(m.Vacated) > 0 {
				news = append(news, "vacated")
			}
			return len(news) == 3
		})
		if slices.Sort(news[1:]); !slices.Equal(news, []string{"ada", "producer", "vacated"}) {
			t.Errorf("the audience hears of the seats %v", news)
		}
	})
}

func TestTheAPIRefusesABadSceneAndKeepsTheLongest(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		for _, body := range []string{"", "null", `{"layout": "panel"}`, `{"layout": "panel", "persons": ["a"]}`} {
			w.api("east-1", "PUT /scene", body, http.StatusBadRequest)
		}
		var people []string
		for i := range protocol.MaxOnAir {
			people = append(people, strings.Repeat(string(rune('a'+i)), 128))
		}
		scene := `{"layout":"speaker","people":["` + strings.Join(people, `","`) + `"]}`
		w.api("east-1", "PUT /scene", scene, http.StatusNoContent)
		w.api("east-2", "DELETE /scene", "", http.StatusPreconditionFailed, "If-Match", `"1"`)
		if reply := w.api("west-1", "GET /scene", "", http.StatusOK); reply != `{"scene":`+scene+`}` {
			t.Errorf("the API has %s", reply)
		}
		w.api("east-1", "DELETE ", "", http.StatusNoContent)
		if reply := w.api("west-1", "GET /scene", "", http.StatusOK); reply != `{}` {
			t.Errorf("the next meeting has %s", reply)
		}
	})
}
