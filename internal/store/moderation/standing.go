package moderation

import (
	"slices"
	"time"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// Standing is what a token is good for, given the rulings.
type Standing struct {
	// Barred is protocol.Removed, protocol.MeetingEnded or empty.
	Barred protocol.Reason
	// InvitedTo is the present generation, if the endings that bar the token's sessions have spared the token itself.
	InvitedTo uint64
	// Listing is what the access list says of a sign-in's token.
	Listing access.Verdict
	Role    protocol.Role
	// SentBack says that a host has taken the holder off the stage, and Waits that they are a guest once the meeting is live.
	SentBack, Waits bool
	given           protocol.Role // by a ruling
	// A kind is in neither of these if no ruling on it stands.
	Muted, Unmuted []protocol.Kind
	// LoweredUpTo is the HandDate up to which a host has lowered the holder's hand.
	LoweredUpTo uint64
	Event       *protocol.Event // shared
	Recording   protocol.Recording
	Scene       *protocol.Scene
	// Over, KeepsLinks and OffAir are protocol.Message's. The store never sets the last.
	Over, KeepsLinks, OffAir bool
	staging
	generation, began uint64
	holding           *holding
}

// Generation is the meeting's, as the token was judged.
func (s Standing) Generation() uint64 { return s.generation }

// EntryOf is that of a token's holder.
func EntryOf(claims token.Claims) ledger.Entry {
	return ledger.Entry{Issued: max(1, ledger.DateOf(claims.Issued)), Generation: claims.Generation}
}

// Standing judges a genuine token, of a meeting that the store Knows. An ending bars the tokens of earlier generations, or
// those issued up to then, and sets aside all earlier rulings for those issued later.
func (s *Store) Standing(claims token.Claims) Standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	standing := s.ruledOn(claims)
	standing.staging, standing.Event = s.stagingOf(s.driver.Now(), claims.Meeting), s.eventOf(claims.Meeting)
	standing.Recording, standing.Listing = s.toldRecording(claims.Meeting, claims.Role), s.listingOf(claims)
	standing.Scene = s.sceneOf(s.driver.Now(), claims.Meeting)
	standing.Over, standing.KeepsLinks = s.isOver(claims.Meeting, standing.Event), claims.Role == protocol.Host && s.keepsLinks(claims.Meeting)
	for _, whose := range [...]string{"", claims.Subject} {
		lowered := s.ledger.Lookup(ledger.Question{Meeting: claims.Meeting, Participant: whose, Topic: ledger.HandLowered})
		if !s.ledger.Over(claims.Meeting, lowered.Stamp.Entry) {
			standing.LoweredUpTo = max(standing.LoweredUpTo, uint64(lowered.At))
		}
	}
	standing.generation, standing.began = s.ledger.Generation(claims.Meeting), s.ledger.Began(claims.Meeting)
	if s.ledger.Over(claims.Meeting, EntryOf(claims)) {
		standing.Barred = protocol.MeetingEnded
		if s.invited(claims) {
			standing.InvitedTo = standing.generation
		}
	}
	date, _ := s.ledger.EndingDate(s.driver.Now())
	s.shown.note(time.UnixMilli(int64(date)), claims, ledger.Date(standing.generation))
	return standing.holdingGuest()
}

// ruledOn is Standing for a token that no ending bars. The caller holds the lock.
func (s *Store) ruledOn(claims token.Claims) Standing {
	standing, names := Standing{Role: claims.Role}, claims.Names()
	switch claims.Role {
	case protocol.Captioner:
		standing.Role = protocol.Audience
	case protocol.Interpreter:
		standing.Role = protocol.Speaker
	default:
	}
	now := s.driver.Now()
	find := func(topic ledger.Topic) (newest ledger.Ruling) {
		for _, name := range names {
			ruling := s.ledger.Lookup(ledger.Question{Meeting: claims.Meeting, Participant: name, Topic: topic})
			if ruling.At > newest.At && s.stands(now, ruling) {
				newest = ruling
			}
		}
		return newest
	}
	if find(ledger.Removed).Yes {
		standing.Barred = protocol.Removed
	}
	if onStage := find(ledger.OnStage); onStage.At != 0 {
		standing.stage(roleIn(onStage))
	}
	for _, mute := range muteTopics {
		if muted := find(mute.topic); muted.Yes {
			standing.Muted = append(standing.Muted, mute.kind)
		} else if muted.At != 0 {
			standing.Unmuted = append(standing.Unmuted, mute.kind)
		}
	}
	return standing
}

func (s *Standing) stage(role protocol.Role) {
	if s.Role != protocol.Host {
		s.Role, s.given, s.SentBack, s.Waits = role, role, role == protocol.Audience, false
	}
}

// Continuing gives the generation in which a connection was, if a repeated ending has voided its token and not ended that. Otherwise it is zero.
func (s Standing) Continuing(before Standing) uint64 {
	if s.Barred != protocol.MeetingEnded || before.Barred != "" || before.generation < s.began || before.generation == s.generation {
		return 0
	}
	return before.generation
}

// Keeping is the standing of a connection that had another before. A ruling that has lapsed still holds for it,
// but not a hold, nor a ruling that turns out to be an earlier meeting's.
func (s Standing) Keeping(before Standing) Standing {
	now, holds := s.withoutHolds()
	before, _ = before.withoutHolds()
	return now.keeping(before).Under(holds)
}

func (s Standing) keeping(before Standing) Standing {
	if s.began > before.generation {
		return s.Restating(before.Backstage)
	}
	if s.given == "" && before.given != "" {
		s.stage(before.given)
	}
	var muted []protocol.Kind
	for _, mute := range muteTopics {
		if slices.Contains(s.Muted, mute.kind) || slices.Contains(before.Muted, mute.kind) && !slices.Contains(s.Unmuted, mute.kind) {
			muted = append(muted, mute.kind)
		}
	}
	s.Muted = muted
	return s.Restating(before.Backstage)
}
