package moderation

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// A register has only its last ruling. So a decision that replaces a scene, or one on a sender, which may have stood during a
// recording, leaves a note of that. The two are committed together.

// replaced is followed by the version, topic and effect of such a ruling, and a hash of its participant's name.
// Yes says that it is spent: no recording can need it. It then lapses like any ruling, and counts until it does.
const replaced noteKind = ledger.HistoryPrefix

const replacedFormat = "%d %d %t %x"

func stopsSender(r ledger.Ruling) bool { return r.Yes != (r.Topic == ledger.OnStage) }

// draftOnSender goes above the last start or stop of a recording, so that versions show what has stood during one.
func (s *Store) draftOnSender(now mono.Time, w ledger.Write) (ledger.Draft, error) {
	recorded, old := s.ledger.Lookup(ledger.Question{Meeting: w.Meeting, Topic: ledger.Recording}), s.ledger.Lookup(w.Question)
	w.Above = recorded.At
	d, err := s.ledger.Draft(now, w)
	lapsed := func() bool { // a removal outlasts the register of the recording that it stood in
		return recorded.At == 0 && slices.ContainsFunc(s.ledger.Rulings(w.Meeting), func(r ledger.Ruling) bool { return r.Topic == ledger.RecordingDeleted })
	}
	if len(d.Rulings) > 0 && old.At != 0 && (recorded.Yes || recorded.At > old.At || old.Topic == ledger.Removed && lapsed()) {
		key := fmt.Sprintf(replacedFormat, old.At, old.Topic, stopsSender(old), xxh3.HashString(old.Participant))
		d.Rulings = append(s.noteWith(now, w, ledger.Write{Question: replaced.of(w.Meeting, key), Above: recorded.At}), d.Rulings...)
	}
	return d, err
}

// replacedSceneFormat has the versions of a scene and of what replaced it. The note's value is the scene's.
const replacedSceneFormat = "%d until %d"

func isScene(r ledger.Ruling) bool { return r.Yes && media.DecodePin(r.Value).IsScene() }

// noteReplacedScene takes a write to the pin's register, and its version.
func (s *Store) noteReplacedScene(now mono.Time, w ledger.Write, version ledger.Date) []ledger.Ruling {
	recorded, old := s.ledger.Lookup(ledger.Question{Meeting: w.Meeting, Topic: ledger.Recording}), s.ledger.Lookup(w.Question)
	if !isScene(old) || !recorded.Yes && recorded.At < old.At {
		return nil
	}
	return s.noteWith(now, w, ledger.Write{Question: replaced.of(w.Meeting, fmt.Sprintf(replacedSceneFormat, old.At, version)), Value: old.Value})
}

// Scenes is recording.Ledger.Scenes.
func (s *Store) Scenes(meeting string) (scenes []recording.Chosen) {
	s.mu.Lock()
	last := s.ledger.Lookup(pinOf(meeting))
	s.mu.Unlock()
	for text, note := range s.notes(replaced.of(meeting, "")) {
		scene := recording.Chosen{Pin: []byte(note.Value)}
		if _, err := fmt.Sscanf(text, replacedSceneFormat, &scene.Version, &scene.Until); err == nil && !note.Yes {
			scenes = append(scenes, scene)
		}
	}
	if isScene(last) && !slices.ContainsFunc(scenes, func(c recording.Chosen) bool { return c.Version >= uint64(last.At) }) { // or it has just been replaced
		scenes = append(scenes, recording.Chosen{Version: uint64(last.At), Pin: []byte(last.Value)})
	}
	return scenes
}

const (
	// historyMargin is how far apart two clocks can be that are each right within a day.
	historyMargin = ledger.Date(48 * time.Hour / time.Millisecond)
	// maxSpent bounds what one decision carries. The next takes the rest.
	maxSpent = 256
)

