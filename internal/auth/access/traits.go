package access

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"
)

// These keep a token under 8 KiB, which is what proxies take in a header. Entra lists 200 groups at most.
const (
	mostGroups    = 300
	mostAddresses = 4
)

// Traits lets a later list judge somebody by their token. It has a line with their groups' digests, and one for each address.
func (p Person) Traits() string {
	var digests []string
	for _, group := range p.Groups[:min(len(p.Groups), mostGroups)] {
		digests = append(digests, digestOf(group))
	}
	return strings.Join(append([]string{strings.Join(digests, " ")}, p.Addresses[:min(len(p.Addresses), mostAddresses)]...), "\n")
}

// Recall undoes Traits.
func Recall(id, traits string) Person {
	lines := strings.Split(traits, "\n")
	return Person{ID: id, Addresses: lines[1:], digests: strings.Fields(lines[0])}
}

// AddressIn gives the first that some Traits have, if any.
func AddressIn(traits string) string {
	_, addresses, _ := strings.Cut(traits, "\n")
	first, _, _ := strings.Cut(addresses, "\n")
	return first
}

func digestOf(group string) string {
	sum := sha256.Sum256([]byte(bare(group)))
	return base64.RawStdEncoding.EncodeToString(sum[:9])
}
