package admin

import (
	"context"
	"errors"
	"net/http"

	"trunkline/internal/activity"
	"trunkline/internal/activity/service"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The lesser side of a cut cannot tell whether a request is out of date. It makes one with If-Match, which the heal undoes
// if it was, and does not confirm that. Nothing would undo one without, so that may let nobody in or on air.

var errUnconfirmed = errors.New("this is in force on the relays in reach, but too many are not: it is undone if they have another change since that version")

func (s *Service) shareWithout(unreached []string) activity.Share {
	if (Coverage{Unreached: unreached}).mayHide() == nil {
		return activity.GreaterShare
	}
	share, _ := service.Call(context.Background(), s.Activity, func(_ mono.Time, n *activity.Node, done func(activity.Share)) {
		done(n.ShareWithout(unreached))
	}) // or the relay is stopping
	return share
}

// mayBeStale reports whether a change with no If-Match lets somebody in or on air against what may have been ruled beyond a cut.
// The lesser half goes on, but for lifting a ruling that only the other can have.
func (s *Service) mayBeStale(change moderation.Request, share activity.Share) bool {
	lifts := change.Type == protocol.Readmit || change.Type == protocol.Unmute
	if lifts && share == activity.LesserHalf && s.Moderation.Await(context.Background(), change.Meeting) == nil { // Do reports the errors
		reading, err := s.Moderation.Read(change.Meeting, change.Message)
		return err == nil && !reading.Stands
	}
	return share == activity.UnderHalf && (lifts || change.Type == protocol.GoLive || change.Type == protocol.SetRole && change.Role.MaySend())
}

// doOnThisSide is moderation.Store's Do.
func (s *Service) doOnThisSide(change moderation.Request) (moderation.Outcome, *Problem) {
	away := s.beyondReach()
	share := s.shareWithout(away)
	if !change.IfSeen && s.mayBeStale(change, share) {
		return moderation.Outcome{}, &Problem{code: http.StatusServiceUnavailable, Unreached: away, Message: "too many relays are out of reach, and may have ruled " +
			"otherwise since this was sent, so nothing was done: repeat it through another relay, or with an ETag in If-Match"}
	}
	undoable := change.IfSeen && change.Type != protocol.EndMeeting
	if undoable && share == activity.GreaterShare {
		change.Tie = ledger.FirstWins // it may be back from a cut, and have yet to catch up
	} else if undoable {
		change.Tie = ledger.Yields
	}
	o := s.Moderation.Do(change)
	if o.Err == nil && undoable && s.shareWithout(o.Unreached) < activity.GreaterShare {
		o.Err = errUnconfirmed
	}
	return o, nil
}

func isApplied(o moderation.Outcome) bool { return o.Applied() || errors.Is(o.Err, errUnconfirmed) }
