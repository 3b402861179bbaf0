package members

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// recoverAsTold wants the status to ask for a recover, and that to mend it.
func (f *fleet) recoverAsTold(why string, relays int) {
	f.t.Helper()
	if troubles := fmt.Sprint(f.status("east-1").Troubles()); !strings.Contains(troubles, why) || !strings.Contains(troubles, "trunkline recover") {
		f.t.Errorf("the troubles are %s", troubles)
	}
	f.call("east-1", "POST", admin.Prefix+"/recover", "")
	f.awaitWhole("east-1", relays)
}

func TestTheStatusTellsOfADeadVoterThatTheFileHasDropped(t *testing.T) {
	for _, staying := range []int{1, 2} {
		relaytest.Run(t, fmt.Sprint(staying), func(t *testing.T) {
			p := pods{fleet: start(t, staying+1, 0)}
			time.Sleep(10 * time.Second)
			p.cut("east-1") // so that no voter is replaced between the crashes
			p.crash(names("east", 2, staying)...)
			p.crash("east-1")
			p.cut()
			p.Amend(func(file *config.File) {
				file.Epoch, file.Regions[0].Relays = 2, file.Regions[0].Relays[:staying]
			})
			p.restart(names("east", 1, staying)...)
			time.Sleep(20 * time.Second)
			p.recoverAsTold("no relay can join or leave", staying)
			p.join("east-4")
		})
	}
}

func TestNoRegionIsDroppedUnseenWhileItHasMembers(t *testing.T) {
	virtual(t, func(t *testing.T) {
		f, east := start(t, 3, 0), names("east", 1, 3)
		f.join("west-1")
		f.Amend(func(file *config.File) { file.Epoch, file.Regions, file.Trunks = 2, slices.Clip(file.Regions[:1]), nil })
		if err := f.Relays["east-1"].Reload(f.Config); err == nil || !strings.Contains(err.Error(), "west-1") {
			t.Errorf("the reload gives %v", err)
		}
		f.must(f.Relays["west-1"].Close())
		time.Sleep(5 * time.Second)
		for _, name := range east {
			f.must(f.Relays[name].Reload(f.Config))
		}
		time.Sleep(20 * time.Second)
		f.recoverAsTold("west-1", 3)
	})
}
