package event

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webhook"
	"trunkline/protocol"
)

// taping is a recorded meeting. Its host, its speaker and a witness are in the east.
type taping struct {
	*world
	host, ada *person
	witness   *client.Client
	id        string
	refuses   atomic.Bool // the webhook's receiver does

	mu      sync.Mutex
	counts  bool // between the start and the stop
	played  [recording.Voice + 1][]uint32
	ready   []webhook.Event
	readyAt time.Time
}

func numberOf(data []byte) uint32 { return binary.BigEndian.Uint32(data[40:]) }

func inTaping(t *testing.T, test func(*testing.T, *taping)) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) { test(t, tape(t, config.Recordings{})) })
}

func inTapingRuledFromTheWest(t *testing.T, test func(*testing.T, *taping)) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) { test(t, tapeRuledFromTheWest(t, config.Recordings{})) })
}

// tape has most voters in the east.
func tape(t *testing.T, kept config.Recordings) *taping { return tapeIn(describe(t), kept) }

// tapeRuledFromTheWest has them in the other region than its people.
func tapeRuledFromTheWest(t *testing.T, kept config.Recordings) *taping {
	return tapeIn(&world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "west", Relays: 3}, relaytest.Region{Name: "east", Relays: 3}), t}, kept)
}

// notDecided wants a relay that is out of touch to refuse a request, and to hold nobody for it.
func (w *taping) notDecided(relay, what string) {
	w.t.Helper()
	if reply := w.api(relay, what, "", http.StatusServiceUnavailable); !strings.Contains(reply, "nothing was done") || strings.Contains(reply, `"applied"`) {
		w.t.Errorf("%s at %s gets %s", what, relay, reply)
	}
}

// held wants it to make a hold in place of a decision.
func (w *taping) held(relay, what string, headers ...string) {
	w.t.Helper()
	if reply := w.api(relay, what, "", http.StatusServiceUnavailable, headers...); !strings.Contains(reply, `"held":true`) {
		w.t.Errorf("%s at %s gets %s", what, relay, reply)
	}
}

func tapeIn(world *world, kept config.Recordings) *taping {
	t := world.t
	w, secret := &taping{world: world}, filepath.Join(t.TempDir(), "secret")
	w.ok(os.WriteFile(secret, []byte(strings.Repeat("A", 32)), 0o600))
	hook := relaytest.Serve(t, http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		var event webhook.Event
		if w.refuses.Load() {
			reply.WriteHeader(http.StatusServiceUnavailable)
		} else if body, _ := io.ReadAll(r.Body); json.Unmarshal(body, &event) == nil && event.Type == webhook.RecordingReady {
			w.locked(func() { w.ready, w.readyAt = append(w.ready, event), time.Now() })
		}
	}))
	w.Amend(func(f *config.File) { f.Webhook, f.Recordings = &config.Webhook{URL: hook, SecretFile: secret}, kept })
	w.startLed()
	w.host, w.ada = w.join("east-1", "hana", token.Host), w.join("east-2", "ada", token.Speaker)
	note := func(track recording.Track, data []byte) {
		w.locked(func() {
			if w.counts {
				w.played[track] = append(w.played[track], numberOf(data))
			}
		})
	}
	w.witness = must(relaytest.Join(relaytest.Context(t), client.Config{
		Relays: []string{w.URL("east-3")}, Token: w.Token("witness", token.Audience), View: &protocol.View{Stage: &protocol.Tile{}},
		OnFrame: func(f client.Frame) { note(recording.Camera, f.Data) }, OnSound: func(s client.Sound) { note(recording.Voice, s.Data) },
	}))
	t.Cleanup(w.witness.Close)
	return w
}

func (w *taping) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *taping) start() {
	w.plays(w.host)
	w.ok(w.host.StartRecording(w.t.Context()))
	w.locked(func() { w.counts = true })
	w.told(2)
}

// told waits until the host has been told of so many copies.
func (w *taping) told(copies int) {
	w.t.Helper()
	relaytest.Await(w.t, fmt.Sprint("the host to hear of ", copies, " copies"), func() bool {
		told, _ := w.host.Recording()
		w.id = told.ID
		return told.Copies != nil && *told.Copies == copies
	})
}

// stop returns how long the webhook took to say that it is ready.
func (w *taping) stop() time.Duration {
	w.t.Helper()
	w.locked(func() { w.counts = false })
	pressed := time.Now()
	w.ok(w.host.StopRecording(w.t.Context()))
	w.awaitReady()
	return time.Since(pressed)
}

func (w *taping) contents(relay string) (contents admin.Contents) {
	w.t.Helper()
	w.ok(json.Unmarshal([]byte(w.api(relay, "GET /recordings/"+w.id, "", http.StatusOK)), &contents))
	return contents
}

func (w *taping) folder(relay string) string {
	return filepath.Join(must(w.Config.Relay(relay)).DataDir, "recordings", w.id)
}

// onDisk names the relays that have any of the recording.
func (w *taping) onDisk() (relays []string) {
	for _, relay := range w.Config.Relays {
		if _, err := os.Stat(w.folder(relay.Name)); err == nil {
			relays = append(relays, relay.Name)
		}
	}
	return relays
}

// fill has every write of a piece fail on a relay.
func (w *taping) fill(relay string) {
	for window := range 60 {
		w.ok(os.MkdirAll(filepath.Join(w.folder(relay), fmt.Sprintf("%06d.piece.new", window), "in the way"), 0o700))
	}
}

func (w *taping) samples(relay string) (samples []recording.Sample) {
	library := w.Relays[relay].Recordings()
	for _, piece := range must(library.Index(w.t.Context(), relaytest.Meeting, w.id)).Pieces {
		data, err := library.Piece(w.t.Context(), relaytest.Meeting, w.id, piece.Name)
		if errors.Is(err, recording.ErrChanged) { // as an erasure may have it
			time.Sleep(time.Second)
			return w.samples(relay)
		}
		for _, s := range must(recording.Parse(must(data, err))) {
			s.At += piece.Start
			samples = append(samples, s)
		}
	}
	return samples
}

// whole reads the recording through a relay. It must have all that the witness played, once, in order and at its time.
func (w *taping) whole(relay string) (samples []recording.Sample) {
	w.t.Helper()
	samples = w.samples(relay)
	for _, track := range []recording.Track{recording.Camera, recording.Voice} {
		var numbers []uint32
		var last recording.Sample
		for _, s := range samples {
			if s.Track != track {
				continue
			}
			if s.Data[1] != 0 {
				w.t.Fatalf("at %v it has a sample that was made backstage", s.At)
			}
			if last.Data != nil {
				if step := time.Duration(int32(numberOf(s.Data)-numberOf(last.Data))) * 40 * time.Millisecond; step <= 0 || s.At-last.At > step+200*time.Millisecond {
					w.t.Fatalf("sample %d is %+v, and then %d is %+v", numberOf(last.Data), last, numberOf(s.Data), s)
				}
			}
			numbers, last = append(numbers, numberOf(s.Data)), s
		}
		lacks := slices.DeleteFunc(slices.Clone(w.played[track]), func(n uint32) bool { return slices.Contains(numbers, n) })
		if len(lacks) > 0 || len(w.played[track]) < 25 {
			w.t.Fatalf("of %d samples that were played, track %d lacks %v", len(w.played[track]), track, lacks)
		}
	}
	return samples
}
