package shard

import (
	"cmp"
	"time"

	"trunkline/internal/edge"
	"trunkline/internal/webrtc/rtc"
)

// SessionOf restates what was negotiated in the edge's terms.
func SessionOf(a Attachment) edge.Session {
	session := edge.Session{
		Meeting: a.Meeting, Participant: a.Participant, Name: a.Name, Notify: a.Notify, Troubled: a.Troubled, KeyframeMessages: a.KeyframeMessages,
		Resumed: a.Resumed, Marks: a.Marks, Gone: a.Gone, Overlap: a.Overlap, Encoder: a.Guest, CNAME: a.Peer.Local.Ufrag,
	}
	for _, section := range a.Peer.Slots {
		if section.Audio {
			session.Voices = append(session.Voices, section.SSRC)
			if len(session.Voices) == 1 {
				addFormats(&session.Sound, section)
			}
			continue
		}
		if len(session.Slots) == 0 {
			addFormats(&session.Down, section)
		}
		session.Slots = append(session.Slots, edge.SlotTrack{SSRC: section.SSRC, RTX: section.RTXSSRC})
	}
	for _, section := range a.Peer.Uplinks {
		addFormats(&session.Up, section)
		track := edge.SendTrack{MID: section.MID, ParameterSets: section.ParameterSets}
		for _, rid := range section.RIDs {
			track.Layers = append(track.Layers, edge.SendLayer{RID: rid, FIR: section.OnlyFIR})
		}
		for _, pair := range section.Simulcast {
			track.Layers = append(track.Layers, edge.SendLayer{SSRC: pair[0], RTX: pair[1], FIR: section.OnlyFIR})
		}
		if len(track.Layers) == 0 {
			track.Layers = []edge.SendLayer{{SSRC: section.SSRC, RTX: section.RTXSSRC, FIR: section.OnlyFIR}}
		}
		for i, ms := range a.UnaskedMs[section.MID] {
			if i < len(track.Layers) {
				track.Layers[i].Unasked = time.Duration(ms) * time.Millisecond
			}
		}
		session.Tracks = append(session.Tracks, track)
	}
	return session
}

// addFormats merges a section into its direction. Within a bundle, a number means the same in every section.
func addFormats(formats *edge.Formats, section rtc.Section) {
	for _, format := range section.Formats {
		formats.Codecs = append(formats.Codecs, edge.Format(format))
	}
	have, more := formats.Extensions, section.Extensions
	formats.Extensions = edge.Extensions{
		MID:         cmp.Or(have.MID, more.MID),
		RID:         cmp.Or(have.RID, more.RID),
		RepairedRID: cmp.Or(have.RepairedRID, more.RepairedRID),
		TransportCC: cmp.Or(have.TransportCC, more.TransportCC),
		AudioLevel:  cmp.Or(have.AudioLevel, more.AudioLevel),
		Origin:      cmp.Or(have.Origin, more.Origin),
		Colour:      cmp.Or(have.Colour, more.Colour),
		Orientation: cmp.Or(have.Orientation, more.Orientation),
		CaptureTime: cmp.Or(have.CaptureTime, more.CaptureTime),
	}
}
