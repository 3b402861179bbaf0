package token

import (
	"errors"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/base/cluster"
)

var (
	key    = cluster.Key{1}
	now    = time.Unix(1_800_000_000, 0)
	claims = Claims{Meeting: "all-hands", Subject: "u1", Name: "<b>Zoë</b>", Role: Speaker, Expires: now.Add(time.Hour), Issued: now}
)

func TestATokenOpensOnlyItsClusterUntilItExpires(t *testing.T) {
	signed, err := Issue(key, claims)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Verify(key, signed, now); err != nil || got != claims {
		t.Errorf("%+v, %v", got, err)
	}
	if got, err := Verify(key, signed, now.Add(2*time.Hour)); !errors.Is(err, ErrExpired) || got != claims {
		t.Errorf("expired: %+v, %v", got, err)
	}
	if got, err := Verify(cluster.Key{2}, signed, now.Add(2*time.Hour)); !errors.Is(err, ErrSignature) || got != (Claims{}) {
		t.Errorf("another cluster: %+v, %v", got, err)
	}
}

func TestTokensOfOtherIssuers(t *testing.T) {
	for name, test := range map[string]struct {
		method jwt.SigningMethod
		key    any
		edit   jwt.MapClaims
		want   error
	}{
		"plain":           {jwt.SigningMethodHS256, SigningKey(key), nil, nil},
		"unsigned":        {jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil, ErrSignature},
		"another method":  {jwt.SigningMethodHS512, SigningKey(key), nil, ErrSignature},
		"the cluster key": {jwt.SigningMethodHS256, key[:], nil, ErrSignature},
		"no expiry":       {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"exp": nil}, ErrMalformed},
		"no meeting":      {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"meeting": ""}, ErrMalformed},
		"unknown role":    {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"role": "admin"}, ErrMalformed},
		"a line break":    {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"name": "a\nb"}, ErrMalformed},
		"a long name":     {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"name": strings.Repeat("a", maxText+1)}, ErrMalformed},
		"for ever":        {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"exp": int64(math.MaxInt64)}, nil},
		"for never":       {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"nbf": 1e19}, ErrTooEarly},
		"issued never":    {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"iat": "1e19"}, ErrTooEarly},
		"long expired":    {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"exp": -1e19}, ErrExpired},
		"no number":       {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"exp": "Infinity"}, ErrMalformed},
		"for later":       {jwt.SigningMethodHS256, SigningKey(key), jwt.MapClaims{"nbf": now.Unix() + 60}, ErrTooEarly},
	} {
		body := jwt.MapClaims{"meeting": "m", "sub": "u", "role": "audience", "exp": now.Unix() + 100}
		maps.Copy(body, test.edit)
		signed, err := jwt.NewWithClaims(test.method, body).SignedString(test.key)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Verify(key, signed, now); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestOnlyHostsAndSpeakersMaySend(t *testing.T) {
	if !Host.MaySend() || !Speaker.MaySend() || Audience.MaySend() || Role("").MaySend() {
		t.Fail()
	}
}
