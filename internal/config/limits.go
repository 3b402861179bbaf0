package config

import (
	"cmp"
	"strings"

	"trunkline/internal/config/strictyaml"
)

// Limits bound what one relay accepts. In a File, zero means the default.
type Limits struct {
	MaxAttendees         int `yaml:"max_attendees,omitempty"`           // clients on one relay
	MaxSlots             int `yaml:"max_slots,omitempty"`               // of one client
	MaxMessageBytes      int `yaml:"max_message_bytes,omitempty"`       // of one signalling message
	MaxMessagesPerSecond int `yaml:"max_messages_per_second,omitempty"` // from one client
	MaxHandshakes        int `yaml:"max_handshakes,omitempty"`          // connections that are still being set up
	MaxJoinsPerSecond    int `yaml:"max_joins_per_second,omitempty"`    // new sessions on one relay
	MaxSources           int `yaml:"max_sources,omitempty"`             // of one meeting

	MaxConnectionsPerSubject int `yaml:"max_connections_per_subject,omitempty"` // to one meeting, on one relay
}

// defaultLimits are well above real use.
var defaultLimits = Limits{
	MaxAttendees: 5000, MaxSlots: 64, MaxMessageBytes: 256 << 10, MaxMessagesPerSecond: 50, MaxHandshakes: 4096,
	MaxJoinsPerSecond: 1000, MaxSources: 1000, MaxConnectionsPerSubject: 16,
}

var limitKeys = strings.Fields(`max_attendees max_slots max_message_bytes max_messages_per_second max_handshakes
	max_joins_per_second max_sources max_connections_per_subject`)

// values are in the order of limitKeys.
func (l *Limits) values() []*int {
	return []*int{
		&l.MaxAttendees, &l.MaxSlots, &l.MaxMessageBytes, &l.MaxMessagesPerSecond, &l.MaxHandshakes,
		&l.MaxJoinsPerSecond, &l.MaxSources, &l.MaxConnectionsPerSubject,
	}
}

// WithDefaults replaces each zero with its default.
func (l Limits) WithDefaults() Limits { return l.over(defaultLimits) }

func (l Limits) over(fallback Limits) Limits {
	for i, value := range l.values() {
		*value = cmp.Or(*value, *fallback.values()[i])
	}
	return l
}

func (l Limits) check(at strictyaml.Place) error {
	for i, value := range l.values() {
		if *value < 0 {
			return at.At(limitKeys[i]).Errorf("must not be negative; 0 is the default, %d", *defaultLimits.values()[i])
		}
	}
	return nil
}
