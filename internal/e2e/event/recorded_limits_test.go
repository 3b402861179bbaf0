package event

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// deleteACaption leaves the recording stopped.
func (w *taping) deleteACaption(afterTheStop bool) {
	t := w.t
	w.start()
	host := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("east-1")}, Token: w.Token("hugo", token.Host), OnActivity: func(client.News) {}}))
	t.Cleanup(host.Close)
	wrong := must(host.Post(t.Context(), protocol.Item{Kind: protocol.Caption, Language: "en", Text: "Wrong"}))
	must(host.Post(t.Context(), protocol.Item{Kind: protocol.Caption, Language: "en", Text: "Right"}))
	time.Sleep(15 * time.Second)
	if afterTheStop {
		w.stop()
		time.Sleep(80 * time.Second)
	}
	w.ok(host.SetState(t.Context(), wrong, protocol.ItemDeleted))
	time.Sleep(time.Second)
	if !afterTheStop {
		w.stop()
	}
	for _, wait := range []time.Duration{0, 40 * time.Second} {
		time.Sleep(wait)
		played := slices.DeleteFunc(w.samples("west-1"), func(s recording.Sample) bool { return s.Track != recording.Caption })
		if listed := w.contents("west-1").Captions; len(played) != 1 || len(listed) != 1 || listed[0].Text != "Right" {
			t.Errorf("its pieces have %d captions, and it lists %v", len(played), listed)
		}
	}
	for _, relay := range w.onDisk() {
		for _, file := range must(filepath.Glob(filepath.Join(w.folder(relay), "*"))) {
			if bytes.Contains(must(os.ReadFile(file)), []byte("Wrong")) {
				t.Errorf("%s still has the caption", file)
			}
		}
	}
}

func TestACaptionThatIsDeletedDuringARecordingIsLeftOut(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) { w.deleteACaption(false) })
}

func TestACaptionThatIsDeletedAfterARecordingIsLeftOut(t *testing.T) {
	inTaping(t, func(_ *testing.T, w *taping) { w.deleteACaption(true) })
}

func forgetsACaption(afterTheStop bool) func(*testing.T, *store) {
	return func(t *testing.T, s *store) {
		tape(t, s.kept).deleteACaption(afterTheStop)
		for object := range s3Client(s.address).ListObjectsIter(t.Context(), s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + "/", Recursive: true}) {
			body, _, _, err := minio.Core{Client: s3Client(s.address)}.GetObject(t.Context(), s.bucket, object.Key, minio.GetObjectOptions{})
			if bytes.Contains(must(io.ReadAll(must(body, err))), []byte("Wrong")) {
				t.Errorf("%s still has the caption", object.Key)
			}
			must(object.Key, body.Close())
		}
	}
}

func TestACaptionFromJustBeforeTheStopIsKept(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(5 * time.Second)
		host := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("east-1")}, Token: w.Token("hugo", token.Host), OnActivity: func(client.News) {}}))
		t.Cleanup(host.Close)
		for _, text := range []string{"Thank you", "Goodbye"} {
			time.Sleep(100 * time.Millisecond)
			must(host.Post(t.Context(), protocol.Item{Kind: protocol.Caption, Language: "en", Text: text}))
		}
		w.ok(w.host.StopRecording(t.Context()))
		time.Sleep(300 * time.Millisecond)
		must(host.Post(t.Context(), protocol.Item{Kind: protocol.Caption, Language: "en", Text: "Off the record"}))
		w.awaitReady()
		if listed := w.contents("west-1").Captions; len(listed) != 2 {
			t.Errorf("it lists %v", listed)
		}
	})
}

func TestAGapThatOnlyALostDiskCoveredIsNotTakenForAPowerCut(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(8 * time.Second)
		last := w.onDisk()[0]
		w.cut(last)
		for name := range w.Relays {
			if name != last {
				w.Crash(name)
			}
		}
		time.Sleep(10 * time.Second)
		w.Crash(last)
		w.ok(os.RemoveAll(w.folder(last)))
		w.cut()
		w.StartAll()
		time.Sleep(15 * time.Second)
		w.stop()
		if got := w.contents("west-1"); got.State != "incomplete" {
			t.Errorf("the API has %+v", got.Listing)
		}
	})
}

