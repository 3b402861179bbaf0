package config

import "trunkline/internal/config/strictyaml"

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

// WithDefaults replaces each zero with its default. No limit may be negative.
func (l Limits) WithDefaults() Limits {
	_ = l.fill(strictyaml.Place{})
	return l
}

// fill sets the defaults, which are well above real use.
func (l *Limits) fill(at strictyaml.Place) error {
	for _, limit := range []struct {
		key      string
		value    *int
		fallback int
	}{
		{"max_attendees", &l.MaxAttendees, 5000},
		{"max_slots", &l.MaxSlots, 64},
		{"max_message_bytes", &l.MaxMessageBytes, 256 << 10},
		{"max_messages_per_second", &l.MaxMessagesPerSecond, 50},
		{"max_handshakes", &l.MaxHandshakes, 4096},
		{"max_joins_per_second", &l.MaxJoinsPerSecond, 1000},
		{"max_sources", &l.MaxSources, 1000},
		{"max_connections_per_subject", &l.MaxConnectionsPerSubject, 16},
	} {
		if *limit.value < 0 {
			return at.At(limit.key).Errorf("must not be negative; 0 is the default, %d", limit.fallback)
		}
		if *limit.value == 0 {
			*limit.value = limit.fallback
		}
	}
	return nil
}
