package moderation

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation/decision"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A scene is kept in the pin's register. That has room only for marks, so a note for each participant is committed with it.

// endsScene is the value that tells a ClearScene from an UnpinFloor, which must not put the crew on air.
const endsScene = "scene"

var errCastLate = errors.New("a scene has just been chosen, and the names of its people have yet to come here: ask again")

// sceneValue is that of a SetScene or a ClearScene.
func sceneValue(request *protocol.Message) string {
	if request.Type == protocol.ClearScene {
		return endsScene
	}
	return media.PinOfScene(request.Scene).Encode()
}

// A control character keeps the key from being a participant's.
func castingOf(meeting string, mark media.Mark) ledger.Question {
	return ledger.Question{Meeting: meeting, Participant: "\x00" + hex.EncodeToString(mark[:]), Topic: ledger.Cast}
}

// sceneOf is nil if there is none. The caller holds the lock, as for all that follows.
func (s *Store) sceneOf(now mono.Time, meeting string) *protocol.Scene {
	return s.read(now, pinOf(meeting)).Scene
}

func (s *Store) sceneIn(meeting string, pin media.Pin) *protocol.Scene {
	return pin.Scene(func(mark media.Mark) string { return s.ledger.Lookup(castingOf(meeting, mark)).Value })
}

// castChanged tells of a scene whose notes have come after it.
func (s *Store) castChanged(note ledger.Ruling) {
	if note.At <= s.ledger.Lookup(pinOf(note.Meeting)).At {
		s.tell(func(w Watcher) { w.Ruled(note.Meeting, "") })
	}
}

// draftPin judges a pin, a scene, or the end of either.
func (s *Store) draftPin(now mono.Time, w ledger.Write, r decision.Request) (ledger.Draft, error) {
	d, err := s.ledger.Draft(now, w)
	if len(d.Rulings) == 0 {
		return d, err
	}
	var scene protocol.Scene
	sets, staged := json.Unmarshal(r.Document, &scene) == nil, s.sceneOf(now, w.Meeting) != nil
	older := s.ledger.Older()
	if s.justUpgraded { // one that is paused or cut off would come back with its audience
		older = s.ledger.NotKnownToAct(ledger.Missed)
	}
	switch {
	case staged && !sets && w.Value != endsScene:
		return ledger.Draft{}, fmt.Errorf("%w: a scene is on air, so change or clear that instead", ErrInvalid)
	case !staged && sets && len(older) > 0:
		return ledger.Draft{}, fmt.Errorf("%w: no scene can be chosen until these relays are upgraded or taken out: %s", ErrInvalid, strings.Join(older, ", "))
	}
	notes := s.noteReplacedScene(now, w, d.Version)
	for _, participant := range append(scene.People, scene.From) {
		if q := castingOf(w.Meeting, media.MarkOf(participant)); participant != "" {
			notes = append(notes, ledger.Ruling{Question: q, Value: participant, At: max(d.Version, s.ledger.Lookup(q).At+1)})
		}
	}
	d.Rulings = append(notes, d.Rulings...)
	return d, nil
}

// needsUpgrade reports whether a ruling is a scene or a cut that stands, which a relay of some release would not enforce.
func (s *Store) needsUpgrade(r ledger.Ruling, release ledger.Topic) bool {
	return release < ledger.Missed && r.Topic == ledger.Pinned && s.sceneOf(s.driver.Now(), r.Meeting) != nil || release < ledger.ActsOnCuts && s.cutStands(r)
}

// Feed is Use for an office, which is fed a meeting that this relay need not know yet. Until it does, nobody is on air here.
func (s *Store) Feed(meeting string, change int) {
	s.do(func(now mono.Time) {
		if change < 0 || s.followsPin(meeting) || s.ledger.Knows(now, meeting) {
			return
		}
		s.unfetched.Set(meeting, true)
		s.tellPin(now, meeting)
		s.waits = append(s.waits, wait{mono.Never, meeting, func(now mono.Time, _ bool) {
			s.unfetched.Delete(meeting)
			s.tellPin(now, meeting)
		}})
	})
	s.Use(meeting, change)
}
