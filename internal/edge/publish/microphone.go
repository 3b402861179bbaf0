package publish

import (
	"slices"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ratelimit"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/opuslevel"
	"trunkline/protocol"
)

const (

	// A packet is sound when it is overNoise above its room. Whatever the room, all up to alwaysSound
	// is, so that music is not taken for noise, and nothing beyond neverSound is.
	overNoise   = 9
	alwaysSound = 40
	neverSound  = 60
	// noiseCreep is how long the room takes to be thought one decibel louder. It falls at once.
	noiseCreep = 300 * time.Millisecond
	// A spell of sound opens at its first packet, with the leadIn before it for a soft consonant, and
	// lasts through pauses of up to feed.Hangover.
	leadIn = 60 * time.Millisecond
	// mostLeadIn bounds the packets held: Opus frames can be 2.5 ms long, though nobody's are under 10.
	mostLeadIn = 6
	// A microphone may send as often as the shortest Opus frame lasts. More would push other voices out of a meeting's mix.
	shortestSound = 2500 * time.Microsecond
	soundBurst    = time.Second

	// Trunks and access links keep room for a voice in steps of voiceStep, until it has been silent for voiceRest.
	voiceStep    = 32 * units.Kbps
	voiceHeaders = 28 * units.Kbps // 70 bytes, 50 times a second
	restingRate  = units.Kbps
	voiceRest    = time.Second
)

// microphone is the gate at a voice's home. What it holds back reaches no link and no listener.
type microphone struct {
	track   *track
	noise   media.Level
	noiseAt mono.Time
	soundAt mono.Time   // when it last had any
	delayed []heldSound // for the camera, ahead of the gate
	held    []heldSound
	passed  media.Seq // the newest packet that it has let through
	unaired bool      // that packet was off air
	meter   meter
	packets ratelimit.Bucket
	levels  *opuslevel.Meter // nil while its sender states them

	speech speech
	synced mono.Time // when its clock was last tied to the camera's
	stalls stalls
}

type heldSound struct {
	header media.Header
	sound  media.Sound
	stated bool // its level is the sender's word, and of a voice
	at     mono.Time
}

// threshold takes a packet's level into account, and returns the faintest that counts as sound.
func (m *microphone) threshold(now mono.Time, level media.Level) media.Level {
	level = min(level, neverSound+overNoise)
	if level >= m.noise || m.noiseAt == 0 {
		m.noise, m.noiseAt = level, now
		if m.soundAt == 0 { // it may have been switched on in the middle of a word
			m.noise = max(level, neverSound+overNoise)
		}
	} else if now.Sub(m.noiseAt) >= noiseCreep {
		m.noise, m.noiseAt = m.noise-1, now
	}
	return max(m.noise, alwaysSound+overNoise) - overNoise
}

func (m *microphone) open(now mono.Time) bool {
	return m.soundAt != 0 && now.Sub(m.soundAt) <= feed.Hangover
}

func (m *microphone) levelOf(now mono.Time, packet *rtp.Packet, opus []byte) (level media.Level, stated bool) {
	if value := transport.Extension(packet, m.track.pub.Formats.AudioLevel); len(value) > 0 {
		return media.Level(value[0]) & media.Silence, !m.track.source.Voice.Screen
	}
	if codec.IsSilentOpus(opus) {
		return media.Silence, false
	}
	if m.levels == nil {
		m.levels = opuslevel.New(alwaysSound)
	}
	return min(m.levels.Level(now, opus), media.Silence-1), false
}

func (m *microphone) ingestSound(now mono.Time, header media.Header, packet *rtp.Packet, opus []byte) {
	if len(opus) == 0 || len(opus) >= media.MaxPayload {
		return
	}
	if !m.packets.Take(now, shortestSound, soundBurst) {
		m.track.pub.warnOverRate(now)
		return
	}
	level, stated := m.levelOf(now, packet, opus)
	header.First, header.Last = true, true
	m.delaySound(now, heldSound{header, media.Sound{Level: level, Opus: opus}, stated, now})
}

// gateSound hands the cascade a microphone's packet, unless it is silence.
func (m *microphone) gateSound(now mono.Time, packet heldSound) {
	t := m.track
	header, level, opus := packet.header, packet.sound.Level, packet.sound.Opus
	if header.Seq <= m.passed || t.pub.standby.outranked {
		return
	}
	threshold, wasOpen := m.threshold(now, level), m.open(now)
	if level <= threshold || (!packet.stated || t.pub.Studio) && level != media.Silence { // a programme has quiet passages
		m.soundAt = now
	}
	if packet.stated && t.source.Voice.Language == "" {
		m.speech.hear(now, header.Timestamp, level, threshold)
	}
	m.held = slices.DeleteFunc(m.held, func(h heldSound) bool { return now.Sub(h.at) > leadIn || h.header.Seq > header.Seq })
	if !m.open(now) {
		packet.sound.Opus, packet.at = slices.Clone(opus), now
		m.held = append(m.held[max(0, len(m.held)-mostLeadIn+1):], packet)
		return
	}
	m.held = append(m.held, packet)
	m.listOpening()
	for i, h := range m.held {
		// What the home has not had by now is not worth a listener's wait.
		h.header.Key, h.sound.Opens, m.passed = h.header.Seq != m.passed+1, i == 0 && !wasOpen, h.header.Seq
		t.pub.pool.sound = h.sound.Append(t.pub.pool.sound[:0])
		t.pub.pool.pass(now, h.header, t.pub.pool.sound)
	}
	m.held = m.held[:0]
	m.meter.add(now, len(opus), false)
	t.pub.wake(m.tend(now))
	m.claimSpeaker(now)
}

// listOpening tells recorders if the voice begins with the held packets, after a rest or by coming on air.
func (m *microphone) listOpening() {
	t, waited := m.track, m.unaired
	m.unaired = t.offAir()
	if t.source.Rates[protocol.Low] == restingRate { // tend publishes the new rate, and this with it
		t.source.Voice.Opened = m.held[0].header.Timestamp
	} else if waited && !m.unaired {
		t.source.Voice.Opened = m.held[0].header.Timestamp
		t.pub.pool.request(feed.Publish{Source: t.source})
	}
}

// tend publishes what has changed about a voice, and returns when silence would change more.
func (m *microphone) tend(now mono.Time) mono.Time {
	t := m.track
	before, next := t.source, mono.Never
	rate := &t.source.Rates[protocol.Low]
	if rests := m.soundAt.Add(voiceRest); m.soundAt == 0 || now >= rests {
		*rate = restingRate
	} else {
		measured, _ := m.meter.rate(now)
		*rate, next = max(*rate, 2*voiceStep, (measured+voiceHeaders+voiceStep-1)/voiceStep*voiceStep), rests
	}
	t.source.Voice.Loudness, t.source.Voice.Measured = m.speech.loudness(now), m.levels != nil || t.source.Voice.Screen
	if t.source.Voice.Loudness != 0 {
		next = min(next, m.speech.endsAt())
	}
	m.tieClocks(now)
	if t.source != before {
		t.pub.pool.request(feed.Publish{Source: t.source})
	}
	return next
}
