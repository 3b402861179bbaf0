package crowd

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/witness"
	"trunkline/protocol"
)

// choice decides what an attendee watches, from what it has heard and the seats that it has picked.
type choice struct {
	meeting  *cast.Meeting
	senders  []cast.Sender // the meeting's
	view     *scenario.View
	listings []listing // as senders
	floor    protocol.SourceID
	seats    []int // all of them, in the order picked
	fixed    bool  // the stage keeps the opening speaker, since the floor may be another crowd's
	panel    []int // the senders that a scene has on air
}

type listing struct {
	id      protocol.SourceID
	since   uint64
	present bool
}

func (l listing) outdates(source protocol.Source) bool {
	return l.present && l.id != source.ID && l.since > source.Since
}

func newChoice(c *cast.Cast, attendee *cast.Attendee) choice {
	meeting := &c.Meetings[attendee.Meeting]
	return choice{
		meeting: meeting, senders: c.Senders[meeting.FirstSender:][:meeting.SenderCount],
		view: attendee.View, listings: make([]listing, meeting.SenderCount),
	}
}

func (c *choice) page(random *rand.Rand) {
	c.seats = cast.Ranking(random, c.meeting.Seats, c.view.TileSkew)
}

func (c *choice) slots() int {
	if c.view.Gallery {
		return c.meeting.Tiles(c.view)
	}
	return c.meeting.Tiles(c.view) + 1
}

// list notes a sender's source, and reports false if the sender is not of this meeting or has a later one.
// After a cut, the source of a session that it has given up can be listed for a moment.
func (c *choice) list(sender int, source protocol.Source) bool {
	place := sender - c.meeting.FirstSender
	if place < 0 || place >= len(c.listings) || c.listings[place].outdates(source) {
		return false
	}
	c.listings[place] = listing{source.ID, source.Since, true}
	return true
}

// hear takes a Floor, Sources or Standing notice, and calls listed for each sender that comes or goes.
func (c *choice) hear(message *protocol.Message, senders map[string]int, listed func(sender int, id protocol.SourceID, present bool)) {
	if message.Type == protocol.Floor {
		if !c.fixed && (message.Source != 0 || c.view.Follow) {
			c.floor = message.Source
		}
		return
	}
	if message.Type == protocol.Standing {
		c.panel = nil
		scene := cmp.Or(message.Scene, new(protocol.Scene))
		for _, name := range scene.People {
			c.panel = append(c.panel, senders[name])
		}
		if scene.From != "" {
			c.panel = append(c.panel, senders[scene.From])
		}
		return
	}
	for _, source := range message.Sources {
		if sender, known := senders[source.Participant]; known && !source.Kind.Audible() && c.list(sender, source) {
			listed(sender, source.ID, true)
		}
	}
	for place := range c.listings {
		listing := &c.listings[place]
		stated := slices.ContainsFunc(message.Sources, func(source protocol.Source) bool { return source.ID == listing.id })
		if listing.present && !stated && (message.Full || slices.Contains(message.Gone, listing.id)) {
			listing.present = false
			listed(c.meeting.FirstSender+place, listing.id, false)
		}
	}
	if c.fixed {
		c.floor = c.listing(c.meeting.Opening).id
	}
}

// sender returns whose a source is or was.
func (c *choice) sender(id protocol.SourceID) int {
	if place := slices.IndexFunc(c.listings, func(l listing) bool { return l.id == id }); place >= 0 && id != 0 {
		return c.meeting.FirstSender + place
	}
	return cast.Nobody
}

func (c *choice) listing(sender int) listing { return c.listings[sender-c.meeting.FirstSender] }

func (c *choice) speaker() int {
	if sender := c.sender(c.floor); sender != cast.Nobody && c.listing(sender).present {
		return sender
	}
	return cast.Nobody
}

// seated returns the newest listed sender in a seat.
func (c *choice) seated(seat int) int {
	for place := len(c.senders) - 1; place >= 0; place-- {
		if c.senders[place].Seat == seat && c.listings[place].present {
			return c.senders[place].Number
		}
	}
	return cast.Nobody
}

// tileSeats returns the seat of each tile. In explicit mode the next pick takes the speaker's tile.
func (c *choice) tileSeats() []int {
	tiles, speaker := c.meeting.Tiles(c.view), c.speaker()
	seats := slices.Clone(c.seats[:tiles])
	for i, seat := range seats {
		if !c.view.Gallery && !c.view.Follow && speaker != cast.Nobody && c.seated(seat) == speaker {
			seats[i] = c.seats[tiles]
		}
	}
	others := slices.DeleteFunc(slices.Clone(c.panel), func(sender int) bool { return sender == speaker && !c.view.Gallery && len(c.panel) > 1 })
	for i := 0; i < tiles && len(others) > 0; i++ { // the tiles have a panel over and over
		seats[i] = c.senders[others[i%len(others)]-c.meeting.FirstSender].Seat
	}
	return seats
}

// decide returns what each slot shows, and the view that asks for it. In follow mode the view does not depend on who speaks.
func (c *choice) decide() ([]witness.Want, protocol.View) {
	wants, view := make([]witness.Want, 0, c.slots()), protocol.View{}
	speaker := c.speaker()
	if !c.view.Gallery {
		layer := c.meeting.Layer(c.view.Stage)
		wants = append(wants, witness.Want{Sender: speaker, Layer: layer})
		if c.view.Follow {
			view.Stage = &protocol.Tile{Layer: layer}
		} else if speaker != cast.Nobody {
			view.Stage = &protocol.Tile{Source: c.floor, Layer: layer}
		}
	}
	layer := c.meeting.Layer(c.view.TileLayer)
	for _, seat := range c.tileSeats() {
		sender := c.seated(seat)
		wants = append(wants, witness.Want{Sender: sender, Layer: layer})
		if sender != cast.Nobody {
			view.Tiles = append(view.Tiles, protocol.Tile{Source: c.listing(sender).id, Layer: layer})
		}
	}
	return wants, view
}

func sameView(a, b *protocol.View) bool {
	return (a.Stage == nil) == (b.Stage == nil) && (a.Stage == nil || *a.Stage == *b.Stage) && slices.Equal(a.Tiles, b.Tiles)
}
