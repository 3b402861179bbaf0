package relay

import (
	"fmt"
	"net/http"
	"net/netip"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/signal/server"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/visits/netcheck"
	"trunkline/protocol"
)

func (r *Relay) registerChecks(mux *http.ServeMux) {
	netcheck.Register(mux, netcheck.Config{
		Region:    r.member.Region,
		Key:       func() cluster.Key { return r.cluster.Load().Key },
		NetworkOf: func(request *http.Request) netip.Prefix { return sharedlink.KeyOf(server.ClientAddress(request)) },
		Save:      r.visitLog.Load().SaveCheck,
		Verify: func(signed string) (token.Claims, error) {
			claims, err := r.signalling.Verify(signed)
			if err != nil && signalling.Reason(err) == protocol.BadToken {
				err = fmt.Errorf("%w: %w", netcheck.ErrBarred, err)
			}
			return claims, err
		},
	})
}
