package signalling

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func (idleMedia) SetPhase(media.Phase, []protocol.Publication) {}
func (idleMedia) Packets() protocol.Packets                    { return protocol.Packets{} }

// play posts a WHEP offer, and returns where the reason of its end will be.
func (w *world) play(subject string) (ended *protocol.Reason, err error) {
	ended = new(protocol.Reason)
	_, err = w.node.Admit(w.now, GuestRequest{
		Meeting: "m", Token: w.token(subject), Offer: must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})).SDP,
		Stage: new(protocol.Tile), Closed: func(why protocol.Reason) { *ended = why },
	})
	return ended, err
}

func TestAStrandedRelayTakesAGuestThatHasFoundNoBetterOne(t *testing.T) {
	for _, relays := range []int{1, 3} {
		w, _ := strandedWith(t, 0)
		w.company.Relays = relays
		w.run(3 * evacuationSpan)
		// It plays elsewhere through the long pauses.
		for call, pause := range []time.Duration{time.Minute, time.Minute, time.Minute, evacuationSpan, time.Second} {
			if _, err := w.play("hall"); !errors.Is(err, refusedStranded) {
				t.Fatalf("of %d relays, call %d gets %v", relays, call, err)
			}
			w.run(pause)
		}
		if _, err := w.play("hall"); err != nil {
			t.Fatalf("of %d relays, the third in a row gets %v", relays, err)
		}
		if _, err := w.play("canteen"); (err == nil) != (w.node.Unfit() == "") {
			t.Errorf("of %d relays, the next guest gets %v, and the relay is unfit for %q", relays, err, w.node.Unfit())
		}
	}
}

func TestAStrandedRelayEndsOnlyThePlayersThatItCannotServe(t *testing.T) {
	floor := func(id protocol.SourceID) protocol.Message { return protocol.Message{Type: protocol.Floor, Source: id} }
	lost := func(id protocol.SourceID) protocol.Message {
		return protocol.Message{Type: protocol.Status, Source: id, Reason: protocol.SourceUnreachable}
	}
	for name, test := range map[string]struct {
		stranded bool
		notices  []protocol.Message
		want     protocol.Reason
	}{
		"its picture is beyond the cut": {true, []protocol.Message{floor(1), lost(1)}, protocol.Stranded},
		"only a voice is":               {true, []protocol.Message{floor(1), lost(2)}, ""},
		"a backup has the stage":        {true, []protocol.Message{floor(1), lost(1), floor(2)}, ""},
		"its sender has moved here":     {true, []protocol.Message{floor(1), lost(1), {Type: protocol.Status, Source: 1}}, ""},
		"the sender's relay is cut off": {false, []protocol.Message{floor(1), lost(1)}, ""},
	} {
		w := readyWorld(t)
		ended := must(w.play("hall"))
		for _, message := range test.notices {
			w.attachment.Notify(notice.New(message))
		}
		w.run(time.Second)
		w.node.SetStranded(w.now, test.stranded)
		if w.run(2 * time.Second); *ended != test.want {
			t.Errorf("when %s, the player ends with %q", name, *ended)
		}
	}
}

// encode is play for WHIP.
func (w *world) encode(answers bool) (ended *protocol.Reason, err error) {
	ended = new(protocol.Reason)
	claims := token.Claims{Meeting: "m", Subject: "studio", Role: token.Speaker, Expires: epoch.Add(time.Duration(w.now) + time.Minute)}
	_, err = w.node.Admit(w.now, GuestRequest{
		Meeting: "m", Token: must(token.Issue(cluster.Key{}, claims)), Offer: must(rtc.NewOffer(identity, rtc.Shape{Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}})).SDP,
		Closed: func(why protocol.Reason) { *ended = why },
	})
	if err == nil && answers {
		w.attachment.Answers()
	}
	return ended, err
}

func TestAStrandedRelayEndsAnEncoderThatNobodyThereSees(t *testing.T) {
	for name, test := range map[string]struct {
		relays        int
		watched, deaf bool
		want          protocol.Reason
	}{
		"is alone":                   {1, false, false, protocol.Stranded},
		"is alone, with a player":    {1, true, false, ""},
		"has company that may watch": {3, false, false, ""},
		"is alone, with ffmpeg":      {1, false, true, ""},
		"only stalls":                {0, false, false, ""},
	} {
		w := readyWorld(t)
		ended := must(w.encode(!test.deaf))
		if test.watched {
			must(w.play("hall"))
		}
		w.run(time.Second)
		w.company.Relays = test.relays
		w.node.SetStranded(w.now, true)
		if w.run(evacuationSpan - time.Second); *ended != "" {
			t.Errorf("a relay that %s does not wait out a short partition", name)
		}
		if w.run(2 * time.Second); *ended != test.want {
			t.Errorf("on a relay that %s, the encoder ends with %q", name, *ended)
		}
		if test.want == "" {
			continue
		}
		for err := error(refusedStranded); err != nil; w.run(3 * time.Second) {
			ended, err = w.encode(true)
		}
		if w.run(2 * evacuationSpan); *ended != "" {
			t.Error("it is ended again, though it has found no better relay")
		}
	}
}
