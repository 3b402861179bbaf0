package signalling

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
)

func TestASenderIsListedWithAFullNameThatItsNameDoesNotGive(t *testing.T) {
	long := strings.Repeat("a", 125)
	for _, c := range []struct {
		issuers   []config.Issuer
		sub, want string
	}{
		{nil, "ada", ""},
		{nil, long, token.FullName(token.OwnIssuer, long)},
		{[]config.Issuer{{Issuer: "https://one.test"}}, "ada", "trunkline#ada"},
		{[]config.Issuer{{Issuer: "https://one.test"}, {Issuer: "https://two.test"}}, "ada", ""},
	} {
		w := readyWorld(t)
		w.node.config.Cluster().Issuers = c.issuers
		w.join(w.token(c.sub), "")
		if w.run(time.Second); w.attached != 1 || w.attachment.FullName != c.want {
			t.Errorf("beside %d providers, %d are attached, with the full name %q", len(c.issuers), w.attached, w.attachment.FullName)
		}
	}
}
