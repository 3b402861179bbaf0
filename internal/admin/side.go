package admin

import (
	"errors"
	"net/http"

	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// The lesser side of a cut cannot tell whether a request is out of date. It makes one with If-Match, which the heal undoes
// if it was, and does not confirm that. Nothing would undo one without, so that may let nobody in or on air.

var errUnconfirmed = errors.New("this is in force on the relays in reach, but too many are not: it is undone if they have another change since that version")

// letsIn reports whether a change lets somebody in or on air, against what may have been ruled beyond a partition.
func letsIn(change moderation.Request) bool {
	return change.Type == protocol.Readmit || change.Type == protocol.Unmute || change.Type == protocol.GoLive || change.Type == protocol.SetRole && change.Role.MaySend()
}

// doOnThisSide is moderation.Store's Do.
func (s *Service) doOnThisSide(change moderation.Request) (moderation.Outcome, *Problem) {
	away, inTouch := s.beyondReach(), s.InTouch()
	if !change.IfSeen && !inTouch && letsIn(change) {
		return moderation.Outcome{}, &Problem{code: http.StatusServiceUnavailable, Unreached: away, Message: "too many relays are out of reach, and may have ruled " +
			"otherwise since this was sent, so nothing was done: repeat it through another relay, or with an ETag in If-Match"}
	}
	undoable := change.IfSeen && change.Type != protocol.EndMeeting
	if undoable && inTouch {
		change.Tie = ledger.FirstWins // it may be back from a cut, and have yet to catch up
	} else if undoable {
		change.Tie = ledger.Yields
	}
	o := s.Moderation.Do(change)
	if o.Err == nil && undoable && !s.InTouch() {
		o.Err = errUnconfirmed
	}
	return o, nil
}

func isApplied(o moderation.Outcome) bool { return o.Applied() || errors.Is(o.Err, errUnconfirmed) }
