package session

import (
	"encoding/base64"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

// Three relays of the last release with link protocol 3 wrote the files in testdata/link3, and were then killed.
// One client had changed its view twice, and another had left.
func TestTheLogsOfLinkProtocol3OpenWhole(t *testing.T) {
	r := newRig(t, 1, 3)
	for relay, name := range []string{"east-1", "east-2", "west-1"} {
		r.layout.Regions[0].Relays[relay].ID = cluster.IDOf(name)
		log, err := os.ReadFile("testdata/link3/" + name + ".log")
		must(t, errors.Join(err, os.MkdirAll(filepath.Dir(r.logPath(relay)), 0o700), os.WriteFile(r.logPath(relay), log, 0o600)))
		adopt(t, r.logPath(relay))
	}
	text, err := os.ReadFile("testdata/link3/tokens")
	must(t, err)
	tokens := strings.Fields(string(text))
	for i, token := range tokens { // signed again, with the rig's key
		raw, err := base64.RawURLEncoding.DecodeString(token)
		must(t, err)
		body := raw[:len(raw)-tokenTagSize]
		tokens[i] = base64.RawURLEncoding.EncodeToString(slices.Concat(body, mac(deriveTokenKeys([]cluster.Key{{1}})[0], body)[:tokenTagSize]))
	}

	stores := r.openAll()
	_, got, err := resume(stores[2], tokens[0], Events{})
	if err != nil || !slices.Equal(got.View.Tiles, []protocol.Tile{{Source: 8, Layer: protocol.High}}) {
		t.Errorf("the live session: %v, %v", got, err)
	}
	if _, _, err := resume(stores[2], tokens[1], Events{}); !errors.Is(err, ErrEnded) || errors.Is(err, ErrLost) {
		t.Errorf("the ended session: %v", err)
	}
}
