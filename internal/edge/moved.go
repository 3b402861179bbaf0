package edge

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client that comes from another relay may know more than this one: it may have had packets that are
// still on their way here, and have heard of the end of a source that is still listed here. So it is given
// only what a source's home has vouched for since it came.

const (
	// marksCover is how far back a complete list of marks names every stream that it has had.
	marksCover = feed.FrameSpan
	// waveSpan is how long a client that has moved asks for no keyframe. A failed relay's other clients come within a
	// round trip of their lines, and could use no keyframe from before they came, nor ask for another for a second.
	waveSpan = 100 * time.Millisecond
	// maxDatings is how many are kept for a stream. Without an older one, a client waits for a later keyframe.
	maxDatings = 8
)

// move is when a client's last relay stopped sending to it. The zero move is that of a new client.
type move struct {
	at     mono.Time
	marked bool
	// complete says that it has had nothing lately of a stream with no mark.
	complete bool
}

// unmarkedAt is zero unless the client moved without saying all that it has had.
func (m move) unmarkedAt() mono.Time {
	if m.complete {
		return 0
	}
	return m.at
}

// omitted is the listed sources that a client's full list left out for want of their homes' word. It took them
// to have ended then, as they may have, so a word from before that cannot list them again.
type omitted struct {
	sources map[protocol.SourceID]bool
	at      mono.Time
}

// bareEnds is the sources that a client has seen end in an incarnation that it does not name. The one that is listed here
// may be earlier, with a home that has yet to hear of the end. So its word counts only once that news could have come.
type bareEnds struct {
	sources []protocol.SourceID
	newsBy  mono.Time // set at the first word, by when the meeting knows how far news has to come
}

// word is what a source's home has said, and has been asked.
type word struct {
	liveAfter mono.Time // in any incarnation, since it was listed
	askedFor  mono.Time // the last move, for this incarnation
}

func (m *meeting) noteMove(now mono.Time) {
	m.movedAt = now
	for _, src := range m.listed {
		src.markChanged()
	}
}

func (src *source) askHome() {
	if m := src.meeting; src.listed && src.word.askedFor < m.movedAt && len(m.clients) > 0 {
		src.word.askedFor = m.movedAt
		m.shard.request(feed.AskHome{Source: src.key, Since: m.movedAt})
	}
}

func (src *source) takeVouched(now mono.Time, event feed.Vouched) {
	for layer := range src.streams {
		st := &src.streams[layer]
		st.datings = append(st.datings, event.Datings[layer][:]...)
		st.datings = slices.Delete(st.datings, 0, max(0, len(st.datings)-maxDatings))
	}
	m, before := src.meeting, src.word.liveAfter
	src.word.liveAfter = max(before, event.Asked)
	var listing *Notice
	for _, c := range m.clients {
		c.awaitNewsOfEnd(src)
		if c.doubtsUntil(src) <= before || !c.mayKnowOf(src) {
			continue
		}
		if !c.listOwed || !c.tellWholeList(now) {
			if listing == nil {
				listing = src.listing()
			}
			c.notify(listing)
		}
		if m.floor == src.key.ID {
			c.notify(m.floorNotice)
		}
		if s := c.slotOf(src.key.ID); s != nil { // a follower's status came before it knew that this is its stage
			s.tellAgain()
			c.reviewSoon(now)
		}
	}
	for _, seat := range src.seats {
		if s := seat.slot; s.playing != s.target && s.client.move.at != 0 {
			s.client.wake(now)
		}
	}
}

// awaitNewsOfEnd asks a source's home again, if its word has come too soon for one of bareEnds.
func (c *Client) awaitNewsOfEnd(src *source) {
	ends := &c.bareEnds
	if src.word.liveAfter < c.arrivedAt || !slices.Contains(ends.sources, src.key.ID) {
		return
	}
	ends.newsBy = cmp.Or(ends.newsBy, c.arrivedAt.Add(c.meeting.farthest))
	if src.word.liveAfter < ends.newsBy {
		c.shard.request(feed.AskHome{Source: src.key, Since: src.word.liveAfter + 1})
	}
}

