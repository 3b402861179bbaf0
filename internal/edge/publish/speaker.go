package publish

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/sys/mono"
)

const (
	// Speech is sound that is overSound louder than it need be, and at least as loud as faintestSpeech.
	overSound      = 6
	faintestSpeech = 48
	// Somebody speaks after speechNeeded of it, which is longer than a cough, and until a pause of speechPause.
	speechNeeded = 240 * time.Millisecond
	speechPause  = 500 * time.Millisecond
	// longestPacket is the most speech that one packet counts for.
	longestPacket = 60 * time.Millisecond
	// A speaker's loudness is restated when it has moved by loudnessStep, at most every restateEvery.
	loudnessStep = 3
	restateEvery = time.Second

	// newsTime lets two who begin together learn of each other, across most trunks, before either claims the floor.
	newsTime = 120 * time.Millisecond
	// News of a far rival is awaited for its way here and a packet, and a known rival's claim for a round trip and a packet.
	// Neither is awaited for longer than lets a speaker have the floor in half a second.
	usualPacket    = 20 * time.Millisecond
	longestRivalry = 160 * time.Millisecond
	// The floor stays for speakerHold at least. While its holder speaks, it goes only to somebody who
	// has been talkOverBy louder for talkOverFor.
	speakerHold = 1500 * time.Millisecond
	talkOverBy  = 6
	talkOverFor = time.Second
	// failoverTime is how long a sender may take to resume elsewhere.
	failoverTime = 3 * time.Second
)

// speech tells a person who speaks from a cough or a door.
type speech struct {
	timestamp uint32
	heardAt   mono.Time     // the last packet of speech
	heard     time.Duration // of it since the last pause, less half of the time between
	level     float32       // its mean

	stated   uint8
	statedAt mono.Time
	began    mono.Time // when it was first stated

	louderSince, expectedAt, claimedAt mono.Time
}

func (s *speech) hear(now mono.Time, timestamp uint32, level, threshold media.Level) {
	const weight = 1.0 / 16
	lasts := min(time.Duration(timestamp-s.timestamp)*time.Second/rewrite.AudioClockRate, longestPacket)
	s.timestamp = timestamp
	if level > min(threshold-overSound, faintestSpeech) {
		s.heard = max(0, s.heard-lasts/2)
		return
	}
	if now >= s.endsAt() {
		s.heard, s.level, s.louderSince = 0, float32(level), 0
	}
	s.heardAt, s.heard, s.level = now, min(s.heard+lasts, speechNeeded), s.level+weight*(float32(level)-s.level)
}

func (s *speech) endsAt() mono.Time { return s.heardAt.Add(speechPause) }

// loudness is as in feed.Voice. It changes seldom, since each change goes to every relay of the meeting.
func (s *speech) loudness(now mono.Time) uint8 {
	fresh := uint8(media.Silence) - uint8(s.level)
	switch {
	case now >= s.endsAt():
		s.stated = 0
	case s.stated == 0 && s.heard >= speechNeeded,
		s.stated != 0 && max(fresh, s.stated)-min(fresh, s.stated) >= loudnessStep && now.Sub(s.statedAt) >= restateEvery:
		if s.stated == 0 {
			s.began = now
		}
		s.stated, s.statedAt = fresh, now
	}
	return s.stated
}

// claimSpeaker takes the floor for a speaking microphone's camera, if its turn has come. It judges by the
// directory, which is the same on every relay, and so needs nobody else's audio.
func (m *microphone) claimSpeaker(now mono.Time) {
	t := m.track
	meeting, own, s := t.pub.Meeting, &t.source.Voice, &m.speech
	holder := meeting.Find(meeting.ActiveSpeaker)
	if holder != nil && !holder.Listed {
		holder = nil
	}
	if own.Loudness == 0 || own.Camera == 0 || t.pub.Encoder || meeting.Pinned || holder != nil && t.pub.speaksFor(now, holder) {
		s.louderSince = 0
		return
	}
	holders, all := t.contenders(holder)
	if next(all, holders == 0 && now.Sub(s.began) < together).id != t.source.ID {
		return
	}
	if own.Loudness < holders+talkOverBy {
		s.louderSince = 0
		return
	}
	if s.louderSince == 0 {
		s.louderSince = now
	}
	held := holder != nil && now.Sub(meeting.SpeakerSince) < speakerHold
	way := meeting.Farthest / 2
	if len(all) > 1 {
		way = meeting.Farthest
	}
	needed := min(max(newsTime, way+usualPacket), longestRivalry)
	if holders != 0 {
		needed = talkOverFor
	}
	switch left := needed - now.Sub(s.louderSince); {
	case held || now.Sub(s.claimedAt) < speakerHold:
	case left <= 0:
		s.claimedAt = now
		t.pub.TakeFloor(0, own.Camera, 0, 0)
	case left <= longestRivalry && now.Sub(s.expectedAt) >= speakerHold: // its keyframes are made meanwhile
		s.expectedAt = now
		t.pub.ExpectSpeaker(own.Camera)
	}
}

// speaksFor reports whether a picture goes with the client's voice: it is of the same connection, or else
// of the same participant, in reach or failing over, and with no microphone of its own.
func (pub *Publisher) speaksFor(now mono.Time, picture *directory.Entry) bool {
	if slices.ContainsFunc(pub.tracks, func(t *track) bool { return t.source.ID == picture.ID }) {
		return true
	}
	return picture.Participant == pub.Participant && (!picture.Unreachable || now.Sub(picture.ReachedAt) < failoverTime) &&
		!slices.ContainsFunc(pub.Meeting.Listed, func(voice *directory.Entry) bool { return voice.Voice.Camera == picture.ID })
}
