package signalling

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"trunkline/internal/config/cluster"
	"trunkline/internal/signal/token"
)

// A resume token is the session store's token and a seal that names its holder. An expired entry
// token is honoured only for that holder, so an old speaker's token cannot ride on another session.
const (
	sealSeparator = "~"
	sealSize      = 16
)

func (n *Node) sealResume(storeToken string, holder token.Claims) string {
	return seal(n.config.Cluster().Key, storeToken, holder)
}

func seal(key cluster.Key, storeToken string, holder token.Claims) string {
	mac := hmac.New(sha256.New, key[:])
	_, _ = fmt.Fprintf(mac, "trunkline resume holder %q %q %q", storeToken, holder.Subject, holder.Role)
	return storeToken + sealSeparator + base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:sealSize])
}

// openResume returns the store's token, unchecked, and whether it was sealed for this holder.
func (n *Node) openResume(resume string, holder token.Claims) (storeToken string, sameHolder bool) {
	storeToken, _, sealed := strings.Cut(resume, sealSeparator)
	return storeToken, sealed && slices.ContainsFunc(n.config.Cluster().Keys(), func(key cluster.Key) bool {
		return hmac.Equal([]byte(resume), []byte(seal(key, storeToken, holder)))
	})
}
