package admin_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestStatusShowsFilesInAnotherOrder(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})}
		w.admin = w.adminToken(token.Admin, time.Hour)
		w.Amend(func(f *config.File) { slices.Reverse(f.Regions[0].Relays) })
		for reloaded, name := range []string{"east-1", "east-2", "east-3"} {
			if err := w.Relays[name].Reload(w.Config); err != nil {
				t.Fatal(err)
			}
			status := get[admin.Status](w, "east-1", "/status")
			if troubles := fmt.Sprint(status.Troubles()); strings.Contains(troubles, "different orders") != (reloaded < 2) {
				t.Errorf("once %s has reloaded, the troubles are %s", name, troubles)
			}
		}
	})
}
