package admin_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/base/inspect"
	"trunkline/internal/office/driver"
	"trunkline/internal/relay/relaytest"
)

// openOffice returns once the world's viewer has moved to an office relay, and that has reported.
func (w *world) openOffice(region string) *relaytest.OfficeRelay {
	box := w.StartOfficeRelay(driver.RelayConfig{Credential: w.AddOffice("branch", region)})
	box.Serves(1)
	time.Sleep(3 * time.Second)
	return box
}

func TestAnOfficeIsShownWithWhatItsRelaySaves(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		box := w.openOffice("west")
		w.watch("west-1", "cy")
		w.watch("hub-1", "di")
		time.Sleep(5 * time.Second)
		office := get[struct{ Offices []inspect.Office }](w, "east-1", "/offices").Offices[0]
		if office.Viewers != 3 || len(office.Relays) != 1 || !strings.HasPrefix(office.Relays[0].Parent, "west-") || len(office.Meetings) != 1 ||
			office.Rate == 0 || office.Saved < office.Rate || office.Saved > 3*office.Rate {
			t.Errorf("three viewers of one stream are shown as %+v", office)
		}
		line := relaytest.Network(t).Addr().String() + "/32"
		for behind, want := range map[string]int{"branch": 3, "branch&limit=2": 2, "other": 0, line: 4, "192.0.2.1/32": 0} {
			if got := get[admin.Page](w, "east-1", "/meetings/"+url.PathEscape(office.Meetings[0])+"/attendees?behind="+behind).Attendees; len(got) != want {
				t.Errorf("behind %s are %+v", behind, got)
			}
		}
		if seen := w.call("east-1", "GET", "/meetings/"+url.PathEscape(office.Meetings[0])+"/attendees/di", 200); !strings.Contains(seen, "branch") || !strings.Contains(seen, "high") {
			t.Errorf("a viewer there is shown as %s", seen)
		}
		box.Close()
		time.Sleep(time.Second)
		if table := get[*admin.Status](w, "east-1", "/status").Table(); !strings.Contains(table, "office branch has no relay running") {
			t.Errorf("the status is %s", table)
		}
	})
}
