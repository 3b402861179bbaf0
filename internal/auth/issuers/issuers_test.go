package issuers_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var keys = map[string]crypto.Signer{
	"rsa": must(rsa.GenerateKey(rand.Reader, 2048)), "weak": must(rsa.GenerateKey(rand.Reader, 1024)),
	"ec": must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), "ed": ed25519.NewKeyFromSeed(make([]byte, 32)),
}

// world is one relay, and an identity provider on loopback.
type world struct {
	*relaytest.Cluster
	t       *testing.T
	body    atomic.Value // empty while the provider is down
	fetches atomic.Int32
	delay   atomic.Int64 // of each reply
}

func newWorld(t *testing.T, published ...string) *world {
	w := &world{t: t, Cluster: relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
	w.publish(published...)
	provider := relaytest.Serve(t, http.HandlerFunc(func(reply http.ResponseWriter, _ *http.Request) {
		w.fetches.Add(1)
		time.Sleep(time.Duration(w.delay.Load()))
		if w.body.Load() == "" {
			reply.WriteHeader(http.StatusBadGateway)
		}
		_, _ = fmt.Fprint(reply, w.body.Load())
	}))
	w.Amend(func(f *config.File) {
		f.Issuers = []config.Issuer{{Issuer: "https://login.test", Audience: "video", JWKSURL: provider}}
	})
	w.StartAll()
	return w
}

func (w *world) publish(ids ...string) {
	set := []any{map[string]string{"kty": "of a later standard"}, jose.JSONWebKey{KeyID: "shared", Key: []byte("a secret that all can read")}}
	for _, id := range ids {
		set = append(set, jose.JSONWebKey{KeyID: id, Key: keys[id].Public(), Use: "sig"})
	}
	w.body.Store(string(must(json.Marshal(map[string]any{"keys": set}))))
}

func sign(method, id string, key any, edit jwt.MapClaims) string {
	claims := jwt.MapClaims{"iss": "https://login.test", "aud": "video", "sub": "ada", "meeting": "m", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, edit)
	unsigned := jwt.NewWithClaims(jwt.GetSigningMethod(method), claims)
	unsigned.Header["kid"] = id
	return must(unsigned.SignedString(key))
}

func (w *world) says(signed, want string) {
	w.t.Helper()
	reply := w.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: signed})
	reason, detail, _ := strings.Cut(want, ": ")
	if string(reply.Reason)+string(reply.Role) != reason || !strings.Contains(reply.Detail, detail) {
		w.t.Errorf("got %s%s: %s, want %s", reply.Role, reply.Reason, reply.Detail, want)
	}
}

func TestWhichTokensLetIn(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t, "rsa", "ec", "ed", "weak")
		edited := func(edit jwt.MapClaims) string { return sign("RS256", "rsa", keys["rsa"], edit) }
		for signed, want := range map[string]string{
			edited(nil): "audience",
			edited(jwt.MapClaims{"role": "host", "aud": []string{"mail", "video"}, "groups": strings.Repeat("x", 6000)}): "host",
			sign("ES256", "", keys["ec"], nil):                "audience",
			sign("EdDSA", "ed", keys["ed"], nil):              "audience",
			w.Token("bo", token.Speaker):                      "speaker",
			edited(jwt.MapClaims{"iss": "https://else.test"}): "bad_token: issuer",
			edited(jwt.MapClaims{"aud": "mail"}):              "bad_token: audience",
			edited(jwt.MapClaims{"aud": nil}):                 "bad_token: audience",
			edited(jwt.MapClaims{"meeting": nil}):             "bad_token: the meeting is empty",
			edited(jwt.MapClaims{"exp": nil}):                 "bad_token: expiry",
			edited(jwt.MapClaims{"exp": 5}):                   "bad_token: expired",
			edited(jwt.MapClaims{"nbf": 1 << 40}):             "bad_token: not valid yet",
			edited(jwt.MapClaims{"role": "admin"}):            "bad_token: role",
			sign("RS256", "rsa", keys["weak"], nil):           "bad_token: not signed",
			sign("RS256", "weak", keys["weak"], nil):          "bad_token: not signed",

			sign("none", "rsa", jwt.UnsafeAllowNoneSignatureType, nil):                       "bad_token: signed with none of",
			sign("HS512", "shared", []byte("a secret that all can read"), nil):               "bad_token: signed with none of",
			sign("HS256", "rsa", must(x509.MarshalPKIXPublicKey(keys["rsa"].Public())), nil): "bad_token: not signed",
		} {
			w.says(signed, want)
		}
		must(relaytest.Watch(t.Context(), client.Config{Relays: []string{w.URL("east-1")}, Token: edited(nil)})).Close()
	})
}

func TestKeysRotateAndOutlastTheirProvider(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t, "rsa")
		old, fresh, later := sign("RS256", "rsa", keys["rsa"], nil), sign("ES256", "ec", keys["ec"], nil), sign("EdDSA", "ed", keys["ed"], nil)
		w.says(old, "audience")
		w.publish("ec")
		w.says(fresh, "audience") // at its first try
		w.says(old, "bad_token: not signed")

		for _, outage := range []string{"", "<html>Sign in</html>", `{"keys": []}`} {
			w.body.Store(outage)
			w.Restart("east-1")
			w.says(fresh, "audience")
			w.says(later, "overloaded: cannot fetch")
		}
		w.publish("ec", "ed")
		w.says(later, "audience")
	})
}

func TestStrangersCannotFloodTheProvider(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, began := newWorld(t, "ed"), time.Now()
		var strangers sync.WaitGroup
		for i := range 4 {
			strangers.Go(func() { w.says(sign("EdDSA", fmt.Sprint(i), keys["ed"], nil), "bad_token: not signed") })
		}
		strangers.Wait()
		if fetches, most := w.fetches.Load(), 2+int32(time.Since(began).Seconds()); fetches > most {
			t.Errorf("%d fetches, and %d are allowed", fetches, most)
		}
	})
}

func TestAProviderCanWithdrawItsOnlyKey(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, signed := newWorld(t, "ed"), sign("EdDSA", "ed", keys["ed"], nil)
		w.says(signed, "audience")
		w.body.Store(`{"keys": []}`)
		time.Sleep(3 * time.Minute)
		w.says(signed, "bad_token")
		w.body.Store("")
		w.Restart("east-1")
		w.says(signed, "overloaded: cannot fetch")
		w.publish("ed")
		w.says(signed, "audience")
	})
}

func TestAnIssuersLastKeyStaysGoodWhileItIsDown(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w, signed := newWorld(t, "ed"), sign("EdDSA", "ed", keys["ed"], nil)
		w.says(signed, "audience")
		w.body.Store("")
		time.Sleep(3 * time.Minute)
		w.says(signed, "audience")
	})
}
