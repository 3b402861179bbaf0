package access

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A screen, as in a lobby, has a link with a secret in place of a person who signs in. The list keeps only the secret's digest.

// ScreenPrefix and a screen's name make its participant.
const ScreenPrefix = "screen:"

const (
	maxScreenName = 100 // bytes
	// screenGround stands in the place of a role in Grounds.
	screenGround = "screen"
)

var isDigest = regexp.MustCompile(`^[0-9a-f]{64}$`).MatchString

// ScreenDigest is what a list has for a secret.
func ScreenDigest(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// ScreenLink is for a page's address.
func ScreenLink(page, meeting, secret string) string {
	return page + "/?screen=" + url.QueryEscape(meeting) + "#" + secret
}

// Screen gives the name of the one that has a secret, and its Grounds under a version of the list. The name is empty if none has.
func (l *List) Screen(secret string, version uint64) (name, grounds string) {
	digest := ScreenDigest(secret)
	return l.screenWith(digest), strconv.FormatUint(version, 10) + "\n" + screenGround + " " + digest
}

func (l *List) screenWith(digest string) (found string) {
	for name, listed := range l.Screens {
		if listed == digest {
			found = max(found, name)
		}
	}
	return found
}

func (l *List) checkScreens() error {
	for name, digest := range l.Screens {
		switch {
		case strings.TrimFunc(name, unseen) == "" || len(name) > maxScreenName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
			return fmt.Errorf("a screen's name has 1 to %d bytes of UTF-8, and no control character", maxScreenName)
		case !isDigest(digest):
			return fmt.Errorf("the screen %q needs the SHA-256 of its secret, in lower-case hexadecimal", name)
		case digest == ScreenDigest(""):
			return fmt.Errorf("the screen %q has an empty secret", name)
		}
	}
	return nil
}
