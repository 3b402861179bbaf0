package event

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/auth/signin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

type object = map[string]any

// oddProvider signs Hana in, with the habits and faults that real providers have.
type oddProvider struct {
	claims, key, info object // beyond the usual
	infoStatus        int
	readsNoHeader     bool        // the client must name itself in the form
	readsOnlyHeader   bool        // and the client has a secret
	hangs             atomic.Bool // the next request for keys has no answer
	spent             sync.Map
	busy              atomic.Int32 // the status of the next request for a token
}

func (p *oddProvider) serve(t *testing.T) (issuer string) {
	key, mux := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), http.NewServeMux()
	issuer = relaytest.Serve(t, mux)
	with := func(usual, more object) object { maps.Copy(usual, more); return usual }
	handle := func(path string, reply func(http.ResponseWriter, *http.Request) object) {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(reply(w, r))
		})
	}
	handle("/.well-known/openid-configuration", func(http.ResponseWriter, *http.Request) object {
		return object{
			"issuer": issuer, "authorization_endpoint": issuer + "/ask", "token_endpoint": issuer + "/token", "jwks_uri": issuer + "/keys",
			"userinfo_endpoint": issuer + "/info", "id_token_signing_alg_values_supported": []string{"EdDSA"},
		}
	})
	mux.HandleFunc("/ask", func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, r.FormValue("redirect_uri")+"?code="+r.FormValue("nonce"), http.StatusFound)
	})
	handle("/keys", func(_ http.ResponseWriter, r *http.Request) object {
		if p.hangs.Swap(false) {
			<-r.Context().Done()
		}
		return object{"keys": []object{with(object{"kty": "OKP", "crv": "Ed25519", "x": base64.RawURLEncoding.EncodeToString(key[ed25519.SeedSize:])}, p.key)}}
	})
	handle("/token", func(w http.ResponseWriter, r *http.Request) object {
		if status := p.busy.Swap(0); status != 0 {
			w.WriteHeader(int(status))
			return object{"error": "temporarily_unavailable"}
		}
		if _, _, named := r.BasicAuth(); p.readsOnlyHeader && !named {
			w.WriteHeader(http.StatusUnauthorized)
			return object{"error": "invalid_client"}
		}
		if _, spent := p.spent.LoadOrStore(r.FormValue("code"), true); spent || r.FormValue("client_id") == "" && p.readsNoHeader {
			w.WriteHeader(http.StatusBadRequest)
			return object{"error": "invalid_grant"}
		}
		usual := object{"iss": issuer, "aud": "meet", "exp": time.Now().Unix() + 60, "nonce": r.FormValue("code"), "sub": "u1", "email": "hana@firm.example", "email_verified": true}
		return object{"access_token": "opaque", "id_token": must(jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims(with(usual, p.claims))).SignedString(key))}
	})
	handle("/info", func(w http.ResponseWriter, _ *http.Request) object {
		w.WriteHeader(max(http.StatusOK, p.infoStatus))
		return with(object{"sub": "u1"}, p.info)
	})
	return issuer
}

func (p *oddProvider) invite(t *testing.T, idClaim, list string) *world {
	w := describe(t)
	settings := &config.SignIn{Issuer: p.serve(t), ClientID: "meet", IDClaim: idClaim}
	if p.readsOnlyHeader {
		settings.SecretFile = filepath.Join(t.TempDir(), "secret")
		w.ok(os.WriteFile(settings.SecretFile, []byte("secret"), 0o600))
	}
	w.Amend(func(f *config.File) { f.SignIn = settings })
	w.startLed()
	w.api("east-1", "PUT /access", list, http.StatusNoContent)
	return w
}

func TestSignInAtOddProviders(t *testing.T) {
	t.Parallel()
	const byAddress, byGroup = `{"hosts": ["hana@firm.example", "group:av"]}`, `{"hosts": ["group:av"], "audience": ["*"]}`
	for name, c := range map[string]struct {
		provider      *oddProvider
		idClaim, list string
		status        int
		want          string
	}{
		"userinfo refuses":                   {&oddProvider{infoStatus: 401}, "", byGroup, 200, "u1 audience"},
		"userinfo fails, and is not needed":  {&oddProvider{infoStatus: 503}, "", byAddress, 200, "u1 host"},
		"userinfo fails, and may have roles": {&oddProvider{infoStatus: 429}, "", byGroup, 424, " "},
		"an empty list of groups":            {&oddProvider{claims: object{"groups": []any{}}, info: object{"groups": "av"}}, "", byGroup, 200, "u1 host"},
		"a certificate that Go refuses":      {&oddProvider{key: object{"x5c": []string{"AAAA"}}}, "", byAddress, 200, "u1 host"},
		"an id that is a number":             {&oddProvider{claims: object{"staff": 1<<53 + 1}}, "staff", byAddress, 200, "9007199254740993 host"},
		"a sub that is a number":             {&oddProvider{claims: object{"sub": 1<<53 + 1}, info: object{"sub": 1<<53 + 1, "groups": "av"}}, "", byGroup, 200, "9007199254740993 host"},
		"several audiences":                  {&oddProvider{claims: object{"aud": []any{7, "meet"}}}, "", byAddress, 200, "u1 host"},
		"another client's token":             {&oddProvider{claims: object{"aud": "mail"}}, "", byAddress, 401, " "},
		"another issuer's token":             {&oddProvider{claims: object{"iss": "accounts.google.com"}}, "", byAddress, 401, " "},
		"another sign-in's token":            {&oddProvider{claims: object{"nonce": "other"}}, "", byAddress, 401, " "},
		"an expired token":                   {&oddProvider{claims: object{"exp": 1}}, "", byAddress, 401, " "},
		"a token with no expiry":             {&oddProvider{claims: object{"exp": nil}}, "", byAddress, 401, " "},
		"a token for later":                  {&oddProvider{claims: object{"nbf": 1 << 36}}, "", byAddress, 401, " "},
		"no id":                              {&oddProvider{}, "staff", byAddress, 403, " "},
		"a refused try spends the code":      {&oddProvider{readsNoHeader: true}, "", byAddress, 200, "u1 host"},
	} {
		relaytest.Run(t, name, func(t *testing.T) {
			w := c.provider.invite(t, c.idClaim, c.list)
			reply := w.signInStep("east-1", signin.FinishPath, w.visitProvider("east-1"), c.status)
			if got, _ := token.Verify(w.Config.Key, reply.Token, time.Now()); got.Subject+" "+string(got.Role) != c.want {
				t.Errorf("the token says %+v", got)
			}
		})
	}
}

func TestAnUnansweredRequestForKeysCostsNoSignIn(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		provider := new(oddProvider)
		provider.hangs.Store(true)
		w := provider.invite(t, "", `{"hosts": ["*"]}`)
		form := w.visitProvider("east-1")
		w.signInStep("east-1", signin.FinishPath, form, http.StatusServiceUnavailable)
		w.signInStep("east-1", signin.FinishPath, form, http.StatusOK)
	})
}

func TestABusyProviderCostsNoSignIn(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		provider := &oddProvider{readsOnlyHeader: true}
		w := provider.invite(t, "", `{"hosts": ["*"]}`)
		form := w.visitProvider("east-1")
		for _, status := range []int32{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusRequestTimeout, http.StatusBadRequest} {
			provider.busy.Store(status)
			w.signInStep("east-1", signin.FinishPath, form, http.StatusServiceUnavailable)
		}
		w.signInStep("east-1", signin.FinishPath, form, http.StatusOK)
	})
}
