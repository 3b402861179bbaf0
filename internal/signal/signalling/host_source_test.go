package signalling

import (
	"testing"

	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

func TestOnlyAHostsSourcesAreMarkedAsSuch(t *testing.T) {
	for role, host := range map[protocol.Role]bool{protocol.Host: true, protocol.Speaker: false} {
		if got := allowed(moderation.Standing{Role: role}, []protocol.Publication{{Kind: protocol.Camera}}); got[0].Host != host {
			t.Errorf("a %s publishes %+v", role, got)
		}
	}
}
