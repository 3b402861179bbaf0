package client

import (
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// SetLanguage has OnSound get the interpreters of a language too, such as "pt-BR", or with none the floor alone. The choice
// outlasts a change of relay. Their sources have that Language, and protocol.FloorGain says how to play them.
func (c *Client) SetLanguage(tag string) error {
	language, err := protocol.ParseLanguage(tag)
	if err == nil {
		c.driver.post(func(now mono.Time) { c.core.SetLanguage(language, now) })
	}
	return err
}
