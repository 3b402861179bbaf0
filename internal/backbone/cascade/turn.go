package cascade

import (
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A tree makes its new way before it breaks the old. A relay that changes parent goes on asking the last one too for
// a while, since its cache may hold the tickets of a keyframe. Where the two ways fork, each packet's tickets go down just one of them, so the stream
// moves between two packets, with no gap and no copy. The spans here only save bytes and keyframes.
const (
	// formerLinger lets the new demand reach the fork, and the old way's last packets arrive. A long new way gets more.
	formerLinger = time.Second
	// flowSpan is longer than the gap between two frames, and much shorter than a link's lease.
	flowSpan = 150 * time.Millisecond
)

// turn takes the parent that the routes now give, which may be none.
func (fw *forwarder) turn(now mono.Time, s *source) {
	home := s.home()
	s.tree = fw.treeOf(s)
	for _, b := range s.branches {
		b.ways = s.tree.Ways(b.peer.Peer)
	}
	parent := fw.neighbour(fw.Mesh.Parent(s.tree, home))
	if s.back && parent != nil && parent == s.former { // a new demand would miss the rest of a replay
		s.parent, s.asked, s.former, s.formerAsked = parent, s.formerAsked, nil, demand{}
	}
	s.back = false
	if parent == s.parent {
		return
	}
	if s.parent != nil || parent == s.former {
		s.leaveFormer()
		s.former, s.formerAsked, s.formerUntil = s.parent, s.asked, now.Add(formerLinger)
	}
	// A sender that moves is often back before its parent could hear of a change in demand, and would lose packets to it.
	if moves := s.entry != nil && s.entry.state == lost; home == nil && !moves || home == fw.Mesh.Self() {
		s.leaveFormer()
	} else if parent != nil {
		s.formerUntil = max(s.formerUntil, now.Add(fw.Mesh.RoundTrip(s.tree, home)+formerLinger/2))
	}
	for layer := range protocol.Layer(protocol.LayerCount) {
		st := &s.streams[layer]
		st.reask(now)
		if broken := s.withheld.Has(layer) || st.firstHole() != 0; broken && fw.Mesh.Troubled(s.tree) {
			st.newestAt = min(st.newestAt, now.Add(-flowSpan)) // so it is not bridged, and gets a keyframe at once
		}
	}
	s.parent, s.asked, s.withheld = parent, demand{}, 0
}

// treeOf goes by nothing that two relays could see differently for long, or demand could run in a circle.
func (fw *forwarder) treeOf(s *source) *mesh.Tree {
	return fw.Mesh.Tree(lotOf(s.key), s.entry != nil && s.entry.ahead)
}

// tendAhead has a home say whether its source takes the speaker's tree. A relay that only carries it cannot know who is the active speaker.
func (fw *forwarder) tendAhead(now mono.Time, e *entry) {
	s, says := e.source, e.listing
	says.ahead = (s.isActiveSpeaker() || now < s.speakerUntil) && fw.Mesh.Tree(lotOf(s.key), true) != fw.Mesh.Tree(lotOf(s.key), false)
	if says.ahead != e.ahead {
		fw.directory.originate(now, e.meeting, e.key, says)
	}
}

// follow keeps a source's entry coming from a home, which may be nil, though the directory may take another way than the source.
func (fw *forwarder) follow(now mono.Time, s *source, home *mesh.Relay) {
	if home != nil && home != fw.Mesh.Self() && s.meeting != "" {
		if m := fw.meeting(s.meeting); !m.orphaned.Has(home.Region) || m.orphanedUntil.Sub(now) < orphanSpan/2 {
			fw.directory.wantAWhile(now, m, 1<<home.Region)
		}
	}
}

func (s *source) leaveFormer() {
	s.ask(s.former, &s.formerAsked, demand{})
	s.former = nil
}

// bridged reports whether the old way still brings a stream.
func (s *source) bridged(now mono.Time, st *stream) bool {
	return s.former != nil && !s.former.Suspected() && now.Sub(st.newestAt) < flowSpan
}
