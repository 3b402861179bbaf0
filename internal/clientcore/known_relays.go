package clientcore

// KnownRelays are the URLs at which the client would look for a relay, best first.
func (c *Client) KnownRelays() (urls []string) {
	for _, relay := range c.relays.order {
		urls = append(urls, relay.Value().URL)
	}
	return urls
}
