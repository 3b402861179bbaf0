package signalling

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// Config connects a Node to the rest of its relay. Nothing in it may block, or call the Node.
// The callbacks that the Node hands out do nothing but Post, so they may be called at any time.
type Config struct {
	// Cluster gives the present cluster file. Call Reload after it changes.
	Cluster func() *config.Cluster
	Name    string // of this relay
	Process uint64 // by which other relays tell of its death
	// Answerer has the shards' certificate, and the addresses at which clients reach them now.
	Answerer func() rtc.Answerer
	// GrantTURN gives credentials for the relay's own TURN server, at that URL.
	GrantTURN func(url string) *protocol.ICEServer
	Reach     func() Reach

	Sessions Sessions
	Shards   Shards
	Rulings  Rulings
	Activity Activity // unless it is zero
	Offices  Offices  // unless it is nil

	// VerifyForeign judges the tokens that no cluster key has signed, if the cluster file names issuers. Call Retry when it has fetched keys.
	VerifyForeign func(signed string, now time.Time) (token.Claims, error)

	// Visit, if set, opens the diary of each connection that is admitted.
	Visit func(inspect.Arrival) inspect.Diary
	// LogFull, if set, reports that the log cannot take the record of another visit.
	LogFull func() bool

	// Refresh is a moderation.Store's. Only a meeting with an event needs it.
	Refresh func(meeting string, done func(error))

	// EndEarlier, if set, is the backbone's.
	EndEarlier func(feed.Source)
	// Sit is the backbone's too. It leads to SetSeat on each relay that serves the meeting.
	Sit func(who feed.Source, taken bool)

	// Find starts a search of every relay, and gives done the reply to a protocol.Find.
	Find func(meeting, text string, done func(*protocol.Message))

	// SendPlacement offers a datagram to ReceivePlacement on another relay.
	SendPlacement func(to cluster.RelayID, payload []byte)

	// Post has the driver run a task in a later turn, after those posted before it.
	Post func(task func(mono.Time))
	// Date is the wall clock, which only tokens depend on.
	Date   func(mono.Time) time.Time
	Random *rand.Rand
	Log    *slog.Logger
}

// Reach is how much of the cluster a relay reaches, as a hello tells it.
type Reach struct {
	Starting, Apart bool
	// Recovering says that it was sick lately, so that others had better get the clients.
	Recovering bool
	// OutOfTouch is the opposite of membership.InTouch.
	OutOfTouch bool
	Company    protocol.Company
}

// Socket is one client's WebSocket. A driver may write all that one turn has sent at once.
type Socket interface {
	// Send queues a message, which nobody changes afterwards. text is its JSON if that is shared, or else nil.
	Send(message *protocol.Message, text []byte)
	// Notify is Send for a shard's goroutine. Its notices wait for Joined.
	Notify(*edge.Notice)
	// Joined says that a join's answer is queued, and whether the client has asked for heartbeats.
	Joined(media Media, heartbeats bool)
	// Close ends the WebSocket after what is queued. Later messages are dropped.
	Close()
}

// Sessions is a session.Store.
type Sessions interface {
	Create(meeting string, events session.Events) Session
	Resume(token, meeting string, events session.Events, done func(session.State, error)) (Session, error)
	IDOf(token string) (id session.ID, genuine bool)
	Terms(token, meeting string, holder []string) (session.Terms, error)
}

// Session is a session.Session.
type Session interface {
	ID() session.ID
	Seed() string
	Redraw()
	Token() string
	Incarnation() uint32
	Arrive(cluster.RelayID, time.Time) (previous cluster.RelayID, began time.Time)
	Rebegin(time.Time)
	Alive(time.Time)
	Reached(version uint64)
	ServedBy(process uint64) (previous uint64)
	Carry(session.Hand) (previous session.Hand)
	Bind(session.Terms) (changed bool)
	Write(state session.State, done func(error))
	Recall(done func(session.State, error))
	InUse()
	Hasten()
	End(done func(error))
	Detach()
}

// Shards is a shard.Pool.
type Shards interface {
	Attach(shard.Attachment) Media
	Load() float64
	Contended() bool
}

// Media is a shard.Client. The Node never calls Inspect, which waits.
type Media interface {
	SetView(protocol.View)
	Publish([]protocol.Publication)
	SetPhase(media.Phase, []protocol.Publication)
	SetCrew(bool)
	SetLanguage(string)
	Barrier(done func())
	ExpectSpeaker(protocol.SourceID)
	TakeFloor(asked mono.Time, id protocol.SourceID, ago time.Duration, version uint64)
	KeyframeTaken(mid, rid string)
	NextSequence(mid string, next map[string]uint16)
	FindPin(asked mono.Time, id protocol.SourceID, done func(edge.PinOutcome))
	HandOver(done func([]protocol.Mark))
	TakeOver([]protocol.Mark)
	Confirm(at mono.Time)
	Packets() protocol.Packets
	Detach(ended bool)
	Inspect(context.Context) (inspect.Reception, error)
}

// Rulings is a moderation.Store.
type Rulings interface {
	Knows(meeting string) bool
	Use(meeting string, change int)
	Standing(token.Claims) moderation.Standing
	Submit(request moderation.Request, done func(moderation.Outcome)) error
	Version(meeting string) uint64
	Date() time.Time
	HandDate() uint64
	Attend(meeting string, who attendance.Attendee) (leave func())
	WatchList(meeting string) (stop func())
}

// post runs a task in a later turn. Unlike the Node's other methods, any goroutine may call it.
func (n *Node) post(task func()) {
	n.config.Post(func(now mono.Time) {
		n.now = now
		task()
	})
}

// later makes a callback that runs task in a later turn.
func later[T any](n *Node, task func(T)) func(T) {
	return func(value T) { n.post(func() { task(value) }) }
}

// laterPair is later, for a callback with two arguments.
func laterPair[A, B any](n *Node, task func(A, B)) func(A, B) {
	return func(a A, b B) { n.post(func() { task(a, b) }) }
}
