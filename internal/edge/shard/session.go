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
		Meeting: a.Meeting, Participant: a.Participant, FullName: a.FullName, Name: a.Name, Phase: a.Phase,
		Waited: a.Waited, Notify: a.Notify, Troubled: a.Troubled, KeyframeMessages: a.KeyframeMessages, SequenceMessages: a.SequenceMessages,
		ConfirmsLive: a.ConfirmsLive, QuietMs: a.QuietMs, Studio: a.Studio, Backup: a.Backup, Program: a.Program,
		Silent: a.Silent, Resumed: a.Resumed, Marks: a.Marks, Gone: a.Gone, GoneIn: a.GoneIn, StoodMs: a.StoodMs, Overlap: a.Overlap, Encoder: a.Guest, CNAME: a.Peer.Local.Ufrag,
	}
	for _, section := range a.Peer.Slots {
		if section.Audio {
			session.Voices = append(session.Voices, section.SSRC)
			addSlot(&session.Sound, section.Extensions, formatsOf(section)[:1])
			continue
		}
		slot := edge.SlotTrack{SSRC: section.SSRC, RTX: section.RTXSSRC, Formats: formatsOf(section)}
		addSlot(&session.Down, section.Extensions, slot.Formats)
		session.Slots = append(session.Slots, slot)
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

func formatsOf(section rtc.Section) []edge.Format {
	formats := make([]edge.Format, len(section.Formats))
	for i, format := range section.Formats {
		formats[i] = edge.Format(format)
	}
	return formats
}

// addSlot merges a slot into those of its kind. They are sent only the extensions that all of them have.
func addSlot(formats *edge.Formats, extensions rtc.Extensions, codecs []edge.Format) {
	if len(formats.Codecs) == 0 {
		formats.Extensions = edge.Extensions(extensions)
	}
	formats.Codecs = append(formats.Codecs, codecs...)
	formats.Extensions = mergeExtensions(formats.Extensions, extensions, func(have, more uint8) uint8 {
		if have != more {
			return 0
		}
		return have
	})
}

// addFormats merges a sending section into the others. Within a bundle, a number means the same in every section.
func addFormats(formats *edge.Formats, section rtc.Section) {
	formats.Codecs = append(formats.Codecs, formatsOf(section)...)
	formats.Extensions = mergeExtensions(formats.Extensions, section.Extensions, func(have, more uint8) uint8 { return cmp.Or(have, more) })
}

func mergeExtensions(have edge.Extensions, more rtc.Extensions, merge func(have, more uint8) uint8) edge.Extensions {
	return edge.Extensions{
		MID:         merge(have.MID, more.MID),
		RID:         merge(have.RID, more.RID),
		RepairedRID: merge(have.RepairedRID, more.RepairedRID),
		TransportCC: merge(have.TransportCC, more.TransportCC),
		AudioLevel:  merge(have.AudioLevel, more.AudioLevel),
		Origin:      merge(have.Origin, more.Origin),
		Copy:        merge(have.Copy, more.Copy),
		Colour:      merge(have.Colour, more.Colour),
		Orientation: merge(have.Orientation, more.Orientation),
		CaptureTime: merge(have.CaptureTime, more.CaptureTime),
	}
}
