package rtc

import (
	"crypto"
	_ "crypto/sha256" // registers the hashes that a fingerprint may name
	_ "crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

const defaultHash = "sha-256"

var hashes = map[string]crypto.Hash{"sha-256": crypto.SHA256, "sha-384": crypto.SHA384, "sha-512": crypto.SHA512}

// Fingerprint is the hash of a certificate, as SDP states it.
type Fingerprint struct{ hash, digest string }

func fingerprintOf(hash string, certificate []byte) Fingerprint {
	digest := hashes[hash].New()
	digest.Write(certificate)
	return Fingerprint{hash: hash, digest: string(digest.Sum(nil))}
}

func parseFingerprint(value string) (Fingerprint, error) {
	name, digits, _ := strings.Cut(value, " ")
	name = strings.Clone(strings.ToLower(name))
	hash, known := hashes[name]
	digest, err := hex.DecodeString(strings.ReplaceAll(digits, ":", ""))
	if !known || err != nil || len(digest) != hash.Size() {
		return Fingerprint{}, errors.New("a=fingerprint is missing, or is not a SHA-256, SHA-384 or SHA-512 hash")
	}
	return Fingerprint{hash: name, digest: string(digest)}, nil
}

func (f Fingerprint) String() string {
	return f.hash + " " + strings.ReplaceAll(fmt.Sprintf("% X", f.digest), " ", ":")
}

func (f Fingerprint) verify(chain [][]byte) error {
	if f.hash == "" || len(chain) == 0 || fingerprintOf(f.hash, chain[0]) != f {
		return errors.New("the peer's certificate does not match the fingerprint in its SDP")
	}
	return nil
}