func TestARecordingIsReadyAfterARestartOfItsOnlyRecorder(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &taping{world: &world{relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}), t}}
		w.join("east-1", "ada", token.Speaker)
		w.Crash("east-2")
		time.Sleep(3 * time.Second)
		w.notDecided("east-1", "PUT /recording")
		w.Restart("east-2")
		time.Sleep(5 * time.Second)
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		w.Crash("east-2")
		time.Sleep(10 * time.Second)
		w.Crash("east-1")
		time.Sleep(5 * time.Second)
		w.StartAll()
		time.Sleep(5 * time.Second)
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		time.Sleep(5 * time.Second)
		if list := w.list("east-2").Recordings; len(list) != 1 || list[0].State != "ready" {
			t.Errorf("it lists %+v", list)
		}
	})
}

func TestARecordingIsReadyWhenItsLastRecorderReturnsLateFromAPowerCut(t *testing.T) {
	inTaping(t, returnsLate)
}

func returnsLate(t *testing.T, w *taping) {
	w.start()
	time.Sleep(5 * time.Second)
	w.locked(func() { w.counts = false })
	time.Sleep(2500 * time.Millisecond)
	late := w.onDisk()[2]
	w.crashAll()
	time.Sleep(10 * time.Second)
	for _, relay := range w.Config.Relays {
		if relay.Name != late {
			w.Restart(relay.Name)
		}
	}
	time.Sleep(10 * time.Second)
	w.api("east-1", "DELETE /recording", "", http.StatusAccepted)
	w.ada.Close()
	time.Sleep(80 * time.Second)
	w.Restart(late)
	time.Sleep(15 * time.Second)
	w.isReady()
	w.locked(func() {
		if len(w.ready) != 1 || w.ready[0].Recording.State != "ready" {
			t.Errorf("the webhook got %s", must(json.Marshal(w.ready)))
		}
	})
}

func TestAGapThatOnlyLostReplacementsCoveredIsNamed(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(8 * time.Second)
		recorders := w.onDisk()
		w.cut(recorders...)
		for _, relay := range recorders {
			w.Crash(relay)
		}
		time.Sleep(15 * time.Second)
		for relay := range w.Relays {
			if !slices.Contains(recorders, relay) {
				w.Crash(relay)
				w.ok(os.RemoveAll(w.folder(relay)))
			}
		}
		w.cut()
		w.StartAll()
		time.Sleep(15 * time.Second)
		w.stop()
		if got := w.contents("west-1"); got.Missing == nil {
			t.Errorf("it has %v s, with nothing missing", got.Seconds)
		}
	})
}

func TestAnExpiredRecordingStaysGoneWhenKeepDaysIsRaised(t *testing.T) { inTaping(t, staysExpired) }

func staysExpired(t *testing.T, w *taping) {
	w.finish(3 * time.Second)
	w.keepFor(time.Second)
	time.Sleep(time.Minute)
	w.keepFor(time.Hour)
	if list := w.list("west-1").Recordings; len(list) > 0 {
		t.Errorf("it lists %+v", list)
	}
	w.api("west-1", "GET /recordings/"+w.id, "", http.StatusNotFound)
}

func TestARecordingIsRemovedOnlyOnceEveryRelayWouldExpireIt(t *testing.T) {
	inTaping(t, outlivesShorterKeeps)
}

func TestACopyThatOnlyOneRelayWouldKeepIsLookedAfter(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		holders := w.finish(3 * time.Second)
		keeper := w.other(holders...)
		expire := func(name string) {
			brief := must(config.Load(w.File()))
			brief.KeepRecordings = time.Second
			w.ok(w.Relays[name].Reload(brief))
		}
		for name := range w.Relays {
			if name != keeper {
				expire(name)
			}
		}
		time.Sleep(time.Minute)
		w.Restart(holders[0])
		expire(holders[0])
		time.Sleep(10 * time.Second)
		for _, name := range holders {
			if state := w.Relays[name].Recordings().Custody(); state.Behind || state.Thin != "" {
				t.Errorf("%s is %+v", name, state)
			}
		}
		for _, holder := range holders {
			relaytest.Await(t, holder+" to hand its copy on", w.Relays[holder].Recordings().HandOn)
		}
		w.wipe(holders...)
		w.keepFor(0)
		time.Sleep(10 * time.Second)
		w.isReady()
	})
}

func outlivesShorterKeeps(_ *testing.T, w *taping) {
	w.finish(3 * time.Second)
	keeper := w.other(append(w.onDisk(), "east-1")...)
	for name, relay := range w.Relays {
		brief := must(config.Load(w.File()))
		brief.KeepRecordings = time.Second
		if name != keeper {
			w.ok(relay.Reload(brief))
		}
	}
	time.Sleep(time.Minute)
	w.keepFor(time.Hour)
	time.Sleep(5 * time.Second)
	w.isReady()
}
