package netcheck

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestResultsAreSummedByPlaceWithTheWorstFirst(t *testing.T) {
	var results []Result
	test := func(who, network string, way Way, rate int64) {
		at := time.Unix(int64(len(results)), 0)
		results = append([]Result{{At: at, Participant: who, Network: netip.MustParsePrefix(network), Region: "east", Way: way, Rate: rate}}, results...)
	}
	test("ada", "192.0.2.1/32", None, 0)
	test("ada", "192.0.2.1/32", UDP, 50e6) // once the firewall was opened
	test("ada", "198.51.100.1/32", UDP, 2e6)
	test("bo", "192.0.2.2/32", TLS, 40e6)
	test("cy", "203.0.113.9/32", HTTPS, 9e6)
	test("di\x1b", "203.0.113.9/32", None, 8e6)
	test("ed", "198.51.100.2/32", TCP, 0)
	got := Table(Summarize(results, func(network netip.Prefix) string {
		return map[bool]string{true: "paris"}[network.Overlaps(netip.MustParsePrefix("192.0.2.0/24"))]
	}))
	const want = `
PLACE           PEOPLE  UDP  TCP  TLS  ONLY HTTPS  BLOCKED  SLOW  MEDIAN MBPS
203.0.113.9     2       0    0    0    1           1        0     8.0
others in east  2       1    1    0    0           0        1     2.0
office paris    2       1    0    1    0           0        0     40.0

203.0.113.9: "di\x1b" cannot watch.
others in east: "ada" has 2.0 Mbps.
`
	if got != strings.TrimPrefix(want, "\n") {
		t.Errorf("got:\n%s", got)
	}
}
