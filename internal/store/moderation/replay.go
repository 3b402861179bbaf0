package moderation

import (
	"errors"
	"time"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// The types of a Request whose Participant is a recording's id.
const (
	PublishRecording protocol.Type = "publish_recording"
	HideRecording    protocol.Type = "hide_recording"
)

func checkRecordingID(id string) error {
	if _, ok := recording.ParseID(id); !ok {
		return errors.New("that is no recording's id")
	}
	return nil
}

// audienceNote precedes the start of a recording. The caller holds the lock.
func (s *Store) audienceNote(meeting, id string) ledger.Write {
	event := s.eventOf(meeting)
	note := ledger.Write{Question: begun.of(meeting, id), Yes: event != nil && event.Publish}
	if voiding, spared := s.ledger.LastVoiding(meeting); spared {
		note.Value = voiding.String()
	}
	return note
}

// AudienceOf is right for a meeting that the store Knows.
func (s *Store) AudienceOf(info recording.Info) recording.Audience {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.audienceOf(info)
}

func (s *Store) audienceOf(info recording.Info) recording.Audience {
	ruling, start := s.ledger.Lookup(published.of(info.Meeting, info.ID)), s.ledger.Lookup(begun.of(info.Meeting, info.ID))
	switch {
	case ruling.Yes, ruling.At == 0 && (start.Yes || start.At == 0 && !info.Private):
		return recording.Everybody
	case ruling.At == 0 && s.goesOn(info):
		return recording.Attendees
	}
	return recording.Hosts
}

// openAfterStop closes a recording whose meeting nobody ends, such as a rehearsal that is left live.
const openAfterStop = time.Hour

// goesOn reports whether a recording's meeting does. An event that has gone backstage since the stop may have been rehearsing.
func (s *Store) goesOn(info recording.Info) bool {
	now := s.driver.Now()
	last := s.recordingOf(now, info.Meeting)
	if last.ID == info.ID {
		return true
	}
	_, date := s.ledger.Medians(now)
	stopped := info.Started.Add(info.Duration + info.CutOut) // or later, if it has gaps
	if last.Abandoned || date > ledger.DateOf(stopped.Add(openAfterStop)) {
		return false
	}
	wentLive := s.ledger.Lookup(ledger.Question{Meeting: info.Meeting, Topic: ledger.WentLive}).At
	return info.Generation >= s.ledger.Began(info.Meeting) && s.stagingOf(now, info.Meeting).Backstage == 0 && wentLive <= ledger.DateOf(stopped)
}

// MayWatch reports whether a genuine token opens a recording, in a meeting that the store Knows.
// A token that an ending voids still counts for what was recorded before it, and so does a removal that it sets aside.
func (s *Store) MayWatch(claims token.Claims, info recording.Info) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if claims.Role != protocol.Host && s.audienceOf(info) == recording.Hosts {
		return false
	}
	removal, generation, present := s.removalOf(claims), info.Generation, s.ledger.Began(claims.Meeting)
	if s.listingOf(claims) == access.Withdrawn || removal.Yes && (s.stands(s.driver.Now(), removal) || generation < present && uint64(removal.At) > generation) {
		return false
	}
	if voiding, spared := ledger.ParseVoiding(s.ledger.Lookup(begun.of(info.Meeting, info.ID)).Value); spared && s.outlasts(claims, voiding) {
		return true
	}
	// A generation is the date of the ending before it.
	voidUpTo := generation
	if generation == present {
		voidUpTo = max(generation, uint64(s.ledger.Lookup(ledger.Question{Meeting: claims.Meeting, Topic: ledger.Voided}).At))
	}
	voidByDate := generation > ledger.FirstGeneration && uint64(ledger.DateOf(claims.Issued)) <= voidUpTo
	// After a restore, the bucket can have a generation that the ledger has never had.
	return claims.Generation == generation || !voidByDate && (claims.Generation == 0 || claims.Generation >= min(generation, present))
}
