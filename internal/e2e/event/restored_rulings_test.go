package event

import (
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// A backup is of a recording that has not reached the bucket, so it has the copies.
type backup struct {
	*taping
	store              *store
	at, viewer, secret string // the API's path, a token, and the path of the first segment
	restore            func()
}

func backUpCopies(t *testing.T, s *store) *backup {
	w := tape(t, s.kept)
	b := &backup{taping: w, store: s, viewer: w.Token("eve", token.Audience)}
	s.showPage(http.StatusServiceUnavailable)
	w.start()
	w.caption("east-1", "~secret")
	time.Sleep(6 * time.Second)
	w.stop()
	w.ada.Close()
	b.at, b.secret = "/recordings/"+w.id, b.firstSegment()
	b.restore = w.backUp()
	return b
}

// firstSegment gives its path, whose tag depends on the copy that is read.
func (b *backup) firstSegment() string {
	code, text := b.ask("west-2", b.viewer, "/"+b.id)
	if code != http.StatusOK {
		b.t.Fatalf("a viewer gets %d: %s", code, text)
	}
	return fmt.Sprintf("/%s/0?tag=%d", b.id, decoded[played](text).Tags[0])
}

func (b *backup) mendBucket() { b.store.answer(b.store.proxy.ServeHTTP) }

// rule makes requests once only the bucket has the recording.
func (b *backup) rule(requests ...[2]string) {
	b.mendBucket()
	b.awaitDrop()
	for _, request := range requests {
		b.api("east-1", strings.Replace(request[0], " ", " "+b.at, 1), request[1], http.StatusNoContent)
	}
}

// joinerSees reports whether somebody who joins now is ever given the caption within some seconds.
func (b *backup) joinerSees() (seen bool) {
	joiner := must(relaytest.Join(relaytest.Context(b.t), client.Config{Relays: []string{b.URL("west-3")}, Token: b.viewer, OnActivity: func(client.News) {}}))
	defer joiner.Close()
	for range 80 {
		time.Sleep(50 * time.Millisecond)
		seen = seen || len(joiner.Items(protocol.Caption)) > 0
	}
	return seen
}

var (
	aCut      = [2]string{"PUT /cuts", firstWindows}
	aHiding   = [2]string{"DELETE /published"}
	aDeletion = [2]string{"DELETE "}
)

// waitsForTheBucket takes what a viewer gets once that is back, and whether the caption is then given.
func waitsForTheBucket(request [2]string, want int, captioned bool) func(*testing.T, *store) {
	return func(t *testing.T, s *store) {
		b := backUpCopies(t, s)
		b.rule(request)
		s.showPage(http.StatusServiceUnavailable)
		b.restore()
		time.Sleep(15 * time.Second)
		for _, path := range []string{"", "/" + b.id, b.secret} {
			if code, _ := b.ask("west-2", b.viewer, path); code != http.StatusServiceUnavailable {
				t.Errorf("%q gets %d", path, code)
			}
		}
		for _, path := range []string{b.at, b.at + "/export", b.at + "/cuts", "/activity"} {
			if code, _ := b.try("east-3", "GET "+path, ""); code != http.StatusServiceUnavailable {
				t.Errorf("%s gets %d", path, code)
			}
		}
		if list := b.list("east-2").Recordings; len(list) != 1 || list[0].State != recording.Unreached {
			t.Errorf("it lists %+v", list)
		}
		if b.joinerSees() {
			t.Error("a joiner gets the caption")
		}

		b.mendBucket()
		time.Sleep(15 * time.Second)
		if code, text := b.ask("west-2", b.viewer, "/"+b.id); code != want || code == http.StatusOK && decoded[played](text).Windows[0] != 2 {
			t.Errorf("once the bucket is back, a viewer gets %d: %s", code, text)
		}
		if b.joinerSees() != captioned {
			t.Error("once the bucket is back, a joiner gets the caption:", !captioned)
		}
		b.awaitDrop()
		if left := s.pieces(); (len(left) == 0) != (request == aDeletion) {
			t.Errorf("the bucket has %v", left)
		}
	}
}

// cutsCaptions has a joiner or the API come first, before any sweep.
func cutsCaptions(joiner bool, between func(*backup)) func(*testing.T, *store) {
	return func(t *testing.T, s *store) {
		b := backUpCopies(t, s)
		b.mendBucket()
		b.awaitDrop()
		b.restore = b.backUp() // with no holder, nothing else reads the bucket
		b.rule(aCut)
		between(b)
		time.Sleep(15 * time.Second)
		if joiner && b.joinerSees() || !joiner && strings.Contains(b.api("west-2", "GET /activity", "", http.StatusOK), "~secret") {
			t.Error("the caption is given")
		}
	}
}

func (b *backup) deleteAndRestore() {
	b.rule(aDeletion)
	b.restore()
}

func (b *backup) loseOnlyTheLedger() {
	b.rule(aDeletion)
	b.crashAll()
	for _, relay := range b.Config.Relays {
		b.ok(os.RemoveAll(filepath.Join(relay.DataDir, "moderation")))
	}
	b.StartAll()
}

func (b *backup) expireAndRestore() {
	b.keepFor(time.Second)
	time.Sleep(time.Minute)
	if left := b.store.pieces(); len(left) > 0 {
		b.t.Fatalf("the sweep has left %v", left)
	}
	b.restore()
}

func buriesAfterAnOutage(t *testing.T, s *store) {
	b := backUpCopies(t, s)
	b.api("east-1", "DELETE "+b.at, "", http.StatusServiceUnavailable)
	time.Sleep(2 * time.Minute)
	b.mendBucket()
	time.Sleep(40 * time.Second)
	b.restore()
	time.Sleep(15 * time.Second)
	b.api("west-2", "GET "+b.at, "", http.StatusNotFound)
}

// A bucket that returns just after a holder has asked for the tombstone looks like this for a moment.
func uploadsNothingThatMayBeDeleted(t *testing.T, s *store) {
	b := backUpCopies(t, s)
	b.rule(aDeletion)
	s.answer(func(reply http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".tombstone") {
			reply.WriteHeader(http.StatusServiceUnavailable)
		} else {
			s.proxy.ServeHTTP(reply, r)
		}
	})
	b.restore()
	time.Sleep(10 * time.Second)
	if left := s.pieces(); len(left) > 0 {
		t.Errorf("the bucket has %v", left)
	}
}

