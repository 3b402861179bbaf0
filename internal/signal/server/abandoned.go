package server

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	holds "trunkline/internal/hold/service"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
	"trunkline/protocol"
)

// A request can wait for any time in front of a relay that is stopped or out of reach. Its client hangs up, repeats it
// elsewhere, and may then decide otherwise. That hang-up waits right behind it, so the relay reads on before it acts.
// A hang-up may be late or lost, so after a stop of its own the relay hangs up on whoever asks so, and the client asks again.

const (
	// maxAhead bounds that reading. A client that waits for a reply sends far less.
	maxAhead = 4 * polledws.ReadSize
	// The loop has a turn every beat. In a gap of less than longStop, no client has left it for its silence.
	beat, longStop = 100 * time.Millisecond, 400 * time.Millisecond
	// apiStop is that for the API's callers, and how long after such a stop their requests may still be old ones.
	apiStop = time.Second
)

// stops tells whether what is read now may have waited for long.
type stops struct {
	beatAt, wokeAt atomic.Int64 // mono.Times; the second is the end of the last apiStop
	woken          bool         // from a longStop, and it may not have read all that waited
}

func (s *stops) lastBeat() mono.Time { return mono.Time(s.beatAt.Load()) }

// freshUntil is when a request that is read now is too old to act on.
func (s *stops) freshUntil() mono.Time {
	if s.woken {
		return 0
	}
	return s.lastBeat().Add(longStop)
}

// watch follows each turn of a loop, and returns when the next must be. behind says that something is left to read.
func (s *stops) watch(now mono.Time, behind bool) mono.Time {
	if gap := now.Sub(s.lastBeat()); gap >= beat {
		if gap >= apiStop {
			s.wokeAt.Store(int64(now))
		}
		s.woken = gap >= longStop || s.woken && behind
		s.beatAt.Store(int64(now))
	}
	return s.lastBeat().Add(beat)
}

// JustWoke reports whether a request to the API may have waited here until its caller gave up. Any goroutine may ask.
func (s *Server) JustWoke() bool {
	beatAt, now := s.first.stops.lastBeat(), mono.Now()
	return now.Sub(beatAt) >= apiStop || now.Sub(mono.Time(s.first.stops.wokeAt.Load())) < apiStop
}

// freshRulings has the store refuse a ruling if the relay stops between reading and dating it.
type freshRulings struct {
	*holds.Rulings
	stops *stops
}

func (r freshRulings) Submit(request moderation.Request, done func(moderation.Outcome)) error {
	request.By = max(1, r.stops.freshUntil())
	err := r.Rulings.Submit(request, done)
	if errors.Is(err, moderation.ErrStale) {
		return signalling.ErrStale
	}
	return err
}

// overruling are the requests that would undo a later one.
var overruling = []protocol.Type{
	protocol.SetRole, protocol.Mute, protocol.Unmute, protocol.Remove, protocol.Readmit, protocol.EndMeeting,
	protocol.PinFloor, protocol.UnpinFloor, protocol.TakeFloor, protocol.GoBackstage, protocol.GoLive, protocol.SetEvent, protocol.LowerHand,
	protocol.StartRecording, protocol.StopRecording, protocol.SetScene, protocol.ClearScene,
}

func overrules(in signalling.Input) bool { return slices.Contains(overruling, in.Message.Type) }

// heldInput waits for release. If it is doubted, it also waits for a challenge.
type heldInput struct {
	signalling.Input
	doubted bool
}

// receive passes a message on, unless it has to wait for release. A ping waits for nothing.
// A post that has waited out a stop may have been made elsewhere since, and erased.
func (k *socket) receive(now mono.Time, r *reading, in signalling.Input) {
	doubted := overrules(in) || r.stale && in.Message.Type == protocol.Post
	waits := in.Message.Type != protocol.Ping && (len(k.ahead) > 0 || doubted)
	if waits || in.Message.Type == protocol.Join {
		in.ReadAt = r.at
	}
	if waits {
		k.ahead = append(k.ahead, heldInput{in, doubted})
		return
	}
	k.conn.Receive(now, in)
}

// release acts on what has been read, up to a request that awaits a challenge. It drops doubted ones if their client has gone.
func (k *socket) release(now mono.Time, gone, stale bool) {
	for ; len(k.ahead) > 0; k.ahead = k.ahead[1:] {
		switch in := k.ahead[0].Input; {
		case !k.ahead[0].doubted:
			k.conn.Receive(now, in)
		case gone:
		case overrules(in) && (stale || mono.Now() >= k.server.first.stops.freshUntil()):
			k.conn.ReceiveStale(now)
			gone = true
		case k.challenge.failed(now), len(k.ahead) > k.server.maxHeld():
			k.conn.ReceiveUnconfirmed(now)
			gone = true
		case k.challenge.passed == 0:
			k.sendChallenge(now)
			return
		default:
			k.conn.Receive(now, in)
		}
		k.challenge.passed = max(0, k.challenge.passed-1)
	}
	k.ahead, k.challenge = nil, challenge{serial: k.challenge.serial}
}
