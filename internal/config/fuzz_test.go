package config

import "testing"

func FuzzAddress(f *testing.F) {
	f.Add(":7000")
	f.Add("[::ffff:192.0.2.1]:7000")
	f.Fuzz(func(t *testing.T, text string) {
		var first, again Address
		if first.UnmarshalText([]byte(text)) == nil && (again.UnmarshalText([]byte(first.written())) != nil || again != first) {
			t.Errorf("%q reads as %v, and that as %v", text, first, again)
		}
	})
}
