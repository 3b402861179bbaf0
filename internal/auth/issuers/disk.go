package issuers

import (
	"bytes"
	"context"
	"encoding/json"
	"os"

	"github.com/go-jose/go-jose/v4"

	"trunkline/internal/sys/durable"
)

// keep reads a provider's saved keys, and saves those that are fetched. Nothing waits for it, since a disk can hang.
func (p *provider) keep(ctx context.Context) {
	saved, _ := os.ReadFile(p.path) // without it, tokens wait for the first fetch
	set, _ := parseKeys(saved)
	keys := set.usable
	p.mu.Lock()
	if len(p.keys) == 0 {
		p.keys = p.last.after(keys)
	}
	p.mu.Unlock()
	if len(keys) > 0 {
		p.config.Fetched()
	}
	for ctx.Err() == nil || len(p.unsaved) > 0 {
		select {
		case <-ctx.Done():
		case set := <-p.unsaved:
			keys = set.after(keys)
			text, _ := json.Marshal(jose.JSONWebKeySet{Keys: keys}) // each was checked to be valid
			if bytes.Equal(text, saved) {
				continue
			}
			saved = text
			if err := durable.Replace(p.path, text); err != nil {
				saved = nil
				p.config.Log.Warn("cannot save a token issuer's keys for the next start", "cause", err)
			}
		}
	}
}
