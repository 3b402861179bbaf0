package protocol

// Seats goes to a client whose Join says Seated. It has the Seats that are new, and in Vacated the ids of those that
// have ended. Full replaces all.
const Seats Type = "seats"

// Seat is a session that is on stage, whether or not it sends anything.
type Seat struct {
	ID          uint32 `json:"id"`
	Participant string `json:"participant"`
	Name        string `json:"name,omitempty"`
	// Spotlit says that a host's pin is on this person, who has the floor only while their camera is on.
	Spotlit bool `json:"spotlit,omitempty"`
	// OffAir says that the scene leaves this person out. Only the crew are told of such a seat.
	OffAir bool `json:"off_air,omitempty"`
	// Language is set for an interpreter, who has no place in the picture. It offers that language, also while they are muted.
	Language string `json:"language,omitempty"`
}
