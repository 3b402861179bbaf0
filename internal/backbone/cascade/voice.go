package cascade

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// soundWait is how long a missing packet holds a voice up. It covers a trunk's FEC, and not a round trip.
	soundWait = 35 * time.Millisecond
	// soundStale is the age at which a packet is no longer worth playing.
	soundStale = 2*tick + soundWait
	// openingSpan is how late a recorder may ask for the start of a voice. It is less than the cache's, which so shows that start.
	openingSpan = time.Second
)

func (s *source) isMicrophone() bool { return s.entry != nil && s.entry.Kind == media.Microphone }

// assembleSound hands the taps a microphone's packets in order, each as a frame. The next packet or
// the next tick ends the wait for a missing one.
func (fw *forwarder) assembleSound(now mono.Time, s *source) {
	st := &s.streams[protocol.Low]
	for seq := max(st.next, media.Seq(st.cache.First())); seq <= st.newest && st.cache.Len() > 0; seq++ {
		c := st.at(seq)
		if c == nil {
			continue
		}
		waited := now.Sub(c.at)
		if seq != st.next && !c.Key && waited < soundWait {
			return
		}
		st.next = seq + 1
		if waited > soundStale || st.recalls && c.trail.Replay && c.trail.Late > soundStale {
			continue
		}
		frame := &fw.frames.Take(1, 32)[0]
		*frame = media.Frame{Packets: append(fw.pointers.Take(1, 256)[:0], c.Packet), Bytes: len(c.Payload), Ready: now}
		fw.tell(s.entry.meeting, &feed.Frames{Source: s.key, Incarnation: s.incarnation, Recent: []*media.Frame{frame}})
	}
}

// serveOpening replays a voice that has only just begun, whose first packets its home's listeners got before a recorder
// could ask for it. A relay that does not say that it asks for one would play it late, and so gets less.
func (fw *forwarder) serveOpening(now mono.Time, s *source) {
	st := &s.streams[protocol.Low]
	passes, opening := st.need.opening, st.need.opening
	for _, b := range s.branches {
		m := &b.marks[protocol.Low]
		if !m.needsRest || !b.passes().Has(protocol.Low) {
			continue
		}
		m.needsRest = false
		if first := st.firstFrom(0); first == nil || now.Sub(first.at) <= soundStale || m.opening && now.Sub(first.at) <= openingSpan {
			opening = opening || m.opening
			m.from, passes = m.had.after+1, passes || b.peer != s.parent
			fw.replay(now, s, protocol.Low, b, m.from)
		}
	}
	st.need = need{}
	if passes {
		st.askRest(position{after: 1}, false) // before any Seq
		st.need.opening, st.recalls = opening, st.recalls || opening
		fw.passNeeds(now, s, protocol.Low)
		st.need.opening = false
	}
}

// dateSpeech says when a voice of this relay's began to speak. Its last entry may be nil.
func (d *directory) dateSpeech(now mono.Time, voice *feed.Voice, last *entry) {
	if voice.Loudness == 0 {
		return
	}
	voice.Began = d.Mesh.Version(now, 0)
	if last != nil && last.state == live && last.Voice.Began != 0 {
		voice.Began = last.Voice.Began
	}
}

func writeVoice(voice *feed.Voice) []byte {
	w := tagged.Writer(nil).Uint(voiceLoudness, uint64(voice.Loudness)).Uint32(voiceCamera, uint32(voice.Camera)).
		Uint(voiceTimed, uint64(voice.Timed)).Uint32(voiceTimestamp, voice.Timestamp)
	for layer, timestamp := range voice.CameraTimestamps {
		w = w.Uint32(voiceCameraTimestamp+tagged.Tag(layer), timestamp)
	}
	return w.Bool(voiceProgramme, voice.Programme).Bool(voiceMeasured, voice.Measured).Bool(voiceScreen, voice.Screen).Uint(voiceBegan, voice.Began).
		Text(voiceLanguage, voice.Language).Uint32(voiceOpened, voice.Opened).Uint32(voiceStalled, voice.Stalled)
}

func readVoice(message []byte) feed.Voice {
	f, _ := tagged.Parse(message)
	voice := feed.Voice{
		Loudness: uint8(f.Uint(voiceLoudness)), Camera: protocol.SourceID(f.Uint32(voiceCamera)),
		Timed: readLayers(&f, voiceTimed), Timestamp: f.Uint32(voiceTimestamp), Programme: f.Bool(voiceProgramme),
		Measured: f.Bool(voiceMeasured), Screen: f.Bool(voiceScreen), Began: f.Uint(voiceBegan), Language: f.Text(voiceLanguage),
		Opened: f.Uint32(voiceOpened), Stalled: f.Uint32(voiceStalled),
	}
	for layer := range voice.CameraTimestamps {
		voice.CameraTimestamps[layer] = f.Uint32(voiceCameraTimestamp + tagged.Tag(layer))
	}
	return voice
}