// doubtsUntil is the last time at which the client may have heard that a source has ended, and its home not.
func (c *Client) doubtsUntil(src *source) mono.Time {
	if src.Incarnation < c.goneIn[src.key.ID] {
		return mono.Never // this one is over, though its home may not know
	}
	until := c.arrivedAt
	if c.omitted.sources[src.key.ID] {
		until = c.omitted.at
	}
	if slices.Contains(c.bareEnds.sources, src.key.ID) {
		return max(until, c.bareEnds.newsBy)
	}
	return until
}

// doubtAnew has a source vouched for again if it has reached the incarnation in which a client saw it end. The word so far was of an earlier one.
func (src *source) doubtAnew(now mono.Time, earlier uint32) {
	for _, c := range src.meeting.clients {
		if goneIn := c.goneIn[src.key.ID]; earlier < goneIn && goneIn <= src.Incarnation {
			if c.omitted.sources == nil {
				c.omitted.sources = map[protocol.SourceID]bool{}
			}
			c.omitted.sources[src.key.ID], c.omitted.at = true, now
			src.meeting.noteMove(now)
		}
	}
}

// mayKnowOf reports whether a source is sure not to have ended before that. Nil is nobody.
func (c *Client) mayKnowOf(src *source) bool {
	return src == nil || c.doubtsUntil(src) <= src.word.liveAfter
}

// mayKnowSpeaker is false only while the client goes by its last relay's list. It is always true of a sender,
// which would take the floor back unless it heard at once that another has it.
func (c *Client) mayKnowSpeaker(id protocol.SourceID) bool {
	return !c.listOwed || c.sender != nil || c.mayKnowOf(c.meeting.sources[id])
}

// mayHaveHad reports whether another relay may have sent the client a packet of a stream for which it has no position.
func (c *Client) mayHaveHad(now mono.Time, st *stream, seq media.Seq) bool {
	until := c.move.at
	if c.move.complete && now.Sub(until) < positionSpan {
		until = until.Add(-marksCover)
	}
	return c.move.at != 0 && !slices.ContainsFunc(st.datings, func(d feed.Dating) bool { return d.After >= until && seq >= d.From })
}

// tellWholeList gives a client that has moved the list that replaces its own, and reports whether that could be whole yet.
// A sender that is moving too has until gatherFor to be vouched for.
func (c *Client) tellWholeList(now mono.Time) bool {
	defer c.tendPins(now)
	m := c.meeting
	if m.floorNotice == nil && now.Sub(c.arrivedAt) >= unknownAfter { // or it would go on believing its last relay
		m.floorNotice = newNotice(protocol.Message{Type: protocol.Floor})
		m.tellAll(m.floorNotice)
	}
	if c.follows() && now.Sub(c.arrivedAt) >= stalledAfter { // its stage has left the last speaker that it knows
		c.tellOfNobody()
	}
	gather := max(gatherFor, 2*m.farthest+gatherFor/2) // a round trip for the entries, and one for their homes' word
	switch {
	case now.Sub(m.openedAt) < gather:
		return false
	case !slices.ContainsFunc(m.listed, func(src *source) bool { return !c.mayKnowOf(src) }):
		c.notify(m.list())
	case now.Sub(c.arrivedAt) < gather:
		return false
	default:
		c.notify(m.listOf(c.mayKnowOf))
		c.noteOmitted(now)
		c.tellOfNobody()
	}
	c.listOwed = false
	return true
}

// tellOfNobody says that nobody has the floor, if the client may not be told who has.
func (c *Client) tellOfNobody() {
	if floor := c.meeting.floor; floor != c.unnamed && !c.mayKnowSpeaker(floor) {
		c.unnamed = floor
		c.notify(newNotice(protocol.Message{Type: protocol.Floor}))
	}
}

func (c *Client) noteOmitted(now mono.Time) {
	left := omitted{map[protocol.SourceID]bool{}, now}
	for _, src := range c.meeting.listed {
		if !c.mayKnowOf(src) {
			left.sources[src.key.ID] = true
		}
	}
	c.omitted = left
	c.meeting.noteMove(now)
}
