package admin

import (
	"strings"
	"testing"

	"trunkline/internal/base/inspect"
)

func TestTheStatusListsOffices(t *testing.T) {
	status := Status{Offices: []inspect.Office{
		{Name: "berlin", Region: "east", Relays: make([]inspect.OfficeRelay, 2), Viewers: 80, Rate: 3.2e6, Saved: 250e6},
		{Name: "lisbon", Region: "west"},
	}}
	const want = "OFFICE REGION RELAYS VIEWERS MBPS SAVED berlin east 2 80 3.2 250.0 lisbon west 0 0 0.0 0.0"
	if table := status.Table(); !strings.Contains(strings.Join(strings.Fields(table), " "), want) {
		t.Errorf("the status lacks %q:\n%s", want, table)
	}
}
