package clientcore

import (
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
)

// Link is what a client uses of an rtc.Conn.
type Link interface {
	Poll(now mono.Time) mono.Time
	Receive(now mono.Time, path udp.Path, packet []byte) (rtc.Kind, []byte)
	Check(now mono.Time)
	Ready() bool
	Err() error
	Heard() mono.Time
	ProtectRTP(dst, header, payload []byte) []byte
	ProtectRTCP(dst, packet []byte) []byte
	Close()
}

func (c *Config) newLink(session *rtc.Session, config rtc.Config) Link {
	if c.NewLink != nil {
		return c.NewLink(session, config)
	}
	return rtc.NewConn(session, config)
}
