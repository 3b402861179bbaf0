package client

import (
	"context"
	"maps"
	"slices"

	"trunkline/protocol"
)

// Scene gives what a host has put on air, if anything has been chosen.
func (c *Client) Scene() (scene protocol.Scene, chosen bool) {
	if known := c.snapshot().scene; known != nil {
		return copyOf(*known), true
	}
	return scene, false
}

// Shots are the pictures that the audience is shown, with or without a scene. Ask again after each change.
func (c *Client) Shots() []protocol.Shot {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.scene.Shots(slices.Collect(maps.Values(c.state.sources)), c.state.floor)
}

// SetScene keeps all but a scene from the audience. It replaces any pin. Only a host may.
func (c *Client) SetScene(ctx context.Context, scene protocol.Scene) error {
	return c.order(ctx, protocol.Message{Type: protocol.SetScene, Scene: new(copyOf(scene))})
}

// ClearScene puts everybody who is on stage on air again.
func (c *Client) ClearScene(ctx context.Context) error {
	return c.order(ctx, protocol.Message{Type: protocol.ClearScene})
}

func copyOf(scene protocol.Scene) protocol.Scene {
	scene.People = slices.Clone(scene.People)
	return scene
}
