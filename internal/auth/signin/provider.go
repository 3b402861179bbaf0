package signin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"trunkline/internal/config"
)

const maxUserInfo = 1 << 20

var errNoUserInfo = errors.New("the userinfo endpoint has nothing for this client")

// provider is an identity provider whose endpoints are known.
type provider struct {
	*oidc.Provider
	settings *config.SignIn
	flow     oauth2.Config
	client   *http.Client
	keys     *keys
	// styles are the ways to show the client's secret that may work. A provider can list both, and take only one from this client.
	styles atomic.Pointer[[]oauth2.AuthStyle]
}

// discovery keeps the provider until the cluster file is reloaded.
type discovery struct{ last atomic.Pointer[provider] }

func (d *discovery) of(ctx context.Context, client *http.Client, settings *config.SignIn) (*provider, error) {
	if p := d.last.Load(); p != nil && p.settings == settings {
		return p, nil
	}
	found, err := oidc.NewProvider(ctx, settings.Issuer)
	if err != nil {
		return nil, err
	}
	var listed struct {
		Keys        string   `json:"jwks_uri"`
		AuthMethods []string `json:"token_endpoint_auth_methods_supported"`
	}
	if err := found.Claims(&listed); err != nil {
		return nil, err
	}
	p := &provider{Provider: found, settings: settings, client: client, keys: &keys{client: client, url: listed.Keys}, flow: oauth2.Config{
		ClientID: settings.ClientID, ClientSecret: settings.Secret, Endpoint: found.Endpoint(),
		Scopes: append([]string{oidc.ScopeOpenID, "profile", "email"}, settings.Scopes...),
	}}
	styles := []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
	// A provider may spend the code on a try with the header.
	if settings.Secret == "" || len(listed.AuthMethods) > 0 && !slices.Contains(listed.AuthMethods, "client_secret_basic") {
		styles = styles[1:]
	}
	p.styles.Store(&styles)
	d.last.Store(p)
	return p, nil
}

// nonceOf ties an ID token to the browser that has the verifier, also at a provider that ignores PKCE.
func nonceOf(verifier string) string { return oauth2.S256ChallengeFromVerifier("nonce " + verifier) }

// address is where a person signs in. With choose, the provider asks with which account.
func (p *provider) address(page, state, verifier string, choose bool) string {
	options := []oauth2.AuthCodeOption{oauth2.SetAuthURLParam("redirect_uri", page), oauth2.S256ChallengeOption(verifier), oidc.Nonce(nonceOf(verifier))}
	switch {
	case choose && p.settings.Issuer == google: // it has no login prompt, and Okta has no other
		options = append(options, oauth2.SetAuthURLParam("prompt", "select_account"))
	case choose:
		options = append(options, oauth2.SetAuthURLParam("prompt", "login"))
	}
	return p.flow.AuthCodeURL(state, options...)
}

// redeem spends a code, and gives the claims of its ID token.
func (p *provider) redeem(ctx context.Context, page, code, verifier string) (stated claims, granted *oauth2.Token, err error) {
	if err := p.keys.prepare(ctx); err != nil { // first, so that the code is still good for another relay
		return nil, nil, fmt.Errorf("fetch the provider's keys: %w", err)
	}
	granted, err = p.exchange(ctx, code, oauth2.SetAuthURLParam("redirect_uri", page), oauth2.VerifierOption(verifier))
	if isRefusal(err) {
		return nil, nil, fmt.Errorf("%w %w", errNotAccepted, err)
	}
	if err != nil {
		return nil, nil, err
	}
	signed, _ := granted.Extra("id_token").(string)
	text, err := p.keys.VerifySignature(ctx, signed)
	if err == nil {
		err = json.Unmarshal(text, &stated)
	}
	if err == nil {
		err = stated.checkIDToken(p.settings, nonceOf(verifier))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w %w", errNotAccepted, err)
	}
	return stated, granted, nil
}

// exchange tries the second way to show the secret only after a refusal. The library would after any failure, and then hide the first.
func (p *provider) exchange(ctx context.Context, code string, options ...oauth2.AuthCodeOption) (granted *oauth2.Token, err error) {
	flow := p.flow
	for _, style := range *p.styles.Load() {
		flow.Endpoint.AuthStyle = style
		granted, err = flow.Exchange(ctx, code, options...)
		if err == nil {
			p.styles.Store(&[]oauth2.AuthStyle{style})
		}
		if !isRefusal(err) {
			break
		}
	}
	return granted, err
}

// isRefusal reports whether the token endpoint would answer a repeat alike.
func isRefusal(err error) bool {
	answer, is := errors.AsType[*oauth2.RetrieveError](err)
	if !is || answer.ErrorCode == "temporarily_unavailable" || answer.ErrorCode == "server_error" {
		return false
	}
	return answer.Response.StatusCode < http.StatusBadRequest || lasting(answer.Response.StatusCode)
}

// userInfo fails with errNoUserInfo if asking again would not help.
func (p *provider) userInfo(ctx context.Context, granted *oauth2.Token, subject string) (info claims, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.UserInfoEndpoint(), nil)
	if err != nil {
		return nil, err
	}
	granted.SetAuthHeader(request)
	response, err := p.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if lasting(response.StatusCode) {
		return nil, fmt.Errorf("%w: it answered %d", errNoUserInfo, response.StatusCode)
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the userinfo endpoint answered %d", response.StatusCode)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxUserInfo))
	if err == nil && strings.HasPrefix(response.Header.Get("Content-Type"), "application/jwt") {
		text, err = p.keys.VerifySignature(ctx, strings.TrimSpace(string(text)))
	}
	if err == nil {
		err = json.Unmarshal(text, &info)
	}
	if err == nil && info.text("sub") != subject {
		err = fmt.Errorf("%w: it describes somebody else", errNoUserInfo)
	}
	return info, err
}

// lasting reports whether a status is a refusal, and no passing failure.
func lasting(status int) bool {
	return status/100 == 4 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
}
