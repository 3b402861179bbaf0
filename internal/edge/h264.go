package edge

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

// No packet of H.264 says by itself where its frame starts, or whether that is a keyframe. So a sender's home
// puts the packets in order and has a codec.Framer read them. The other relays know only what it makes.

const (
	// mostHeld bounds the packets that wait behind a missing one.
	mostHeld = 2048
	// heldFor is how long they wait before a keyframe is asked for as well.
	heldFor = 400 * time.Millisecond
)

// h264Order is that part of an uplink.
type h264Order struct {
	framer codec.Framer
	held   []arrival
	next   media.Seq // the sender's number that follows the last one framed
}

func (c *Client) ingestH264(now mono.Time, t *track, u *uplink, a arrival, info codec.Info) {
	hasSPS := a.payload != nil && codec.HasSPS(a.payload)
	if opens := hasSPS || u.framer.Complete() && (info.MayStart || info.Filler); !opens && u.next == 0 && u.losses.awaitBefore(now, a.Seq) {
		c.wakeSender(now)
	}
	if len(u.held) == 0 && !u.losses.awaitsBefore(a.Seq) {
		c.frameH264(now, t, u, &a)
		return
	}
	a.payload, a.notes.Colour = bytes.Clone(a.payload), bytes.Clone(a.notes.Colour)
	i, _ := slices.BinarySearchFunc(u.held, a.Seq, func(held arrival, seq media.Seq) int { return cmp.Compare(held.Seq, seq) })
	u.held = slices.Insert(u.held, i, a)
	followsFrame := i > 0 && u.held[i-1].Last && u.held[i-1].Seq+1 == a.Seq // so none of its parameter sets is missing
	if hasSPS || info.Key && followsFrame && u.framer.Complete() || len(u.held) > mostHeld {
		u.losses.forgetBefore(a.Seq)
	}
	c.releaseH264(now, t, u)
}

// releaseH264 frames the held packets that have nothing more to wait for.
func (c *Client) releaseH264(now mono.Time, t *track, u *uplink) {
	for len(u.held) > 0 && !u.losses.awaitsBefore(u.held[0].Seq) {
		c.frameH264(now, t, u, &u.held[0])
		u.held = u.held[1:]
	}
	if len(u.held) == 0 {
		u.held = nil
	} else if now.Sub(max(u.losses.missing[0].since, u.gate.keyAt)) > heldFor && u.layer != noLayer {
		u.gate.want(now, t.newest[u.layer])
	}
}

// frameH264 forwards what the next packet becomes. The numbers after it move to make room, or to close the gap.
func (c *Client) frameH264(now mono.Time, t *track, u *uplink, a *arrival) {
	if a.Seq != u.next {
		u.framer.Lose()
	}
	u.next = a.Seq + 1
	var space [4]codec.Piece
	pieces := space[:0]
	if a.payload != nil {
		pieces = u.framer.Take(pieces, a.payload, a.Timestamp, a.Last)
	}
	added := -len(a.payload)
	for i, piece := range pieces {
		out := arrival{Header: a.Header, payload: piece.Payload}
		if out.First, out.Key, out.Last = piece.First, piece.Key, false; i == len(pieces)-1 {
			out.Last, out.notes = a.Last, a.notes
		}
		if out.Key {
			c.noteArea(now, t, u, u.framer.Area)
		}
		c.forward(now, t, u, &out)
		u.shift++
		added += len(piece.Payload)
	}
	u.shift--
	c.sender.rate += allowance(MaxSendRate.Time(max(added, 0)))
}
