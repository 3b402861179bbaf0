package signalling

import (
	"errors"
	"fmt"
	"strings"

	"trunkline/internal/auth/token"
	"trunkline/internal/store/session"
	"trunkline/protocol"
)

// maxDetail keeps a refusal small when it quotes what the client sent.
const maxDetail = 240

// refusal is why a request or a connection is not served.
type refusal struct {
	reason protocol.Reason
	detail string
}

var (
	refusedDraining   = &refusal{protocol.Draining, "this relay is shutting down"}
	refusedStranded   = &refusal{protocol.Stranded, "this relay is cut off from most of the cluster, has bad links or lags"}
	refusedFull       = &refusal{protocol.Full, "this relay has as many clients as it may"}
	refusedTiebreaker = &refusal{protocol.Full, "this relay is a tiebreaker, and takes no clients"}
	refusedOverloaded = &refusal{protocol.Overloaded, "this relay's CPU is nearly used up"}
	refusedLogFull    = &refusal{protocol.Overloaded, "the relay cannot write its log"}
	refusedUnruled    = &refusal{protocol.Overloaded, "this relay has just started, and is still fetching hosts' rulings"}
	refusedUnfetched  = &refusal{protocol.Overloaded, "this relay cannot reach those that keep the meeting's rulings"}
	refusedKeyless    = &refusal{protocol.Overloaded, token.ErrAwaitingKeys.Error()}
)

// Awaits reports whether an error from Admit is for want of something that is being fetched, so that it is worth trying again.
func Awaits(err error) bool {
	return errors.Is(err, refusedUnruled) || errors.Is(err, refusedUnfetched) || errors.Is(err, refusedKeyless)
}

func (r *refusal) Error() string { return r.detail }

// Reason is the cause of an error from Admit.
func Reason(err error) protocol.Reason {
	if why, ok := errors.AsType[*refusal](err); ok {
		return why.reason
	}
	return protocol.BadRequest
}

func badRequest(format string, args ...any) *refusal {
	detail := fmt.Sprintf(format, args...)
	return &refusal{protocol.BadRequest, strings.ToValidUTF8(detail[:min(len(detail), maxDetail)], "")}
}

func tokenRefusal(err error) *refusal {
	if errors.Is(err, token.ErrAwaitingKeys) {
		return refusedKeyless
	}
	return &refusal{protocol.BadToken, err.Error()}
}

func storeRefusal(err error) *refusal { return &refusal{session.Reason(err), err.Error()} }
