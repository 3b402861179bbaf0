package client

import (
	"context"

	"trunkline/protocol"
)

// Recording describes the meeting's recording, if one is being made.
func (c *Client) Recording() (recording protocol.Recording, is bool) {
	recording = c.snapshot().recording
	return recording, recording.ID != ""
}

// StartRecording records the meeting, and tells everybody. It is for hosts, and does nothing if one is being made.
func (c *Client) StartRecording(ctx context.Context) error {
	return c.order(ctx, protocol.Message{Type: protocol.StartRecording})
}

// StopRecording undoes StartRecording.
func (c *Client) StopRecording(ctx context.Context) error {
	return c.order(ctx, protocol.Message{Type: protocol.StopRecording})
}
