package members

import (
	"strings"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestARelayWithNoFileFollowsAReloadAndARotation(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f := start(t, 1, 0)
		f.join("west-1")
		fresh := config.NewKey()
		for _, step := range []func(*config.File){
			func(file *config.File) { file.FrameAncestors = []string{"https://intranet.example.com"} },
			func(file *config.File) { file.Key += " " + fresh },
			func(file *config.File) { file.Key = fresh + " " + strings.Fields(file.Key)[0] },
			func(file *config.File) { file.Key = fresh },
		} {
			f.Amend(step)
			f.must(f.Relays["east-1"].Reload(f.Config))
			if len(f.status("east-1").Troubles()) == 0 {
				t.Error("the status shows no difference")
			}
			f.must(f.Relays["west-1"].ReloadKeys(f.Config.Keys()))
			relaytest.Await(t, "the same settings", func() bool {
				status := f.status("east-1")
				status.Expect(f.Config)
				return len(status.Relays) == 2 && len(status.Troubles()) == 0
			})
		}
	})
}
