package issuers

import (
	"bytes"
	"context"
	"os"
)

// keep reads a provider's saved keys, and saves those that are fetched. Nothing waits for it, since a disk can hang.
func (p *provider) keep(ctx context.Context) {
	saved, _ := os.ReadFile(p.path) // without it, or with a part of it, tokens wait for the first fetch
	if keys, err := parseKeys(saved); err == nil {
		p.mu.Lock()
		if p.asked.IsZero() {
			p.keys = keys
		}
		p.mu.Unlock()
		p.config.Fetched()
	}
	for ctx.Err() == nil || len(p.unsaved) > 0 {
		select {
		case <-ctx.Done():
		case text := <-p.unsaved:
			if bytes.Equal(text, saved) {
				continue
			}
			saved = text
			if err := os.WriteFile(p.path, text, 0o600); err != nil {
				saved = nil
				p.config.Log.Warn("cannot save a token issuer's keys for the next start", "cause", err)
			}
		}
	}
}
