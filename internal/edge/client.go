package edge

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// MaxSlots is the most sources that one client is sent.
const MaxSlots = 128

// Client is one connection: a viewer, a sender, or both. Only its Shard's goroutine may use it.
type Client struct {
	shard    *Shard
	link     Link // nil until Connect
	place    int32
	clogged  bool
	handover handover

	// What every send reads.
	showing   []*slot // the slots that have a source, the most important first
	history   history
	mile      lastMile
	wire      wireFormat
	reviewAt  mono.Time
	reportAt  mono.Time
	tilesAt   mono.Time // when all its tiles were last sent
	padCredit int
	// scout waits for the new speaker's keyframe on behalf of a follower, whose stage stays meanwhile.
	scout slot

	slots       []slot
	view        protocol.View
	followed    protocol.SourceID // who is on a follower's stage
	unslotted   []protocol.SourceID
	leftTold    []protocol.SourceID // the latest; see leaveTold
	floorLayers media.LayerSet
	tracking    bool // its explicit stage has been keeping up with the floor
	progress    map[protocol.SourceID]*progress
	move        move
	arrivedAt   mono.Time // from another relay; zero for a new client
	connectedAt mono.Time

	items     allowance // of its RTCP
	witness   witness
	reference reference
	cname     string
	meeting   *meeting
	sender    *sender
	hearing   *hearing // nil without audio slots
	notify    func(*Notice)
	panicked  func(cause any)
	troubles  troubles
	resumed   bool
	listOwed  bool // it has not had the full list of sources yet
	pins      []pinRequest
	omitted   omitted
	goneIn    map[protocol.SourceID]uint32
	bareEnds  bareEnds
	unnamed   protocol.SourceID // the last speaker in whose place it was told of nobody
	stood     []stoodPicture    // the first that is due comes first
	gone      bool
	err       error
}

// Attach admits a client, and tells it of the meeting. Media starts after Connect.
func (s *Shard) Attach(now mono.Time, session Session) *Client {
	c := &Client{
		shard: s, notify: session.Notify, panicked: session.Panicked, resumed: session.Resumed, cname: session.CNAME, goneIn: session.GoneIn,
		wire: newWireFormat(session.Down), progress: map[protocol.SourceID]*progress{},
		slots: make([]slot, min(len(session.Slots), MaxSlots)),
	}
	c.bareEnds.sources = slices.DeleteFunc(slices.Clone(session.Gone), func(id protocol.SourceID) bool { return session.GoneIn[id] != 0 })
	c.troubles.tell = session.Troubled
	c.mile.budget = congestion.Unconstrained
	for i := range c.slots {
		c.slots[i] = newSlot(c, uint8(i), session.Slots[i])
		c.slots[i].clockOrigin = c.shard.videoClockOrigin()
	}
	c.scout = newSlot(c, 0, SlotTrack{})
	c.handover.held = session.Overlap
	if session.Resumed || len(session.Marks)+len(session.Gone) > 0 {
		c.arrivedAt = now
	}
	c.mile.opening.over = c.arrivedAt != 0 || c.wire.transportCC == 0
	if len(session.Tracks) > 0 {
		c.sender = newSender(now, &session)
		s.senders = append(s.senders, c)
	}
	if last := len(s.vacant) - 1; last >= 0 {
		c.place, s.vacant = s.vacant[last], s.vacant[:last]
		s.clients[c.place] = c
	} else {
		c.place = int32(len(s.clients))
		s.clients, s.wakes = append(s.clients, c), append(s.wakes, mono.Never)
		s.footprints, s.visitedAt = append(s.footprints, nil), append(s.visitedAt, 0)
	}
	s.visitedAt[c.place] = now
	s.meeting(session.Meeting).admit(now, c)
	if c.arrivedAt != 0 {
		c.takeMarks(now, session.Marks)
	}
	c.takeStood(now, session.StoodMs)
	c.listen(&session)
	return c
}

// Connect starts the client's media.
func (c *Client) Connect(now mono.Time, link Link) {
	if c.gone {
		return
	}
	c.link, c.wire.overhead, c.connectedAt = link, link.Overhead(), now
	for _, s := range c.showing {
		s.seatedAt, s.changedAt = min(now, s.seatedAt.Add(usualHandshake)), now
	}
	c.reviewSoon(now)
}

// Err is why the connection cannot go on, or nil. The driver then ends it, and the client resumes.
func (c *Client) Err() error { return c.err }

// Detach ends the client. ended says that its sources will not resume elsewhere.
func (c *Client) Detach(ended bool) {
	if c.gone {
		return
	}
	s := c.shard
	c.unpublishAll(ended)
	if c.sender != nil {
		s.senders = slices.DeleteFunc(s.senders, func(other *Client) bool { return other == c })
	}
	for i := range c.slots { // a panic may have left one out of showing
		c.slots[i].vacate()
	}
	c.scout.vacate()
	c.wantOfFloor(0)
	c.stopListening()
	c.meeting.dismiss(c)
	s.clients[c.place], s.wakes[c.place], s.vacant = nil, mono.Never, append(s.vacant, c.place)
	*c = Client{shard: s, gone: true}
}

func (c *Client) wake(at mono.Time) {
	wake := &c.shard.wakes[c.place]
	*wake = min(*wake, at)
}

// reviewSoon has the next Poll choose the client's layers again.
func (c *Client) reviewSoon(now mono.Time) {
	c.reviewAt = now
	c.wake(now)
}
