package moderation

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
)

// mayStopSources reports whether rulings on a topic can.
func mayStopSources(topic ledger.Topic) bool {
	return topic >= ledger.Removed && topic <= ledger.ScreenMuted
}

// RulingsOnSenders lists those that stop sources or let them go on, in a meeting that the store Knows.
func (s *Store) RulingsOnSenders(meeting string) (rulings []recording.Ruled) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.ledger.Rulings(meeting) {
		if mayStopSources(r.Topic) {
			stops := r.Yes != (r.Topic == ledger.OnStage) && s.stands(s.driver.Now(), r)
			rulings = append(rulings, recording.Ruled{Matter: recording.Matter{Name: r.Participant, Topic: uint8(r.Topic)}, Version: uint64(r.At), Stops: stops})
		}
	}
	return rulings
}

// overruled lists the stops above which a merge has had to raise the ruling that stands.
func (s *Store) overruled(meeting string) (stops []recording.Ruled) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.ledger.Rulings(meeting) {
		if mayStopSources(r.Topic) && r.Yes == (r.Topic == ledger.OnStage) && r.Stamp.Origin != 0 {
			stops = append(stops, recording.Ruled{Matter: recording.Matter{Name: r.Participant, Topic: uint8(r.Topic)}, Version: uint64(r.At - 1), Stops: true})
		}
	}
	return stops
}

// LedgerOf is right for a meeting that the store Knows. It allows an hour for relays' dates to differ.
func (s *Store) LedgerOf(info recording.Info) recording.Ledger {
	var start uint64
	if info.Private || len(s.notes(begun.of(info.Meeting, info.ID))) > 0 { // versions from before the log of decisions have no order
		start = uint64(info.Started.UnixMilli())
	}
	return recording.Ledger{
		Start: start, Lacks: info.Lacks(), Missing: info.Missing, Scenes: func() []recording.Chosen { return s.Scenes(info.Meeting) },
		Retracted: s.RetractedCaptions(info.Meeting), History: func(matters []recording.Matter) []recording.Ruled { return s.History(info.Meeting, matters) },
		Overruled: s.overruled(info.Meeting), Lasts: ledger.StageSpan - time.Hour, SparesHosts: uint8(ledger.OnStage), Hosts: s.hostsIn(info),
	}
}

// MattersOf lists what can stop a source that is listed under a name, whoever has issued its sender's token.
func (s *Store) MattersOf(meeting, name string, host bool, kinds []media.Kind) (matters []recording.Matter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	holders := s.subsOf(func() []ledger.Ruling { return s.ledger.Rulings(meeting) }).holdersOf(name)
	names := holders[0].Names()
	for _, holder := range holders[1:] {
		names = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(holder.Names(), name) })
	}
	topics := []ledger.Topic{ledger.Removed}
	if host {
		matters = []recording.Matter{{Topic: uint8(ledger.OnStage)}}
	} else {
		topics = append(topics, ledger.OnStage)
	}
	for _, mute := range muteTopics {
		if slices.Contains(kinds, mute.media) {
			topics = append(topics, mute.topic)
		}
	}
	for _, topic := range topics {
		for _, name := range names {
			matters = append(matters, recording.Matter{Name: name, Topic: uint8(topic)})
		}
	}
	return matters
}
