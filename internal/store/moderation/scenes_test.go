package moderation

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/tagged"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

var panel = Request{Message: &protocol.Message{Type: protocol.SetScene, Scene: &protocol.Scene{Layout: protocol.PanelLayout, People: []string{"ana"}}}}

func TestNoSceneBeginsBesideARelayThatMayBeOlder(t *testing.T) {
	t.Parallel()
	const tagKind, kindDate = 1, 5
	for name, heard := range map[string]bool{"it has been heard": true, "it is silent at the upgrade": false} {
		w := newWorld(t, 1, 5)
		w.voters = w.voters[:3] // the log is not founded without one of those
		w.begin()
		w.relays[0].must(mute)
		old := w.relays[4]
		old.crash()
		for _, r := range w.relays[:4] {
			if heard {
				r.store.HandleRulings(old.ID, tagged.Writer{}.Uint(tagKind, kindDate))
			} else {
				r.crash()
				r.log, old.log = disklog.Contents{}, disklog.Contents{}
			}
		}
		for _, r := range w.relays[:4] {
			if !heard {
				r.start()
			}
		}
		w.run(10 * time.Second)
		if err := w.relays[0].ask(panel).Err; !errors.Is(err, ErrInvalid) || !strings.HasSuffix(err.Error(), old.Name) {
			t.Errorf("%s: a scene gets %v", name, err)
		}
		old.start()
		w.run(10 * time.Second)
		w.relays[0].must(panel)
	}
}

func TestASceneIsNotReadWithoutItsPeople(t *testing.T) {
	t.Parallel()
	for _, scene := range []protocol.Scene{
		{Layout: protocol.PanelLayout, People: []string{"ana", "ben"}},
		{Layout: protocol.ScreenLayout, From: "ana"},
	} {
		w := newWorld(t, 1, 5)
		w.voters = w.voters[:3]
		w.begin()
		late, request := w.relays[4], Request{Message: &protocol.Message{Type: protocol.SetScene, Scene: &scene}}
		late.read(request)
		w.unpushed = late
		w.relays[0].must(request)
		late.store.ledger.Learn(w.now, []ledger.Ruling{w.relays[0].store.ledger.Lookup(pinOf("m"))})
		if reading, err := late.store.Read("m", request.Message); !errors.Is(err, errCastLate) {
			t.Errorf("with no names, %+v is read as %+v: %v", scene, reading.Scene, err)
		}
		late.read(request)
		if reading, err := late.store.Read("m", request.Message); err != nil || !reflect.DeepEqual(reading.Scene, &scene) {
			t.Errorf("%+v is read as %+v: %v", scene, reading.Scene, err)
		}
	}
}
