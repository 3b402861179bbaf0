package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// recallVoices gives a new recorder the cached sound of this relay's own senders, which a partition may have kept from the others.
func (n *Node) recallVoices(tap Tap, m *meeting) {
	for _, e := range m.entries.All() {
		s := e.source
		if s == nil || s.announced.ID == 0 || !s.isMicrophone() || !n.isHome(s) {
			continue
		}
		st := &s.streams[protocol.Low]
		for c := st.firstFrom(0); c != nil && c.Seq < st.next; c = st.firstFrom(c.Seq + 1) {
			n.emit(tap, s.recalled(c, c.at))
		}
	}
}

// tellRecorders gives them a replayed sound that is too late for listeners, as of when it would have come.
func (fw *forwarder) tellRecorders(now mono.Time, s *source, c *cached) {
	for _, w := range s.entry.meeting.watches {
		if w.Records {
			fw.emit(w.tap, s.recalled(c, now.Add(-c.trail.Late)))
		}
	}
}

func (s *source) recalled(c *cached, ready mono.Time) *feed.Frames {
	frame := &media.Frame{Packets: []*media.Packet{c.Packet}, Bytes: len(c.Payload), Ready: ready}
	return &feed.Frames{Source: s.key, Incarnation: s.incarnation, Recent: []*media.Frame{frame}}
}
