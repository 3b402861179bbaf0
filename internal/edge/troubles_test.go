package edge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestADiaryIsToldOfEachTroubleOnce(t *testing.T) {
	w, v := followerAwaitingAKeyframe(t)
	v.client.SetView(w.now, protocol.View{Version: 9, Stage: &protocol.Tile{Source: 1, Layer: protocol.High}})
	w.run(3 * time.Second)
	var story []string
	*inner[func([]inspect.Trouble)](v.client, "subscriber.troubles.tell") = func(troubles []inspect.Trouble) {
		text := ""
		for _, trouble := range troubles {
			text += fmt.Sprint(trouble.Symptom, trouble.For.Round(notice.FrozenAfter))
		}
		story = append(story, text)
	}
	for _, change := range []func(*feed.SourceChanged){
		func(e *feed.SourceChanged) { e.Withheld = media.Only(protocol.High) }, func(e *feed.SourceChanged) { e.Withheld = 0 },
		func(e *feed.SourceChanged) { e.Unreachable = true }, func(e *feed.SourceChanged) { e.Unreachable = false },
	} {
		w.change(1, change)
		w.run(3 * time.Second)
	}
	if want := []string{"{false true trunk_congested} 0s", "", "{true true source_unreachable} 500ms"}; !slices.Equal(story[:3], want) || story[len(story)-1] != "" {
		t.Errorf("got %q", story)
	}
}

func TestASendersMoveIsNoNews(t *testing.T) {
	w, v := followerAwaitingAKeyframe(t)
	v.client.SetView(w.now, protocol.View{Version: 9, Stage: &protocol.Tile{Source: 1, Layer: protocol.High}})
	w.run(3 * time.Second)
	before := len(v.statuses(1))
	w.change(1, func(e *feed.SourceChanged) { e.Unreachable = true })
	w.run(200 * ms)
	w.change(1, func(e *feed.SourceChanged) { e.Unreachable = false })
	w.cameras[0].layers[protocol.High].key = true
	if w.run(time.Second); len(v.statuses(1)) > before {
		t.Errorf("it was told %+v", v.statuses(1)[before:])
	}
}

func TestNorIsItToAViewerWhoMovesWithIt(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(100 * ms)
	w.change(1, func(e *feed.SourceChanged) { e.Unreachable = true })
	v := w.addResumed()
	v.client.SetView(w.now, protocol.View{Stage: &protocol.Tile{Source: 1, Layer: protocol.High}})
	if w.run(200 * ms); len(v.statuses(1)) > 0 {
		t.Errorf("it was told %+v", v.statuses(1))
	}
	w.run(400 * ms)
	v.expect(1, media.NoLayer, protocol.SourceUnreachable)
}

func TestAClientThatMovesIsNotToldAtOnceThatNobodySpeaks(t *testing.T) {
	w := newWorld(t)
	v := w.addResumed()
	told := func() bool {
		return slices.ContainsFunc(v.notices, func(m protocol.Message) bool { return m.Type == protocol.Floor })
	}
	if w.run(300 * ms); told() {
		t.Error("it was told before the directory could have come")
	}
	if w.run(time.Second); !told() {
		t.Error("it goes on believing its last relay")
	}
}

func TestAnOperatorSeesAllOfAHeavyLoss(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{Loss: 0.5})
	v.watch(1)
	w.run(20 * time.Second)
	if loss := v.client.Inspect(w.now).Loss; loss < 0.4 || loss > 0.6 {
		t.Errorf("a link that loses half of its packets is said to lose %.2f", loss)
	}
}

func TestAViewerThatIsSentPicturesAndNotHeardIsFrozen(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(2 * time.Second)
	v.client.Heard(w.now)
	for _, want := range []protocol.Reason{"", inspect.LastMileSilent} {
		w.run(2 * time.Second)
		if stage := v.client.Inspect(w.now).Slots[0]; stage.Reason != want || stage.Frozen != (want != "") {
			t.Errorf("the stage is %+v, and not %q", stage, want)
		}
	}
}