// spendHistory adds to a decision on a recording that some notes are spent. Only the leader knows of every recording.
func (s *Store) spendHistory(now mono.Time, w ledger.Write, d ledger.Draft) ledger.Draft {
	if !w.Logged || len(d.Rulings) == 0 {
		return d
	}
	rulings := s.ledger.Rulings(w.Meeting)
	spans := s.recordedSpans(now, w, rulings)
	var spent []ledger.Ruling
	for _, note := range rulings {
		key, is := strings.CutPrefix(note.Participant, string(replaced))
		if !is || note.Yes || len(spent) == maxSpent {
			continue
		}
		var since ledger.Date
		_, _ = fmt.Sscan(key, &since) // only a relay writes it
		if !slices.ContainsFunc(spans, func(r span) bool { return r.from <= note.At+historyMargin && since <= r.to+historyMargin }) {
			spent = append(spent, s.noteWith(now, w, ledger.Write{Question: note.Question, Yes: true})...)
		}
	}
	d.Rulings = append(spent, d.Rulings...)
	return d
}

// span is from a recording's start to a later one's, if any.
type span struct{ from, to ledger.Date }

// recordedSpans leaves out the recordings that are deleted once a write is. So it does those whose expiry has stood for longer
// than any partition, since a relay that keeps one takes that back.
func (s *Store) recordedSpans(now mono.Time, w ledger.Write, rulings []ledger.Ruling) (spans []span) {
	starts := map[string]ledger.Date{}
	for _, r := range rulings {
		if strings.HasPrefix(r.Participant, string(begun)) || strings.HasPrefix(r.Participant, string(made)) {
			started, _ := recording.ParseID(r.Participant[1:])
			starts[r.Participant[1:]] = ledger.DateOf(started)
		}
	}
	dates, longAgo := slices.Sorted(maps.Values(starts)), ledger.DateOf(time.UnixMilli(int64(s.ledger.SteadyDate(now))).Add(-ledger.Retention))
	for id, start := range starts {
		deletion, kept := deletionOf(w.Meeting, id), s.ledger.Lookup(made.of(w.Meeting, id))
		if w.Question == deletion || s.ledger.Lookup(deletion).Yes || kept.Yes && kept.At < longAgo {
			continue
		}
		end := ledger.Date(math.MaxInt64)
		if next, _ := slices.BinarySearch(dates, start+historyMargin); next < len(dates) { // which surely began later
			end = dates[next]
		}
		spans = append(spans, span{start, end})
	}
	return spans
}

// History has the rulings on some matters that stand, or have stood during a recording, oldest first. After Sync none is
// missing, but those that release 0e3df26c has replaced, and those that have lapsed.
func (s *Store) History(meeting string, matters []recording.Matter) (history []recording.Ruled) {
	type hashed struct {
		name  uint64
		topic uint8
	}
	wanted := map[hashed]recording.Matter{}
	for _, matter := range matters {
		wanted[hashed{xxh3.HashString(matter.Name), matter.Topic}] = matter
	}
	s.mu.Lock()
	for _, matter := range wanted { // before the notes, so that one which is replaced meanwhile is among those
		if r := s.ledger.Lookup(ledger.Question{Meeting: meeting, Participant: matter.Name, Topic: ledger.Topic(matter.Topic)}); r.At != 0 {
			history = append(history, recording.Ruled{Matter: matter, Version: uint64(r.At), Stops: stopsSender(r)})
		}
	}
	s.mu.Unlock()
	for text := range s.notes(replaced.of(meeting, "")) {
		var r recording.Ruled
		var key hashed
		_, _ = fmt.Sscanf(text, replacedFormat, &r.Version, &key.topic, &r.Stops, &key.name) // only a relay writes it
		if matter, found := wanted[key]; found {
			r.Matter = matter
			history = append(history, r)
		}
	}
	slices.SortFunc(history, func(a, b recording.Ruled) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Topic, b.Topic), cmp.Compare(a.Name, b.Name))
	})
	return slices.Compact(history)
}
