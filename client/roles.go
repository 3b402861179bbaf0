package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/clientcore"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Role is what the client may do now. A host can change it.
func (c *Client) Role() protocol.Role { return c.snapshot().role }

// Muted reports whether a host keeps a kind of this client's media from the others.
func (c *Client) Muted(kind protocol.Kind) bool { return slices.Contains(c.snapshot().muted, kind) }

// Hands gives a host the hands that have been raised longest, and the count of all.
func (c *Client) Hands() (listed []protocol.Hand, count int) {
	known := c.snapshot()
	return slices.Clone(known.hands), known.handCount
}

// SetHand raises or lowers the client's hand. Being brought on stage lowers it too.
// If the context ends first, the request still stands. So does that of Renew.
func (c *Client) SetHand(ctx context.Context, raised bool) error {
	return c.order(ctx, protocol.Message{Type: protocol.SetHand, Raised: raised})
}

// Renew replaces the client's token with another for the same meeting and participant.
func (c *Client) Renew(ctx context.Context, token string) error {
	return c.order(ctx, protocol.Message{Type: protocol.Renew, Token: token})
}

// The rest are for hosts. Each returns once it holds on every relay in reach and across a crash.
// If its context ends first, or the reason is protocol.Unconfirmed, it may or may not hold, and is sent to no further relay.
// After any other refusal it is not done, and never will be, unless RefusedError.Held says that it has become a hold.

// Unreached names the relays that did not have the client's last ruling when it was acknowledged. One that is cut
// off still admits a person whom that removes. Repeat the ruling to see which are left.
func (c *Client) Unreached() []string { return slices.Clone(c.snapshot().unreached) }

// SetRole brings a participant on stage, with protocol.Speaker, or sends them back, with protocol.Audience.
func (c *Client) SetRole(ctx context.Context, participant string, role protocol.Role) error {
	return c.order(ctx, protocol.Message{Type: protocol.SetRole, Participant: participant, Role: role})
}

// Mute stops one kind of a participant's media at their relay.
func (c *Client) Mute(ctx context.Context, participant string, kind protocol.Kind) error {
	return c.order(ctx, protocol.Message{Type: protocol.Mute, Participant: participant, Kind: kind})
}

// Unmute undoes Mute.
func (c *Client) Unmute(ctx context.Context, participant string, kind protocol.Kind) error {
	return c.order(ctx, protocol.Message{Type: protocol.Unmute, Participant: participant, Kind: kind})
}

// Remove puts a participant out of the meeting, and keeps them out whatever token they have.
func (c *Client) Remove(ctx context.Context, participant string) error {
	return c.order(ctx, protocol.Message{Type: protocol.Remove, Participant: participant})
}

// Readmit undoes Remove.
func (c *Client) Readmit(ctx context.Context, participant string) error {
	return c.order(ctx, protocol.Message{Type: protocol.Readmit, Participant: participant})
}

// EndMeeting closes every client, this one too, and voids the tokens issued for the meeting so far.
// It returns after 5 s, since an issuer's clock may be that far ahead.
func (c *Client) EndMeeting(ctx context.Context) error {
	var wait time.Duration
	err := c.orderFor(ctx, protocol.Message{Type: protocol.EndMeeting, Waits: true}, func(ack *protocol.Message) {
		wait = time.Duration(ack.WaitMs) * time.Millisecond
	})
	if err != nil {
		return err
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the meeting has ended, but tokens that are issued in the next %v may be void: %w", wait.Round(time.Second), ctx.Err())
	}
}

func (c *Client) order(ctx context.Context, message protocol.Message) error {
	return c.orderFor(ctx, message, func(*protocol.Message) {})
}

// orderFor gives take the acknowledgement, on the driver's goroutine.
func (c *Client) orderFor(ctx context.Context, message protocol.Message, take func(*protocol.Message)) error {
	result := make(chan error, 1)
	own := message.Type == protocol.SetHand || message.Type == protocol.Renew
	var withdraw func()
	c.driver.post(func(now mono.Time) {
		withdraw = c.core.Order(message, now, func(reply *protocol.Message, refusal *clientcore.Refusal) {
			if refusal != nil {
				result <- publicError(refusal)
				return
			}
			c.mu.Lock()
			c.state.resume = c.core.Resume()
			if !own {
				c.state.unreached = reply.Unreached
			}
			c.mu.Unlock()
			take(reply)
			result <- nil
		})
	})
	if !own { // done later, it could undo what another host has decided since
		defer c.driver.post(func(mono.Time) { withdraw() })
	}
	return c.outcome(ctx, result)
}
