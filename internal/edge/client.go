package edge

import (
	"net/netip"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/ratelimit"
	"trunkline/internal/edge/audio"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/publish"
	"trunkline/internal/edge/subscribe"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// PanicMessage is what a relay logs of a panic that has ended only one client. The lab and the tests take it for a crash.
const PanicMessage = "panic: a client's connection is ended, and the relay goes on"

// Client is one connection: a viewer, a sender, or both. It hands each call to the part whose job that is.
// Only its Shard's goroutine may use it.
type Client struct {
	transport.Conn
	reports, items ratelimit.Bucket   // of its RTCP
	publisher      *publish.Publisher // nil if it has no track
	subscriber     subscribe.Subscriber

	meeting *meeting // nil once it is detached
	member  *directory.Member
	outbox  notice.Outbox
	staging staging
}

// Attach admits a client, and tells it of the meeting. Media starts after Connect.
func (s *Shard) Attach(now mono.Time, session Session) *Client {
	m := s.meeting(session.Phase.Room(session.Meeting))
	c := &Client{meeting: m, outbox: notice.Outbox{Send: session.Notify, Cache: s.statuses}}
	if panicked := session.Panicked; panicked != nil {
		c.Panicked = func(cause any) {
			s.scheduler.DropFlush()
			panicked(cause)
		}
	}
	member := directory.Client{Outbox: &c.outbox, View: &c.subscriber, Sender: len(session.Tracks) > 0, GoneIn: session.GoneIn}
	member.Head = feed.Head{Participant: session.Participant, Program: session.Program}
	moved := session.Resumed || len(session.Marks)+len(session.Gone) > 0
	if moved {
		member.ArrivedAt = now
	}
	c.staging = s.stage(now, session.Meeting, session.Phase, member)
	c.member = m.directory.Admit(now, member, session.Gone)
	c.subscriber.Start(now, m.video, c.member, m.sound, subscribe.Config{
		Conn: &c.Conn, Outbox: &c.outbox, Slots: session.Slots, Formats: session.Down, CNAME: session.CNAME,
		Sound: audio.Config{Participant: session.Participant, SSRCs: session.Voices, Formats: session.Sound},
		Moved: moved, Waited: session.Waited, Overlap: session.Overlap, Marks: session.Marks,
		StoodMs: session.StoodMs, QuietMs: session.QuietMs, Guest: session.Encoder, Troubled: session.Troubled,
	})
	if member.Sender {
		c.publisher = s.publishers.Add(now, publish.Config{
			Conn: &c.Conn, Meeting: m.directory, Outbox: &c.outbox, Restate: c.subscriber.Restate, Silent: session.Silent,
			Participant: session.Participant, Name: session.Name, FullName: session.FullName,
			Resumed: session.Resumed, Encoder: session.Encoder, Studio: session.Studio, Backup: session.Backup, Formats: session.Up,
			KeyframeMessages: session.KeyframeMessages, SequenceMessages: session.SequenceMessages, ConfirmsLive: session.ConfirmsLive,
		}, session.Tracks)
	}
	return c
}

func (c *Client) attached() bool { return c.meeting != nil }

// Connect starts the client's media.
func (c *Client) Connect(now mono.Time, link Link) {
	if c.attached() {
		c.Link = link
		c.subscriber.Connect(now)
	}
}

// SetAddress says where the client's media goes. Clients at one address may share a line.
func (c *Client) SetAddress(now mono.Time, address netip.Addr) {
	if c.attached() {
		c.subscriber.SetAddress(now, address)
	}
}

// Detach ends the client. ended says that its sources will not resume elsewhere.
func (c *Client) Detach(ended bool) {
	if !c.attached() {
		return
	}
	if c.publisher != nil {
		c.publisher.Close(ended)
	}
	c.subscriber.Close()
	c.member.Leave(ended)
	c.staging.end(c.meeting.shard.polledAt, ended)
	c.meeting.closeIfEmpty()
	*c = Client{}
}

// StillConnecting says that the client has sent a flight of its handshake, so its own end is not up.
func (c *Client) StillConnecting(now mono.Time) { c.subscriber.StillConnecting(now) }

// HandOver returns the marks for the client's next relay. Its sound stops here and now, and so do its sources, which resume there.
func (c *Client) HandOver(now mono.Time) []protocol.Mark {
	if !c.attached() {
		return nil
	}
	if c.publisher != nil {
		c.publisher.UnpublishAll(false)
	}
	return c.subscriber.HandOver(now)
}

// TakeOver starts the media of a client that was attached with Overlap. The marks replace those of its Session.
func (c *Client) TakeOver(now mono.Time, marks []protocol.Mark) {
	if c.attached() {
		c.subscriber.TakeOver(now, marks)
	}
}

// SetView replaces the view, unless its version is lower than the present one. It keeps the view.
func (c *Client) SetView(now mono.Time, view protocol.View) {
	if c.attached() {
		c.subscriber.SetView(now, view)
	}
}

// SetLanguage chooses the interpreters that the client hears beside the floor. Empty is none, as at first.
func (c *Client) SetLanguage(language string) {
	if c.attached() {
		c.subscriber.SetLanguage(language)
	}
}

// Clog says that the client's link loses nothing but has a backlog, as TCP does. It may be called from the Link.
func (c *Client) Clog() { c.subscriber.Clog() }

// Unclog undoes Clog.
func (c *Client) Unclog(now mono.Time) {
	if c.attached() {
		c.subscriber.Unclog(now)
	}
}

// Inspect says what the client is sent, and why that is not what it asked for.
func (c *Client) Inspect(now mono.Time) inspect.Reception {
	if !c.attached() {
		return inspect.Reception{Slots: []inspect.Slot{}}
	}
	reception := c.subscriber.Inspect(now)
	if c.publisher != nil {
		reception.Upload = c.publisher.Upload(now)
	}
	return reception
}

// FindPin gives the pin on a camera or a screen, or for zero none, in the order asked. done is not called if the client goes first.
func (c *Client) FindPin(now, asked mono.Time, id protocol.SourceID, done func(PinOutcome)) {
	if c.attached() && c.member.FindPin(now, asked, id, done) {
		c.subscriber.ReallocateSoon(now)
	}
}

// Heard takes the time at which the system got any authentic packet of the client's.
func (c *Client) Heard(arrived mono.Time) {
	c.subscriber.Heard(arrived)
	if c.publisher != nil {
		c.publisher.Heard(arrived)
	}
}
