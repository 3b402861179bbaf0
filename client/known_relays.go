package client

import "trunkline/internal/sys/mono"

// Relays are the addresses of the relays that the client knows of, until it ends. They suit a later client's Config.Relays.
func (c *Client) Relays() []string {
	known := make(chan []string, 1)
	c.driver.post(func(mono.Time) { known <- c.core.KnownRelays() })
	select {
	case urls := <-known:
		return urls
	case <-c.Done():
		return nil
	}
}
