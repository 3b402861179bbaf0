package whip

import "testing"

func FuzzFragment(f *testing.F) {
	f.Add("a=ice-ufrag:u\r\na=ice-pwd:p\r\nm=audio 9 RTP/AVP 0\r\na=end-of-candidates\r\n")
	f.Fuzz(func(t *testing.T, fragment string) {
		_, before := restarts(fragment, "u", "p")
		if restart, err := restarts(fragment+"\r\na=ice-pwd:other", "u", "p"); before == nil && (err != nil || !restart) {
			t.Errorf("a new password was missed: %v", err)
		}
	})
}
