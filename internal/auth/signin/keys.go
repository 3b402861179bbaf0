package signin

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"trunkline/internal/auth/issuers"
)

// keys are those that a provider signs with. They are fetched as sign-ins need them, and are an oidc.KeySet.
type keys struct {
	client  *http.Client
	url     string
	fetches singleflight.Group
	last    atomic.Pointer[fetched]
}

type fetched struct {
	issuers.Keys
	at time.Time
}

// fetch shares one request among all who wait for it.
func (k *keys) fetch(ctx context.Context) error {
	done := k.fetches.DoChan("", func() (any, error) {
		found, err := issuers.FetchKeys(context.WithoutCancel(ctx), k.client, k.url)
		if err == nil {
			k.last.Store(&fetched{found, time.Now()})
		}
		return nil, err
	})
	select {
	case result := <-done:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// prepare fails if there are no keys. Old ones stay in use while no others can be fetched.
func (k *keys) prepare(ctx context.Context) error {
	last := k.last.Load()
	if last == nil {
		return k.fetch(ctx)
	}
	if time.Since(last.at) > issuers.RefreshEvery && k.fetch(ctx) != nil {
		k.last.CompareAndSwap(last, &fetched{last.Keys, time.Now()})
	}
	return nil
}

// VerifySignature returns a token's claims, in JSON. It follows prepare.
func (k *keys) VerifySignature(ctx context.Context, signed string) ([]byte, error) {
	if text, err := k.last.Load().Verify(signed); err == nil {
		return text, nil
	}
	if err := k.fetch(ctx); err != nil {
		return nil, fmt.Errorf("fetch the provider's keys: %w", err)
	}
	return k.last.Load().Verify(signed)
}
