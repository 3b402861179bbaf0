package moderation

import (
	"context"

	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

type sentKey struct{}

// WithSent notes when the request that ctx serves was sent.
func WithSent(ctx context.Context, sent ledger.Sent) context.Context {
	return context.WithValue(ctx, sentKey{}, sent)
}

// SentOf is what WithSent has noted, or else the present.
func SentOf(ctx context.Context) ledger.Sent {
	if sent, noted := ctx.Value(sentKey{}).(ledger.Sent); noted {
		return sent
	}
	return ledger.SentAt(mono.Now())
}
