package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore/receive"
	"trunkline/internal/clientcore/send"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// identity is the DTLS certificate of every client in the process.
var identity = sync.OnceValues(rtc.NewIdentity)

// Client is one session.
type Client struct {
	home *home // nil while no relay has been chosen
	// due is when Advance is needed for anything but media.
	due     mono.Time
	playout *receive.Playout
	sender  *send.Sender

	former      *former // nil but while it leaves a draining relay
	config      Config
	transport   Transport
	random      *rand.Rand
	identity    *rtc.Identity
	relays      relayList
	search      search
	spare       spare
	abroad      spare     // see spares
	homingAt    mono.Time // when to try its own region; zero unless it is abroad
	backoff     backoff
	lastConn    ConnID
	roundTrip   time.Duration    // to the present or last home
	directUntil mono.Time        // it tries no office relay before then
	routes      map[string]route // by URL, of the relays to which one has failed
	routeProven bool             // by the last home, so a handshake that stalls is put down to loss or a busy relay

	resume       string
	heldOn       string // the relay that last answered a join
	again        bool   // it has given a session up
	publications []protocol.Publication
	places       map[protocol.SourceID]place // of its own sources
	keyframes    keyframeRequests
	desiredState desiredState
	pendingPosts pendingPosts
	gone         goneList
	stalls       stalls
	promised     bool // its session has been acknowledged, to it or to an earlier client
	established  bool // it has been in, with media, or is leaving a stranded relay that has not replied yet
	entered      bool // a relay has admitted it, with media
	ended        bool
}

// New returns a client that dials at its first Advance. A view set before that goes with the Join.
func New(config Config, transport Transport) (*Client, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	certificate, err := identity()
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(config.Seed, 0))
	c := &Client{routes: map[string]route{},
		config: config, transport: transport, random: random, identity: certificate, resume: config.Resume, again: config.Again,
		playout: receive.NewPlayout(config.Media), relays: newRelayList(config.Relays), due: 1,
		keyframes: keyframeRequests{askedAt: map[trackLayer]mono.Time{}},
	}
	c.sender = send.New(config.Tracks, send.Hooks{Keyframe: c.wantKeyframe, NACKed: config.Hooks.NACKed}, random)
	c.search.mode = inRounds
	if config.Resume != "" {
		c.desiredState.inherited, c.desiredState.keepsHand, c.promised, c.playout.Inherited = true, true, true, true
	}
	return c, nil
}

func (c *Config) check() error {
	switch {
	case len(c.Relays) == 0:
		return errors.New("no relay is given")
	case c.Token == "":
		return errors.New("no token is given")
	case c.Slots < 0 || c.Slots > rtc.MaxSlots:
		return fmt.Errorf("%d slots: use 0 to %d", c.Slots, rtc.MaxSlots)
	case c.Voices < 0 || c.Voices > protocol.MaxVoices:
		return fmt.Errorf("%d voices: use 0 to %d", c.Voices, protocol.MaxVoices)
	case c.Slots+c.Voices == 0 && len(c.Tracks) == 0:
		return errors.New("a client needs a slot or a track")
	}
	for i, track := range c.Tracks {
		switch {
		case !slices.Contains([]protocol.Kind{protocol.Camera, protocol.Screen, protocol.Microphone}, track.Kind):
			return fmt.Errorf("unknown kind of track %q", track.Kind)
		case slices.ContainsFunc(c.Tracks[:i], func(other Track) bool { return other.Kind == track.Kind }):
			return fmt.Errorf("two tracks are a %s", track.Kind)
		case track.Layers < 1 || track.Layers > protocol.LayerCount:
			return fmt.Errorf("the %s has %d layers: use 1 to %d", track.Kind, track.Layers, protocol.LayerCount)
		case track.Kind == protocol.Microphone && track.Layers != 1:
			return errors.New("a microphone has one layer")
		case (track.Codec == media.Opus) != (track.Kind == protocol.Microphone):
			return fmt.Errorf("the %s has a codec for another kind of media", track.Kind)
		}
	}
	return c.checkHTTPS()
}

// Deadline is when Advance is next needed.
func (c *Client) Deadline() mono.Time {
	if h := c.home; h != nil && h.receiver != nil {
		return min(c.due, h.receiver.Deadline())
	}
	return c.due
}

// Advance does what is due. Deliver what has arrived first.
func (c *Client) Advance(now mono.Time) {
	if h := c.home; h != nil && h.receiver != nil {
		h.receiver.Advance(now)
		if now < c.due && h.connected {
			return
		}
	}
	if h := c.home; h != nil {
		c.advanceHome(h, now)
	}
	c.advanceHandover(now)
	c.sender.Advance(now)
	c.advanceDesiredState(now)
	c.advanceSearch(now)
	c.advanceSpare(&c.spare, now)
	c.advanceSpare(&c.abroad, now)
	c.advanceHoming(now)
	c.advanceStalls(now)
	c.schedule()
}

