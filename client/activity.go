package client

import (
	"context"
	"crypto/rand"
	"slices"

	"trunkline/internal/clientcore"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// These need Config.OnActivity. Each request returns once it would survive a crash, and is repeated on the next relay if its own fails.
// While the relay is out of touch, a post or a vote waits. If the meeting ends meanwhile, it returns that error, and is not sent.
// If its context ends first, or that relay refuses it as no_quorum, it may or may not hold.

// Post adds a chat line, a question, a host's poll or a captioner's caption, and returns its id.
// Give the item's Kind and Text, and maybe Anonymous, Options, Language or Backstage.
func (c *Client) Post(ctx context.Context, item protocol.Item) (protocol.ItemID, error) {
	item.Options = slices.Clone(item.Options)
	ack, err := c.takePart(ctx, protocol.Post, protocol.Interaction{Key: rand.Text(), Item: &item})
	if err != nil || ack.Item == nil {
		return 0, err
	}
	return ack.Item.ID, nil
}

// LastPost is the client's last named post that was acknowledged, or zero.
// Give it to the next client's Config, and nobody is shown that one's posts before it.
func (c *Client) LastPost() protocol.Place {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.board.lastPost
}

// Vote chooses a poll's option, counted from 1, or with 1 upvotes a question. It replaces the participant's last choice, and 0 takes that back.
func (c *Client) Vote(ctx context.Context, item protocol.ItemID, choice int) error {
	_, err := c.takePart(ctx, protocol.Vote, protocol.Interaction{Target: item, Choice: choice})
	return err
}

// React sends one of protocol.Reactions. It is counted, and not saved.
func (c *Client) React(ctx context.Context, reaction protocol.Reaction) error {
	_, err := c.takePart(ctx, protocol.React, protocol.Interaction{Reaction: reaction})
	return err
}

// SetState lets a host approve or answer a question, close a poll, or delete any item.
func (c *Client) SetState(ctx context.Context, item protocol.ItemID, state protocol.ItemState) error {
	_, err := c.takePart(ctx, protocol.SetState, protocol.Interaction{Target: item, State: state})
	return err
}

// SetRules lets a host replace the meeting's rules.
func (c *Client) SetRules(ctx context.Context, rules protocol.Rules) error {
	_, err := c.takePart(ctx, protocol.SetRules, protocol.Interaction{Rules: &rules})
	return err
}

// LoadEarlier adds a page of earlier chat lines to Items, and reports whether there are more.
func (c *Client) LoadEarlier(ctx context.Context) (more bool, err error) {
	c.mu.Lock()
	before := c.board.earlier
	c.mu.Unlock()
	if before == nil {
		return false, nil
	}
	ack, err := c.takePart(ctx, protocol.GetHistory, protocol.Interaction{Before: before})
	return err == nil && ack.Activity != nil && ack.Activity.Earlier != nil, err
}

// Items lists those of a kind, oldest first. Of the chat it has what came since the last join or failover, and 100 lines before.
func (c *Client) Items(kind protocol.ItemKind) (items []protocol.Item) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, item := range c.board.items {
		if item.Kind == kind {
			items = append(items, item)
		}
	}
	slices.SortFunc(items, func(a, b protocol.Item) int { return a.Compare(b.Place) })
	return items
}

// Choice is the participant's own vote on an item, or zero.
func (c *Client) Choice(item protocol.ItemID) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.board.mine[item]
}

// Waiting lists the posts and votes whose calls have yet to return, oldest first. Each has an Item, or a Target and a Choice.
func (c *Client) Waiting() (all []protocol.Interaction) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, fields := range c.board.waiting {
		all = append(all, *fields)
	}
	return all
}

// keepInSight has Waiting list a request until forget.
func (c *Client) keepInSight(fields *protocol.Interaction) (forget func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.board.waiting = append(c.board.waiting, fields)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.board.waiting = slices.DeleteFunc(c.board.waiting, func(other *protocol.Interaction) bool { return other == fields })
	}
}

// Rules are what a host has set.
func (c *Client) Rules() protocol.Rules {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.board.rules
}

func (c *Client) takePart(ctx context.Context, kind protocol.Type, fields protocol.Interaction) (*protocol.Message, error) {
	if kind == protocol.Post || kind == protocol.Vote {
		defer c.keepInSight(&fields)()
	}
	result, acks := make(chan error, 1), make(chan *protocol.Message, 1)
	var withdraw func()
	c.driver.post(func(now mono.Time) {
		withdraw = c.core.TakePart(protocol.Message{Type: kind, Interaction: fields}, now, func(reply *protocol.Message, refusal *clientcore.Refusal) {
			c.noteReply(fields.Before, reply)
			if refusal != nil {
				result <- publicError(refusal)
				return
			}
			acks <- reply
			result <- nil
		})
	})
	defer c.driver.post(func(mono.Time) { withdraw() })
	if err := c.outcome(ctx, result); err != nil {
		return nil, err
	}
	return <-acks, nil
}

func (c *Client) noteReply(before *protocol.Place, reply *protocol.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.board.lastPost = c.core.LastPost()
	if reply.Activity != nil {
		c.board.takePage(before, reply.Activity)
	}
}

// onActivity runs on the driver's goroutine, with the lock.
func (c *Client) onActivity(activity *protocol.Activity) {
	if activity != nil && c.config.OnActivity != nil {
		news := c.board.newsOf(activity)
		c.callbacks.push(0, func() { c.config.OnActivity(news) })
	}
}
