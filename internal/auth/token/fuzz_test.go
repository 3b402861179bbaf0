package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// FuzzVerify signs what it is given, so that it reaches the claims behind the signature.
func FuzzVerify(f *testing.F) {
	f.Add(`{"alg":"HS256"}`, `{"meeting":"m","sub":"ada","role":"host","exp":2000,"nbf":1}`)
	f.Add(`{"alg":"none"}`, `{"meeting":"m","sub":"ada","role":"host","exp":1e300}`)
	key, now, encode := cluster.Key{1}, time.Unix(1000, 0), base64.RawURLEncoding.EncodeToString
	f.Fuzz(func(t *testing.T, header, body string) {
		text := encode([]byte(header)) + "." + encode([]byte(body))
		mac := hmac.New(sha256.New, SigningKey(key))
		mac.Write([]byte(text))
		signed := text + "." + encode(mac.Sum(nil))
		if claims, err := Verify(key, signed, now); (err == nil || errors.Is(err, ErrExpired)) && claims.check() != nil {
			t.Errorf("took %+v", claims)
		}
		for _, forged := range []string{signed, text + ".", body} {
			if claims, err := Verify(cluster.Key{2}, forged, now); err == nil || claims != (Claims{}) {
				t.Errorf("another key opened %+v", claims)
			}
		}
	})
}
