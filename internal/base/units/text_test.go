package units

import (
	"encoding"
	"testing"
	"time"
)

type text[T any] interface {
	*T
	encoding.TextMarshaler
	encoding.TextUnmarshaler
}

func check[T comparable, P text[T]](t *testing.T, good map[string]T, bad ...string) {
	t.Helper()
	for written, want := range good {
		var got T
		if err := P(&got).UnmarshalText([]byte(written)); err != nil || got != want {
			t.Errorf("%q reads as %v, %v; want %v", written, got, err, want)
		}
		roundTrip[T, P](t, written)
	}
	for _, written := range bad {
		var got T
		if P(&got).UnmarshalText([]byte(written)) == nil {
			t.Errorf("%q reads as %v", written, got)
		}
	}
}

// roundTrip checks that whatever can be read is written in a form that reads back the same.
func roundTrip[T any, P text[T]](t *testing.T, written string) {
	t.Helper()
	var first, second T
	if P(&first).UnmarshalText([]byte(written)) != nil {
		return
	}
	once, _ := P(&first).MarshalText()
	err := P(&second).UnmarshalText(once)
	if twice, _ := P(&second).MarshalText(); err != nil || string(once) != string(twice) {
		t.Errorf("%q is written as %q, and then %q, %v", written, once, twice, err)
	}
}

func TestRates(t *testing.T) {
	check(t, map[string]Rate{
		"400Mbps": 400 * Mbps, "400 Mbps": 400 * Mbps, "400\u00a0mbps": 400 * Mbps, "1.5Mbit/s": 1500 * Kbps,
		"150Kbps": 150 * Kbps, "1Gbps": Gbps, "0bps": 0, "unlimited": Unlimited,
	}, "", "400", "400MBps", "400MB/s", "1,400kbps", "1 400kbps", "-1Mbps", "1e3kbps", "999999999Gbps", "Mbps")
}

func TestSizes(t *testing.T) {
	check(t, map[string]Size{"30kB": 30_000, "30 KB": 30_000, "1.5MB": 1_500_000, "64KiB": 65_536, "1500 B": 1500, "none": 0},
		"", "30", "30k", "30kb", "30kbit", "1,5MB", "-1kB", "kB", "9999999999GB")
}

func TestShares(t *testing.T) {
	check(t, map[string]Share{"0.3%": 0.003, "65 %": 0.65, "100%": 1, "0": 0, ".5%": 0.005},
		"", "1", "0.3", "0,3%", "101%", "-1%", "%", "NaN%")
}

func TestDurations(t *testing.T) {
	check(t, map[string]Duration{
		"30ms": Duration(30 * time.Millisecond), "30 ms": Duration(30 * time.Millisecond),
		"1m 30s": Duration(90 * time.Second), "0": 0, "never": Never, "7d": Duration(168 * time.Hour), "1 d 12h": Duration(36 * time.Hour),
	}, "", "30", "-1s", "1,5s", "1 5s", "soon", "-7d", "7d0", "1d-1h")
}

func FuzzText(f *testing.F) {
	for _, seed := range []string{"1.4 Mbps", "0.3%", "1h 2m3.5s"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, written string) {
		roundTrip[Rate](t, written)
		roundTrip[Size](t, written)
		roundTrip[Share](t, written)
		roundTrip[Duration](t, written)
	})
}
