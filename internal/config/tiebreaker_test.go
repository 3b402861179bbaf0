package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestATiebreakerNeedsTwoTrunksAndMayNotRefuseTransit(t *testing.T) {
	const north = `  - name: north
    tiebreaker: true
    relays: [{name: n, data_dir: n, link: {listen: "192.0.2.3:1"}, media: {listen: "192.0.2.3:2"}, http: {listen: "192.0.2.3:3"}}]
`
	const west, east = "\n  - between: [west, north]", "\n  - between: [east, north]"
	for rest, want := range map[string]string{
		"trunks:" + west + east:                     "<nil>",
		"trunks:" + west:                            "a trunk to each of two regions",
		"    transit: false\ntrunks:" + west + east: "both sides would count its vote",
	} {
		if _, err := loadEdited(t, NewKey(), "trunks:", north+rest); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %q: %v", rest, err)
		}
	}
}
