package office

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// freshSpan is how long a stream that is newly wanted waits for a keyframe that comes unasked, as a new speaker's does,
// and how old one may be to count as that. It then takes any in the cache, or asks this often.
const freshSpan = 250 * time.Millisecond

// fedStream is how far an office relay has been sent one layer. Its Seqs only rise, so none crosses twice.
type fedStream struct {
	sent         media.Seq
	shed         bool      // so the last packets may never have left
	waitingSince mono.Time // zero unless it is wanted, and has nothing to start from
	flows        bool
	askedAt      mono.Time
	keyframe     media.Seq // the last that was sent
	keyframeAt   mono.Time
	need         *feed.WantKeyframe // the office relay's, until it is seen to
}

// tendStream starts a stream from the cache, or asks for its keyframe.
func (f *feeder) tendStream(now mono.Time, s *fedSource, layer protocol.Layer) {
	st := &s.streams[layer]
	need := st.need
	st.need = nil
	if s.Kind == media.Microphone || !s.carried(now).Has(layer) {
		st.shed = st.shed || st.flows && !s.allowed.Has(layer)
		st.flows, st.waitingSince = false, 0
		return
	}
	if !st.flows {
		st.waitingSince = cmp.Or(st.waitingSince, now)
		if need != nil {
			st.waitingSince = 1
		}
		if frames := s.frames[layer]; frames != nil {
			f.forward(now, s, frames)
		}
	}
	watched := (s.named() &^ s.Withheld & feed.LiveLayers(s.Rates)).Has(layer)
	if need == nil && !st.flows && watched && now.Sub(max(st.waitingSince, st.askedAt)) >= freshSpan {
		need = &feed.WantKeyframe{Source: s.key, Incarnation: s.Incarnation, Layer: layer, After: st.sent}
	}
	if need != nil && (st.keyframe <= need.After || now.Sub(st.keyframeAt) > f.link.RTT()+freshSpan) {
		st.askedAt = now
		f.fanout.ask(now, f, *need)
	}
}

// forward sends the frames of a cache that the office relay lacks and can decode.
func (f *feeder) forward(now mono.Time, s *fedSource, frames *feed.Frames) {
	if !s.carried(now).Has(frames.Layer) {
		return
	}
	st, recent := &s.streams[frames.Layer], frames.Recent
	unsent := len(recent)
	for unsent > 0 && recent[unsent-1].LastSeq() > st.sent {
		unsent--
	}
	recent = recent[unsent:]
	if len(recent) > 0 && s.Kind != media.Microphone {
		recent = st.decodable(now, recent)
		st.flows = len(recent) > 0
	}
	for _, frame := range recent {
		st.shed, st.waitingSince = false, 0
		f.sendFrame(now, st, frame, wire.Trail{ActiveSpeaker: s.isActiveSpeaker(), Replay: now.Sub(frame.Ready) > freshSpan})
	}
}

// decodable returns the frames from the newest keyframe on, or else all if they go on from what was sent.
func (st *fedStream) decodable(now mono.Time, frames []*media.Frame) []*media.Frame {
	oldest := feed.CacheSpan
	if !st.flows && (st.waitingSince == 0 || now.Sub(st.waitingSince) < freshSpan) {
		oldest = freshSpan
	}
	for i, frame := range slices.Backward(frames) {
		if now.Sub(frame.Ready) > oldest {
			return nil
		}
		if frame.Key() {
			return frames[i:]
		}
	}
	if previous := frames[0].Previous; previous != 0 && previous <= st.sent && !st.shed {
		return frames
	}
	return nil
}

// sendFrame puts the sender's padding back, since the office relay could not tell that from a loss.
func (f *feeder) sendFrame(now mono.Time, st *fedStream, frame *media.Frame, trail wire.Trail) {
	if frame.Key() {
		st.keyframe, st.keyframeAt = frame.FirstSeq(), now
	}
	if frame.Previous == 0 || frame.Previous > st.sent {
		st.sent = max(st.sent, frame.FirstSeq()-1)
	}
	for _, packet := range frame.Packets {
		for st.sent < packet.Seq {
			st.sent++
			header, payload := wire.MediaHeader{Header: packet.Header, Trail: trail}, packet.Payload
			header.Last = packet.Seq == frame.LastSeq()
			if st.sent < packet.Seq {
				header.Seq, header.First, header.Last, header.Key, payload = st.sent, false, false, false, nil
			}
			f.link.SendMedia(now, &header, payload)
		}
	}
}