func heedsNoOtherClustersTombstone(t *testing.T, s *store) {
	b := backUpCopies(t, s)
	s.put(path.Join(s.prefix, relaytest.Meeting, b.id+".tombstone"), `{"format": 1, "deleted": true, "cluster": "0123456789abcdef"}`)
	b.mendBucket()
	b.restore()
	time.Sleep(15 * time.Second)
	b.opens("after the restore", b.firstSegment(), true, b.viewer)
}

func givesCaptionsBesideADamagedStranger(t *testing.T, s *store) {
	b := backUpCopies(t, s)
	s.put(path.Join(s.prefix, relaytest.Meeting, recording.NewID(time.Now().Add(-time.Minute), 7), "recording.json"), "{")
	b.mendBucket()
	b.restore()
	time.Sleep(15 * time.Second)
	if !strings.Contains(b.api("west-2", "GET /activity", "", http.StatusOK), "~secret") || !b.joinerSees() {
		t.Error("the caption is not given")
	}
}

func playsThroughRestartsInAnOutage(t *testing.T, s *store) {
	b := backUpCopies(t, s)
	for _, relay := range b.Config.Relays {
		b.Restart(relay.Name)
		time.Sleep(5 * time.Second)
	}
	b.opens("after the restarts", b.firstSegment(), true, b.viewer)
	b.api("east-3", "GET "+b.at+"/export", "", http.StatusOK)
	if !b.joinerSees() {
		t.Error("a joiner gets no caption")
	}
}

func TestARestoreWhileTheBucketIsDownServesNoLaterCut(t *testing.T) {
	restore := func(b *backup) { b.restore() }
	inStores(t, map[string]func(*testing.T, *store){
		"a cut":                     waitsForTheBucket(aCut, http.StatusOK, false),
		"a hiding":                  waitsForTheBucket(aHiding, http.StatusGone, true),
		"a deletion":                waitsForTheBucket(aDeletion, http.StatusGone, true),
		"a deletion in an outage":   buriesAfterAnOutage,
		"an unread deletion":        uploadsNothingThatMayBeDeleted,
		"a foreign deletion":        heedsNoOtherClustersTombstone,
		"a damaged stranger":        givesCaptionsBesideADamagedStranger,
		"restarts alone":            playsThroughRestartsInAnOutage,
		"captions for a joiner":     cutsCaptions(true, restore),
		"captions for the API":      cutsCaptions(false, restore),
		"captions after a deletion": cutsCaptions(false, (*backup).deleteAndRestore),
		"captions after the expiry": cutsCaptions(false, (*backup).expireAndRestore),
		"captions without a ledger": cutsCaptions(true, (*backup).loseOnlyTheLedger),
	})
}