func (c *Client) schedule() {
	if c.ended {
		return
	}
	c.due = min(c.sender.Deadline(), c.desiredState.deadline(), c.search.deadline(), c.spareDeadline(&c.spare), c.spareDeadline(&c.abroad), cmp.Or(c.homingAt, mono.Never))
	if c.home != nil {
		c.due = min(c.due, c.home.deadline(), c.pathsDeadline(c.home))
	}
	if c.former != nil {
		c.due = min(c.due, c.former.deadline())
	}
	if c.watchesStalls() {
		c.due = min(c.due, max(c.stalls.checkAt, 1))
	}
}

// HandleMessage takes one WebSocket message.
func (c *Client) HandleMessage(conn ConnID, message *protocol.Message, now mono.Time) {
	if h := c.home; h != nil && h.id == conn {
		h.hear(now)
		h.pinged = false
		c.notePathOf(h, message, now)
		if message.Type == protocol.Heartbeat {
			return
		}
		c.noteStatuses(message, now)
		c.handleHomeMessage(h, message, now)
	} else if f := c.former; f != nil && f.id == conn {
		c.handleFormerMessage(f, message, now)
		return
	} else if s := c.spareOn(conn); s != nil {
		c.handleSpareMessage(s, message, now)
		return
	} else if !c.handleGreeting(conn, message, now) {
		return
	}
	if c.config.Hooks.Message != nil {
		c.config.Hooks.Message(message)
	}
}

// HandleClosed says that a WebSocket could not be opened, or has ended.
func (c *Client) HandleClosed(conn ConnID, why error, now mono.Time) {
	if h := c.home; h != nil && h.id == conn {
		c.loseHome(fmt.Errorf("the connection closed: %w", why), now)
	} else if f := c.former; f != nil && f.id == conn {
		c.handleFormerMessage(f, &protocol.Message{Type: protocol.Closed}, now)
	} else if s := c.spareOn(conn); s != nil {
		c.failSpare(s, why)
		c.schedule()
	} else {
		c.failAttempt(conn, why, now)
	}
}

// Close hangs up without leaving.
func (c *Client) Close() { c.end(nil) }

// Ended reports whether the client is over.
func (c *Client) Ended() bool { return c.ended }

// errClosed is what the Transport is told when the client ends without an error.
var errClosed = errors.New("the client has closed")

func (c *Client) end(err error) {
	if c.ended {
		return
	}
	c.ended, c.due = true, mono.Never
	why := err
	if why == nil {
		why = errClosed
	}
	c.playout.Mute()
	c.stopSearch(why)
	c.dropSpares(why)
	c.hangUpFormer(why)
	c.hangUpHome(why)
	ended := c.config.Hooks.Ended
	c.config.Hooks = (Hooks{})
	if ended != nil {
		ended(err)
	}
}

// Resume is what another client needs, as Config.Resume, to continue this session. It is secret,
// and changes with each connection.
func (c *Client) Resume() string { return c.resume }

// RequestKeyframes sends a PLI for every slot that has played.
func (c *Client) RequestKeyframes(now mono.Time) {
	if h := c.home; h != nil && h.connected {
		h.receiver.RequestKeyframes(now)
	}
}

// Publication has the source id and incarnation of a track; they are zero before the first Answer.
func (c *Client) Publication(kind protocol.Kind) protocol.Publication {
	for _, publication := range c.publications {
		if publication.Kind == kind {
			return publication
		}
	}
	return protocol.Publication{}
}

// NextSeq is the RTP sequence number of a layer's next packet. It runs on across connections.
func (c *Client) NextSeq(kind protocol.Kind, layer protocol.Layer) uint16 {
	return c.sender.NextSeq(kind, layer)
}

// WritePacket sends one RTP payload and keeps a copy for repairs. It returns false, and uses no
// sequence number, while there is no connection or no room on the uplink, and after either until a keyframe.
func (c *Client) WritePacket(kind protocol.Kind, layer protocol.Layer, timestamp uint32, last bool, payload []byte, now mono.Time) bool {
	taken := c.sender.Write(kind, layer, timestamp, last, payload, now)
	c.due = min(c.due, c.sender.Deadline())
	return taken
}

// WriteSound sends one packet of the microphone. It returns false, and uses no sequence number, while there is no connection.
func (c *Client) WriteSound(timestamp uint32, level media.Level, opus []byte, now mono.Time) bool {
	return c.sender.WriteSound(timestamp, level, opus, now)
}
