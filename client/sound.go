package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore/receive"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// DefaultVoices is how many people a client hears at once.
const DefaultVoices = 3

// Silence is the level of no sound. A level is in decibels below full scale (RFC 6464): speech is about 20 to 40.
const Silence = uint8(media.Silence)

// Sound is one Opus packet of one voice. Each source needs a decoder of its own.
type Sound struct {
	Source protocol.SourceID // a microphone
	// Timestamp counts 48,000 a second. A gap in it is silence or loss. It may take a new base
	// after a silence, and when the client changes relay.
	Timestamp uint32
	// Date is the Timestamp of the Frame that its sender's camera captured with it. It is zero without Config.LipSync, or unless that camera plays.
	Date  uint32
	Level uint8
	Data  []byte // the receiver's to keep
}

func (a *assembler) onSound(p *receive.Packet) {
	if a.config.OnSound != nil {
		sound := Sound{Source: p.Source, Timestamp: p.Timestamp, Date: p.Date, Level: uint8(p.Level), Data: slices.Clone(p.Payload)}
		a.callbacks.push(len(sound.Data), func() { a.config.OnSound(sound) })
	}
}

// WriteSound sends one Opus packet of the microphone, as soon as it is encoded. Write silence too, or
// leave it out: the relay passes on only what its level shows to be sound. captured counts from any start.
func (c *Client) WriteSound(captured time.Duration, level uint8, opus []byte) error {
	switch {
	case len(c.senders[protocol.Microphone]) == 0:
		return errors.New("this client has no microphone track")
	case len(opus) == 0 || len(opus) > maxPayload:
		return fmt.Errorf("an Opus packet of %d bytes: use 1 to %d", len(opus), maxPayload)
	case level > Silence:
		return fmt.Errorf("a level of %d: use 0 to %d", level, Silence)
	}
	return c.write(func(now mono.Time) error {
		const ticksPerMillisecond = 48
		timestamp := c.senders[protocol.Microphone][0].timestampBase + uint32(captured.Microseconds()*ticksPerMillisecond/1000)
		c.core.WriteSound(timestamp, media.Level(level), opus, now)
		return nil
	})
}

// PinFloor keeps the floor with a screen, or with a camera and any later one of its sender's, whoever speaks. Only a host may.
func (c *Client) PinFloor(ctx context.Context, source protocol.SourceID) error {
	return c.order(ctx, protocol.Message{Type: protocol.PinFloor, Source: source})
}

// UnpinFloor lets the floor follow the voices again.
func (c *Client) UnpinFloor(ctx context.Context) error {
	return c.order(ctx, protocol.Message{Type: protocol.UnpinFloor})
}
