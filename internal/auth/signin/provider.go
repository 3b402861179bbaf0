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

	"trunkline/internal/auth/issuers"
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
	// Otherwise the library first tries the header, and a provider may spend the code on that.
	if settings.Secret == "" || len(listed.AuthMethods) > 0 && !slices.Contains(listed.AuthMethods, "client_secret_basic") {
		p.flow.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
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
	granted, err = p.flow.Exchange(ctx, code, oauth2.SetAuthURLParam("redirect_uri", page), oauth2.VerifierOption(verifier))
	if refused, is := errors.AsType[*oauth2.RetrieveError](err); is && refused.Response.StatusCode < http.StatusTooManyRequests {
		return nil, nil, fmt.Errorf("%w %w", errNotAccepted, err)
	}
	if err != nil {
		return nil, nil, err
	}
	signed, _ := granted.Extra("id_token").(string)
	id, err := oidc.NewVerifier(p.settings.Issuer, p.keys, &oidc.Config{ClientID: p.settings.ClientID, SupportedSigningAlgs: issuers.Methods}).Verify(ctx, signed)
	if err == nil && id.Nonce != nonceOf(verifier) {
		err = errors.New("the ID token has another sign-in's nonce")
	}
	if err == nil {
		err = id.Claims(&stated)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w %w", errNotAccepted, err)
	}
	return stated, granted, nil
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
