package driver

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// credentialPrefix has the format's version.
const credentialPrefix = "tloffice1_"

// Credential is all that an office relay needs. The cluster file lists only its Digest, and dropping that revokes it.
type Credential struct {
	Secret string `json:"secret"`
	// URLs are of some relays, which name the rest.
	URLs []string `json:"urls"`
}

// NewCredential draws a secret.
func NewCredential(urls []string) Credential { return Credential{rand.Text(), urls} }

// Digest is cluster.Office's.
func (c Credential) Digest() [sha256.Size]byte { return sha256.Sum256([]byte(c.Secret)) }

// Encode returns one word.
func (c Credential) Encode() string {
	encoded, _ := json.Marshal(c) // it holds only text
	return credentialPrefix + base64.RawURLEncoding.EncodeToString(encoded)
}

// ParseCredential reads what Encode wrote, also if an editor has wrapped it or saved it as UTF-16.
func ParseCredential(text string) (c Credential, err error) {
	text, _, _ = transform.String(unicode.BOMOverride(transform.Nop), text) // what it cannot decode fails below
	word, found := strings.CutPrefix(strings.Join(strings.Fields(text), ""), credentialPrefix)
	if !found {
		return c, errors.New("this is no office credential: one begins with " + credentialPrefix + ", and `trunkline office add` makes it")
	}
	encoded, err := base64.RawURLEncoding.DecodeString(word)
	if err != nil || json.Unmarshal(encoded, &c) != nil || c.Secret == "" || len(c.URLs) == 0 {
		return c, errors.New("the office credential is cut short or damaged")
	}
	return c, nil
}
