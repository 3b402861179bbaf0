package cascade

import (
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/protocol"
)

// A message is one byte of its kind, and then tagged fields. Add kinds and fields at the ends of these lists only.
const (
	kindInterest = mesh.FirstUpperKind + iota
	kindEntry
	kindDemand
	kindWithheld
	kindNeed
	kindQuestion
	kindAnswer
	_
	kindTransfer
	kindBreak
	kindInterpreter // an entry with a language. A relay that would play it to everybody never hears of it.
)

// Whatever is about one source begins with these fields.
const (
	keyMeeting tagged.Tag = iota + 1
	keySource
	afterKey
)

const (
	interestMeeting tagged.Tag = iota + 1
	interestRegions
	interestWrites
	interestSearched
	interestAnswered
	interestFound
)

const (
	entryMeeting tagged.Tag = iota + 1
	entryHome
	entryVersion
	entryTicksLeft
	entryState
	entryKindOf
	entryFlooded
	entryHeralded
	entryClients
	_ // the last release writes these two, and the one before entryUnsure
	_
	entrySource // a listing
	entryVacatedAt
	entryVacatedSource
	_
	_
	_
	entryUnsure
	entryAway
	entryTold
	entryMislaidAt
	entryMislaidSource
	entryVacatedStandsIn
	entrySurplus
	entryRoll
	entryRepeats
)

const (
	listingID tagged.Tag = iota + 1
	listingIncarnation
	listingKind
	listingCodec
	listingParticipant
	listingName
	listingSpeakerAt
	listingAgeMs
	listingEncoder
	listingYields
	listingAbsent
	listingRate        // one tag for each layer
	listingVoice       = listingRate + protocol.LayerCount
	listingTurns       = listingVoice + 1
	listingAhead       = listingTurns + 1
	listingSince       = listingAhead + 1
	listingClaimAgeMs  = listingSince + 1
	listingStale       = listingClaimAgeMs + 1
	listingHost        = listingStale + 1
	listingFullName    = listingHost + 1
	listingStandsIn    = listingFullName + 1
	listingUnconfirmed = listingStandsIn + 1
	listingRank        = listingUnconfirmed + 1
	listingStandsBy    = listingRank + 1
)

const (
	voiceLoudness tagged.Tag = iota + 1
	voiceCamera
	voiceTimed
	voiceTimestamp
	voiceCameraTimestamp // one tag for each layer
	voiceProgramme       = voiceCameraTimestamp + tagged.Tag(protocol.LayerCount)
	voiceMeasured        = voiceProgramme + 1
	voiceScreen          = voiceMeasured + 1
	voiceBegan           = voiceScreen + 1
	voiceLanguage        = voiceBegan + 1
	voiceOpened          = voiceLanguage + 1
	voiceStalled         = voiceOpened + 1
)

const (
	demandLayers = afterKey + iota
	demandSpeaker
	demandHome
	demandRegions
	demandRelays
	demandMeeting // see demand.aside
	demandLeaving
)

const withheldLayers = afterKey

const (
	needIncarnation = afterKey + iota
	needLayer
	needRest
	needAfter
	needMissing
	needBridged
	needOpening
	needScene
)

const (
	transferIncarnation = afterKey + iota
	transferLayer
	transferFirst
	transferLast
	transferRegions
	transferRelays
)

const (
	breakIncarnation = afterKey + iota
	breakLayer
	breakSeq
)

// A letter is a question or an answer.
const (
	letterTo = afterKey + iota
	letterSerial
	letterFrom
	letterIncarnation
	letterStanding // a list, by layer
	letterStarted  // only in an inquiry and its answer, which name no source
)

const (
	standingNewest tagged.Tag = iota + 1
	standingSinceKeyframe
	standingKeyframeAgeMs // zero without a keyframe
)

func writeKey(w tagged.Writer, key media.SourceKey) tagged.Writer {
	return w.Uint(keyMeeting, uint64(key.Meeting)).Uint32(keySource, uint32(key.ID))
}

func readKey(f *tagged.Fields) media.SourceKey {
	return media.SourceKey{Meeting: uint16(f.Uint(keyMeeting)), ID: protocol.SourceID(f.Uint32(keySource))}
}

func (s *source) message(kind byte) tagged.Writer { return writeKey(tagged.Writer{kind}, s.key) }

func readLayers(f *tagged.Fields, tag tagged.Tag) media.LayerSet {
	return media.LayerSet(f.Uint(tag)) & media.AllLayers
}

// readSeq returns a Seq that has a number after it.
func readSeq(f *tagged.Fields, tag tagged.Tag) media.Seq {
	return media.Seq(min(f.Uint(tag), uint64(endSeq-1)))
}
