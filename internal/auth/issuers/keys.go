package issuers

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/auth/token"
)

const leastRSABits = 2048

var errOtherUse = errors.New("it is not meant for signatures")

// Keys are those of a provider's keys that may sign.
type Keys []jose.JSONWebKey

// Verify checks a token's signature alone, and returns its claims in JSON.
func (k Keys) Verify(signed string) ([]byte, error) {
	var claims token.Unread
	_, err := jwt.ParseWithClaims(signed, &claims, func(parsed *jwt.Token) (any, error) { return k.fitting(parsed), nil },
		jwt.WithValidMethods(Methods), jwt.WithoutClaimsValidation())
	return claims.Text, err
}

func (k Keys) fitting(parsed *jwt.Token) (fitting jwt.VerificationKeySet) {
	id, _ := parsed.Header["kid"].(string)
	for _, key := range k {
		if (id == "" || key.KeyID == "" || key.KeyID == id) && (key.Algorithm == "" || key.Algorithm == parsed.Method.Alg()) {
			fitting.Keys = append(fitting.Keys, key.Key)
		}
	}
	return fitting
}

// keySet is a JWKS. RFC 7517 has a reader leave out the keys that it cannot use.
type keySet struct {
	usable  []jose.JSONWebKey
	leftOut []leftOutKey
	// lasting says that the provider has had no usable key for a RefreshEvery. Some answer so for a moment, while they start.
	lasting bool
}

type leftOutKey struct {
	id  string
	why error
}

func (k leftOutKey) String() string { return fmt.Sprintf("%.64q: %v", k.id, k.why) }

func parseKeys(text []byte) (set keySet, err error) {
	var listed struct{ Keys []json.RawMessage }
	if json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &listed) != nil || listed.Keys == nil {
		return set, errors.New(`jwks_url did not give a key set, which is JSON with "keys": it is the jwks_uri of the provider's openid-configuration`)
	}
	for _, raw := range listed.Keys {
		var members jwk
		_ = json.Unmarshal(raw, &members) // what is no object has no members, and is left out for that
		if key, err := members.publicKey(); err != nil {
			set.leftOut = append(set.leftOut, leftOutKey{members.text("kid"), err})
		} else {
			set.usable = append(set.usable, key)
		}
	}
	return set, nil
}

// after returns the keys to use in place of old. Until it is lasting, a set with no usable key withdraws only those that it names as having another use.
func (s keySet) after(old []jose.JSONWebKey) []jose.JSONWebKey {
	if len(s.usable) > 0 || s.lasting {
		return s.usable
	}
	return slices.DeleteFunc(slices.Clone(old), func(key jose.JSONWebKey) bool {
		return slices.Contains(s.leftOut, leftOutKey{key.KeyID, errOtherUse})
	})
}

// jwk is a key's members, as its provider wrote them.
type jwk map[string]json.RawMessage

// publicKey reads only the members that a check needs, so a flaw in a certificate or a thumbprint costs nothing.
func (k jwk) publicKey() (key jose.JSONWebKey, err error) {
	switch {
	case !k.verifies():
		return key, errOtherUse
	case k.text("d") != "" || k.text("k") != "":
		return key, errors.New("its secret is published")
	case k.text("n") == "" && k.text("x") == "" && k.text("x5c") != "":
		key.Key, err = k.certified()
	default:
		size := map[string]int{"P-256": 32, "P-384": 48, "P-521": 66, "Ed25519": 32}[k.text("crv")]
		plain, _ := json.Marshal(map[string]any{
			"kty": k.text("kty"), "crv": k.text("crv"), "n": k.number("n", 0), "e": k.number("e", 0), "x": k.number("x", size), "y": k.number("y", size),
		})
		err = key.UnmarshalJSON(plain)
	}
	if err != nil {
		return key, err
	}
	if !key.IsPublic() || !key.Valid() {
		return key, errors.New("it is not a public key")
	}
	if public, isRSA := key.Key.(*rsa.PublicKey); isRSA && public.N.BitLen() < leastRSABits {
		return key, fmt.Errorf("it has under %d bits", leastRSABits)
	}
	key.KeyID, key.Algorithm = k.text("kid"), k.text("alg")
	if key.Algorithm == "Ed25519" { // RFC 9864's name
		key.Algorithm = "EdDSA"
	}
	return key, nil
}

// verifies reports whether nothing gives the key another use. Some providers copy "sign" from the private key.
func (k jwk) verifies() bool {
	use, operations := k.text("use"), texts(k["key_ops"])
	for _, encryption := range []string{"RSA1_5", "RSA-OAEP", "ECDH-"} {
		if strings.HasPrefix(k.text("alg"), encryption) {
			return false
		}
	}
	return (use == "" || strings.EqualFold(use, "sig")) &&
		(len(operations) == 0 || slices.Contains(operations, "verify") || slices.Contains(operations, "sign"))
}

func (k jwk) text(member string) string { return firstText(k[member]) }

// number rewrites a member as RFC 7518 wants it: in base64url with no padding, and of size bytes if it has a size.
// Libraries add a zero byte for the sign, or drop leading ones. It is nil for a member that is missing or damaged.
func (k jwk) number(member string, size int) *string {
	value := decodeAnyBase64(k.text(member))
	if len(value) == 0 {
		return nil
	}
	value = bytes.TrimLeft(value, "\x00")
	return new(base64.RawURLEncoding.EncodeToString(append(make([]byte, max(0, size-len(value))), value...)))
}

func (k jwk) certified() (any, error) {
	certificate, err := x509.ParseCertificate(decodeAnyBase64(k.text("x5c")))
	if err != nil {
		return nil, err
	}
	return certificate.PublicKey, nil
}

func decodeAnyBase64(text string) []byte {
	value, err := base64.RawURLEncoding.DecodeString(strings.NewReplacer("+", "-", "/", "_", "=", "", " ", "").Replace(text))
	if err != nil {
		return nil
	}
	return value
}
