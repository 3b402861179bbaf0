package recording

// Audience is who may watch a recording.
type Audience string

// The audiences.
const (
	Hosts     Audience = "hosts"
	Attendees Audience = "attendees" // of its meeting, while that goes on
	Everybody Audience = "everybody" // who has a token for the meeting's name: it is published
)
