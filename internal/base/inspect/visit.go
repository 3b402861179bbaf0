package inspect

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

// Arrival is a connection that has been admitted.
type Arrival struct {
	Attendee
	Meeting string
	// Address is the one with which they have signed in, if any.
	Address string
	// Session is the same on all connections of one visit, and Incarnation rises.
	Session     [16]byte
	Incarnation uint32
	// Began is when the session did, and Previous is the relay that last answered its client, or zero.
	Began    time.Time
	Previous cluster.RelayID
	// Rebegin, unless nil, has later arrivals state another Began, since the visit up to then is in a log. It must not block.
	Rebegin func(time.Time)
}

// Program is the role of a visit that is no person's.
const Program protocol.Role = "program"

// Diary takes what happens to one connection. Any goroutine may call it, and it does not block.
type Diary interface {
	// Connected says that its media is up.
	Connected()
	// TooLate says that it is a resume of a session that had ended. Its media may have come up before that was known.
	TooLate()
	// Troubled states all that is wrong with its pictures, when that changes. It does not keep the list.
	Troubled([]Trouble)
	// Closed says why it ended, if the relay knows, and whether its session may go on elsewhere.
	Closed(why protocol.Reason, resumable bool)
}

// Symptom is one thing that can be wrong with a connection's pictures.
type Symptom struct {
	// Frozen pictures stand still or are missing. The others play below what was asked for.
	Frozen bool
	Stage  bool
	Reason protocol.Reason
}

// Trouble is a Symptom, with the most important picture that has it.
type Trouble struct {
	Symptom
	Sender string
	// For is how long that picture has been frozen.
	For time.Duration
	// Loss and Capacity are the last mile's, as in a Reception.
	Loss     float64
	Capacity int64
}

// Reasons that only an operator is given.
const (
	// LastMileLoss says that the client cannot decode what it has, and has asked for a keyframe.
	LastMileLoss protocol.Reason = "last_mile_loss"
	// LastMileSilent says that pictures are sent, and that the client has not been heard for longer than a lost report explains.
	LastMileSilent protocol.Reason = "last_mile_silent"
	// Unheard is no spell. It says that the client has sent nothing for a while, so its stay ends then unless it is heard again.
	Unheard protocol.Reason = "unheard"
	// MediaBlocked is a first connection whose media never came up.
	MediaBlocked protocol.Reason = "media_blocked"
	// Connecting is a MediaBlocked of somebody whose media then came up another way.
	Connecting protocol.Reason = "connecting"
	// Reconnecting is the time between one connection and the next.
	Reconnecting protocol.Reason = "reconnecting"
)
