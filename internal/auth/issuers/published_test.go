package issuers_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"maps"
	"math/big"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

type members = map[string]any

func jwkOf(id string, public any, edit members) members {
	var key members
	_ = json.Unmarshal(must(json.Marshal(jose.JSONWebKey{KeyID: id, Key: public})), &key)
	maps.Copy(key, edit)
	return key
}

func (w *world) publishJWKs(set ...members) {
	w.body.Store("\ufeff" + string(must(json.Marshal(members{"keys": set}))))
}

func TestKeysAsProvidersPublishThem(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		public := keys["rsa"].Public().(*rsa.PublicKey)
		template := &x509.Certificate{SerialNumber: big.NewInt(0x1234567)}
		der := must(x509.CreateCertificate(rand.Reader, template, template, public, keys["rsa"]))
		negative := strings.Replace(string(der), "\x02\x04\x01\x23\x45\x67", "\x02\x04\x81\x23\x45\x67", 1)
		standard := base64.StdEncoding.EncodeToString
		const otherUse = "bad_token: not meant for signatures"
		kinds := map[string]struct {
			edit members
			want string
		}{
			"a negative serial":  {members{"x5c": []string{standard([]byte(negative))}}, "audience"},
			"an empty x5c":       {members{"x5c": []string{""}, "x5t": "?", "x5u": 5}, "audience"},
			"only a certificate": {members{"x5c": []string{standard(der)}, "n": nil, "e": nil}, "audience"},
			"standard base64":    {members{"n": standard(append([]byte{0}, public.N.Bytes()...))}, "audience"},
			"7":                  {members{"kid": 7, "use": "SIG", "alg": nil}, "audience"},
			"to verify":          {members{"key_ops": []string{"verify"}}, "audience"},
			"to encrypt":         {members{"key_ops": []string{"encrypt"}}, otherUse},
			"to wrap":            {members{"key_ops": "wrapKey", "use": "sig"}, otherUse},
			"enc":                {members{"use": "enc"}, otherUse},
			"OAEP":               {members{"alg": "RSA-OAEP-256"}, otherUse},
			"leaked":             {members{"d": "AQAB"}, "bad_token: its secret is published"},
		}
		// One key in 256 has a coordinate that begins with a zero byte.
		short := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		for must(short.PublicKey.Bytes())[1] != 0 {
			short = must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		}
		large := must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))
		set := []members{
			jwkOf("short", short.Public(), members{"x": standard(must(short.PublicKey.Bytes())[2:33])}),
			jwkOf("large", large.Public(), nil), jwkOf("ed", keys["ed"].Public(), members{"alg": "Ed25519"}),
		}
		for id, kind := range kinds {
			set = append(set, jwkOf(id, public, kind.edit))
		}
		w.publishJWKs(set...)
		for id, kind := range kinds {
			t.Log(id)
			w.says(sign("RS256", id, keys["rsa"], nil), kind.want)
		}
		w.says(sign("ES256", "short", short, nil), "audience")
		w.says(sign("ES512", "large", large, nil), "audience")
		w.says(sign("EdDSA", "ed", keys["ed"], nil), "audience")
	})
}

func TestAReplyWithNoUsableKeyLeavesTheGoodOnes(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t, "rsa")
		good := sign("RS256", "rsa", keys["rsa"], nil)
		w.says(good, "audience")
		w.publish("weak")
		w.says(sign("RS256", "weak", keys["weak"], nil), "bad_token: under 2048 bits") // which proves a fetch
		w.says(good, "audience")
		w.Restart("east-1")
		w.says(good, "audience")

		w.publishJWKs(jwkOf("rsa", keys["rsa"].Public(), members{"use": "enc"}))
		w.says(sign("RS256", "other", keys["rsa"], nil), "bad_token: not signed")
		w.says(good, "bad_token: not meant for signatures")
	})
}

func TestClaimsAsProvidersWriteThem(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t, "ed")
		for want, edits := range map[string][]jwt.MapClaims{
			"host":                      {{"role": []string{"speaker", "staff", "host"}}},
			"speaker":                   {{"role": []string{"speaker"}}},
			"audience":                  {{"role": []string{}}, {"role": []string{"staff"}}, {"meeting": []string{"m"}, "jti": 9}, {"name": members{"given": "Ada"}}, {"sub": strings.Repeat("s", 255)}},
			"bad_token: several values": {{"meeting": []string{"m", "n"}}},
			"bad_token: named meeting":  {{"meeting": nil}},
			"bad_token: exp, nbf":       {{"exp": "soon"}},
		} {
			for _, edit := range edits {
				w.says(sign("EdDSA", "ed", keys["ed"], edit), want)
			}
		}

		signed := sign("EdDSA", "ed", keys["ed"], jwt.MapClaims{"sub": uint64(1<<63 + 1), "role": "host", "meeting": relaytest.Meeting, "name": "a\tb" + strings.Repeat("कि", 43)})
		line := w.Dial("east-1")
		line.Must(protocol.Message{Type: protocol.Join, Token: signed, Offer: must(rtc.NewOffer(must(rtc.NewIdentity()), rtc.Shape{VideoSlots: 1})).SDP})
		var people []protocol.Person
		for len(people) == 0 {
			people = line.Expect(protocol.People).People
		}
		if want := "a b" + strings.Repeat("कि", 20) + "…"; people[0].Participant != "9223372036854775809" || people[0].Name != want {
			t.Errorf("listed as %+v", people[0])
		}
	})
}

func TestAPlayerWaitsOutASlowFetch(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t, "rsa")
		w.says(sign("RS256", "rsa", keys["rsa"], nil), "audience")
		w.delay.Store(int64(2500 * time.Millisecond))

		w.publish("ec")
		offer := must(rtc.NewOffer(must(rtc.NewIdentity()), rtc.Shape{VideoSlots: 1})).SDP
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, w.HTTP("east-1")+"/whep/m", strings.NewReader(offer)))
		request.Header = http.Header{"Content-Type": {"application/sdp"}, "Authorization": {"Bearer " + sign("ES256", "ec", keys["ec"], nil)}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusCreated {
			t.Errorf("a player got %s", response.Status)
		}
	})
}
