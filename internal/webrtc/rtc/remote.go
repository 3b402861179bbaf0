package rtc

import (
	"slices"
	"strings"
)

// RemoteIdentity stands for a certificate that another process has. It serves only to answer for that one.
func RemoteIdentity(fingerprint Fingerprint) *Identity { return &Identity{fingerprint: fingerprint} }

// Fingerprint is that of the certificate.
func (i *Identity) Fingerprint() Fingerprint { return i.fingerprint }

// MarshalText gives each certificate's fingerprint as SDP has it, with commas between them.
func (f Fingerprint) MarshalText() ([]byte, error) {
	var each []string
	if hash, known := hashes[f.hash]; known {
		for digest := range slices.Chunk([]byte(f.digest), hash.Size()) {
			each = append(each, Fingerprint{f.hash, string(digest)}.String())
		}
	}
	return []byte(strings.Join(each, ",")), nil
}

// UnmarshalText reads what MarshalText wrote.
func (f *Fingerprint) UnmarshalText(text []byte) (err error) {
	*f, err = parseFingerprints(strings.Split(string(text), ","))
	return err
}
