package clientcore

import (
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// unsureLanguage is a home's after a Listen that came too fast.
const unsureLanguage = "?"

// SetLanguage takes a tag that has been parsed. Empty is the floor alone. Relays do not save it, so each Join states it.
func (c *Client) SetLanguage(language string, now mono.Time) {
	c.desiredState.language = language
	c.sendLanguage(now)
}

// sendLanguage tells the home, if that is news to it.
func (c *Client) sendLanguage(now mono.Time) {
	if h, language := c.home, c.desiredState.language; h.answered() && h.language != language {
		h.language = language
		h.request(&protocol.Message{Type: protocol.Listen, Language: language}, now)
	}
}
