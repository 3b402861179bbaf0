package protocol

// Role is what a participant may do.
type Role string

// The roles.
const (
	Host     Role = "host"
	Speaker  Role = "speaker"
	Guest    Role = "guest" // has a camera and a microphone while the meeting is live, and is otherwise of the audience
	Audience Role = "audience"
)

// MaySend reports whether the role may publish media.
func (r Role) MaySend() bool { return r.IsCrew() || r == Guest }

// IsCrew reports whether the role may share a screen, rehearse, and read what is written backstage.
func (r Role) IsCrew() bool { return r == Host || r == Speaker }

// What any client may send.
const (
	SetHand       Type = "hand"        // Raised
	Renew         Type = "renew"       // Token; the Ack has Resume
	GetICEServers Type = "ice_servers" // Token, maybe Resume; it may come before the Join. The Ack has ICEServers, Role and Muted
)

// What only a host may send. The Ack says that it holds on every relay, and across a crash.
const (
	SetRole    Type = "set_role" // Participant, Role: Speaker, Guest or Audience
	Mute       Type = "mute"     // Participant, maybe Kind (a Microphone by default)
	Unmute     Type = "unmute"   // the same; it lets the participant send again
	Remove     Type = "remove"   // Participant
	Readmit    Type = "readmit"  // Participant
	EndMeeting Type = "end_meeting"
)

// What only a host may send about the floor. The Floor message tells the outcome.
const (
	PinFloor   Type = "pin_floor" // Source: a screen, or a camera and any later one of its sender's, which keeps the floor whoever speaks
	UnpinFloor Type = "unpin_floor"
)

// What a relay sends about roles.
const (
	// Standing has the client's own Participant, Role, and the kinds that are Muted. It follows each
	// Answer, and each change.
	Standing Type = "standing"
	// Hands goes to hosts: the Hands that have been raised longest, and the Count of all.
	Hands Type = "hands"
	// People goes to hosts: the People whom a host may want to act on. Without Full, there are more.
	People Type = "people"
	// NewVersion goes to hosts: the highest Version of the meeting's rulings and pins, when that rises.
	NewVersion Type = "version"
)

// Reasons for Refused and Closed. Every relay says the same.
const (
	Removed      Reason = "removed"
	MeetingEnded Reason = "meeting_ended"
)

// Hand is somebody who asks to speak.
type Hand struct {
	Participant string `json:"participant"`
	Name        string `json:"name,omitempty"`
}

// Person is a row of the hosts' list: somebody who is on stage or has raised a hand, or on whom a ruling stands.
type Person struct {
	Participant string `json:"participant"`
	Name        string `json:"name,omitempty"`
	Present     bool   `json:"present,omitempty"`
	// Role is empty for somebody who is not present, unless a ruling gives it.
	Role    Role   `json:"role,omitempty"`
	Raised  bool   `json:"raised,omitempty"`
	Muted   []Kind `json:"muted,omitempty"`
	Removed bool   `json:"removed,omitempty"`
	// InvitedToSpeak says that their token is a speaker's, and a host has sent them back.
	InvitedToSpeak bool `json:"invited_to_speak,omitempty"`
	// Spotlit says that the pin is on their camera, whether that is on or off.
	Spotlit bool `json:"spotlit,omitempty"`
	// Unconfirmed says that some relay may not have a ruling on them yet. Only the relay at which it was made knows.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Holds says which of the above is only a hold.
	Holds []Hold `json:"holds,omitempty"`
}

// ICEServer is one of the operator's STUN or TURN servers, in the form that RTCPeerConnection takes.
type ICEServer struct {
	URLs       []string `json:"urls"`
	Username   string   `json:"username,omitempty"`
	Credential string   `json:"credential,omitempty"`
}
