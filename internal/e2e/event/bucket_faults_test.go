package event

import (
	"bytes"
	"encoding/hex"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
)

// store is a folder of a bucket, behind a proxy that can misbehave.
type store struct {
	t                       *testing.T
	address, bucket, prefix string
	kept                    config.Recordings
	proxy                   http.Handler
	instead                 atomic.Pointer[http.HandlerFunc]
}

func newStore(t *testing.T, address, prefix string) *store {
	proxy, secret := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address}), filepath.Join(t.TempDir(), "secret")
	proxy.Transport = direct()
	if err := os.WriteFile(secret, []byte("the secret\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s := &store{t: t, address: address, bucket: "shows", prefix: prefix, proxy: buffered(proxy, new(atomic.Bool))}
	s.answer(s.proxy.ServeHTTP)
	endpoint := relaytest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.instead.Load().ServeHTTP(w, r) }))
	s.kept.S3 = &config.S3{Endpoint: endpoint, Bucket: s.bucket, Region: "us-east-1", Prefix: prefix, AccessKey: "tester", SecretFile: secret}
	return s
}

func (s *store) answer(handler http.HandlerFunc) { s.instead.Store(&handler) }

func (s *store) showPage(code int) {
	s.answer(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "Back soon", code) })
}

// pieces lists every version of them.
func (s *store) pieces() (keys []string) {
	for object := range s3Client(s.address).ListObjectsIter(s.t.Context(), s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + "/", Recursive: true, WithVersions: true}) {
		if strings.HasSuffix(must(object.Key, object.Err), ".piece") && !object.IsDeleteMarker {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// put tries again, since SeaweedFS answers 500 to puts that come together in its first seconds.
func (s *store) put(key, text string) {
	relaytest.Await(s.t, "the store to take "+key, func() bool {
		_, err := s3Client(s.address).PutObject(s.t.Context(), s.bucket, key, strings.NewReader(text), int64(len(text)), minio.PutObjectOptions{})
		return err == nil
	})
}

func (s *store) lose(keys []string) {
	for _, key := range keys {
		must(key, s3Client(s.address).RemoveObject(s.t.Context(), s.bucket, key, minio.RemoveObjectOptions{}))
	}
}

func (w *taping) awaitDrop() {
	w.t.Helper()
	relaytest.Await(w.t, "the relays to drop their copies", func() bool { return len(w.onDisk()) == 0 })
	time.Sleep(2 * time.Second)
}

func (w *taping) keepFor(span time.Duration) {
	for _, relay := range w.Relays {
		brief := must(config.Load(w.File()))
		brief.KeepRecordings = span
		w.ok(relay.Reload(brief))
	}
}

func TestABucketIsTrustedOnlyOnProof(t *testing.T) {
	inStores(t, map[string]func(*testing.T, *store){
		"started again": startedAgainBeyondACut, "loses pieces": losesPieces, "shows a page": showsAPage, "is down": isDown, "hangs": hangs,
		"loses a reply": losesAReply, "is added": isAdded, "is shared": isShared, "refuses a deletion": refusesADeletion,
		"keeps versions": keepsVersions, "stores late": storesLate, "outlives keys and disks": outlivesKeysAndDisks,
		"outlives a backup": outlivesABackup, "misses a rotation": missesARotation, "owes an event": owesAnEvent, "outlives an ending": outlivesAnEnding,
		"forgets a muted voice": forgetsAMutedVoice, "spares the unmarked": keepsWhatMayBeAnothers, "goes by regions": hidesWhatIsFromAnothersRegion,
		"waits to erase": keepsTwoCopiesUntilItIsErased, "erases after an upgrade": forgetsWhatAnEarlierReleaseLeft, "mends a backup": hasWhatFollowedABackup,
		"loses a mute": losesAMuteByARestore, "has an orphan": hasAnOrphan, "has a later key": namesWhatALaterKeyMade,
		"plays none of the unmarked": playsNothingThatMayBeAnothers, "expires the unmarked": expiresWhatAllHaveKeptLongEnough,
		"forgets a caption": forgetsACaption(false), "forgets a caption later": forgetsACaption(true),
		"tells of an orphan": tellsOfAnOrphan, "hears of a relay later": hearsOfARelayLater,
		"lists wrongly": listsWrongly, "refuses a condition": refusesACondition,
		"cuts for a viewer": keepsCuts("viewer"), "cuts a piece": keepsCuts("piece"), "cuts a list": keepsCuts("list"), "cuts for the API": keepsCuts(""),
		"edits after a backup": keepsEditsThatFollowedABackup, "edits are damaged": playsNothingWithDamagedEdits,
		"forgets after a stop": forgetsWhatFollowedAStop, "forgets after lost recorders": forgetsWhatLostRecordersSentAfterAStop, "forgets off air": forgetsWhatWasOffAir,
		"stays abandoned":           staysAbandonedThroughARestore,
		"outlives shorter keeps":    func(t *testing.T, s *store) { outlivesShorterKeeps(t, tape(t, s.kept)) },
		"stays expired":             func(t *testing.T, s *store) { staysExpired(t, tape(t, s.kept)) },
		"waits for a late recorder": func(t *testing.T, s *store) { returnsLate(t, tape(t, s.kept)) },
	})
}

// inStores gives each test a folder of its own.
func inStores(t *testing.T, tests map[string]func(*testing.T, *store)) {
	t.Parallel()
	address := startSeaweedFS(t)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relaytest.Virtual(t, func(t *testing.T) { test(t, newStore(t, address, strings.ReplaceAll(name, " ", "-"))) })
		})
	}
}

func startedAgainBeyondACut(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.start()
	time.Sleep(6 * time.Second)
	w.cut(west...)
	time.Sleep(3 * time.Second)
	w.stop()
	time.Sleep(5 * time.Second)
	w.notDecided("west-1", "PUT /recording")
	w.cut()
	time.Sleep(3 * time.Second)
	if list := w.list("west-1").Recordings; len(list) != 1 || list[0].State == "live" {
		t.Errorf("after a refused start it lists %+v", list)
	}
	w.awaitDrop()
	w.isReady()
	w.start()
	w.locked(func() { w.counts, w.played = true, [len(w.played)][]uint32{} })
	time.Sleep(20 * time.Second)
	if list := w.list("east-1").Recordings; list[len(list)-1].State != "live" {
		t.Errorf("it lists %+v", list)
	}
	w.stop()
	w.awaitDrop()
	w.isReady()
}

func losesPieces(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.start()
	time.Sleep(16 * time.Second)
	s.lose(s.pieces()[:3])
	w.stop()
	w.awaitDrop()
	w.isReady()

	s.lose(slices.DeleteFunc(s.pieces(), func(key string) bool { return !strings.Contains(key, "/000002-") }))
	if refusal := w.api("east-3", "GET /recordings/"+w.id+"/export", "", http.StatusConflict); !strings.Contains(refusal, "lacks 4s to 6s") {
		t.Errorf("the export says %s", refusal)
	}
	for _, key := range slices.DeleteFunc(s.pieces(), func(key string) bool { return !strings.Contains(key, "/000004-") }) {
		size := must(s3Client(s.address).StatObject(t.Context(), s.bucket, key, minio.StatObjectOptions{})).Size
		must(s3Client(s.address).PutObject(t.Context(), s.bucket, key, bytes.NewReader(make([]byte, size)), size, minio.PutObjectOptions{}))
	}
	w.api("east-3", "GET /recordings/"+w.id+"/export?partial=true", "", http.StatusOK)
	if got := w.contents("east-3"); len(got.Missing) != 2 {
		t.Errorf("with one piece lost and one damaged, the API has %+v", got.Listing)
	}
}

func showsAPage(t *testing.T, s *store) {
	w := tape(t, s.kept)
	s.showPage(http.StatusOK)
	w.start()
	time.Sleep(16 * time.Second)
	s.answer(s.proxy.ServeHTTP)
	w.stop()
	w.awaitDrop()
	w.isReady()
	s.showPage(http.StatusNotFound)
	w.api("west-2", "GET /recordings/"+w.id, "", http.StatusServiceUnavailable)
}

func listsWrongly(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.finish(3 * time.Second)
	w.awaitDrop()
	for reply, listed := range map[string]recording.State{
		"<Error><Code>InternalError</Code></Error>": recording.Unreached, "<status>busy</status>": recording.Unreached, "<ListBucketResult/>": recording.Ready,
	} {
		s.answer(func(out http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("list-type") {
				_, _ = io.WriteString(out, reply)
			} else {
				s.proxy.ServeHTTP(out, r)
			}
		})
		if list := w.list("east-1").Recordings; len(list) != 1 || list[0].State != listed {
			t.Errorf("with %s it lists %+v", reply, list)
		}
		w.api("west-3", "GET /recordings/"+w.id, "", http.StatusServiceUnavailable)
	}
}

func refusesACondition(t *testing.T, s *store) {
	w := tape(t, s.kept)
	s.answer(func(out http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-None-Match") != "" {
			out.WriteHeader(http.StatusNotImplemented)
		} else {
			s.proxy.ServeHTTP(out, r)
		}
	})
	w.finish(3 * time.Second)
	warns := func() bool {
		return slices.ContainsFunc(w.onDisk(), func(relay string) bool {
			return strings.Contains(w.Relays[relay].Recordings().Custody().Thin, "does not reach the bucket")
		})
	}
	relaytest.Await(t, "the status to fail", warns)
	s.answer(s.proxy.ServeHTTP)
	relaytest.Await(t, "the status to pass", func() bool { return !warns() })
}

func isDown(t *testing.T, s *store) {
	w := tape(t, s.kept)
	s.showPage(http.StatusServiceUnavailable)
	w.finish(5 * time.Second)
	if _, offered := w.ask("west-1", w.Token("vera", "audience"), ""); !strings.Contains(offered, w.id) {
		t.Errorf("the page is offered %s", offered)
	}
	if list := w.list("west-1"); len(list.Recordings) != 1 || !slices.Equal(list.Unreached, []string{"the bucket"}) {
		t.Errorf("it lists %+v", list)
	}
}

func hangs(t *testing.T, s *store) {
	w := tape(t, s.kept)
	s.answer(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	w.start()
	time.Sleep(3 * time.Second)
	w.ok(w.host.StopRecording(t.Context()))
	w.ada.Close()
	time.Sleep(70 * time.Second)
	w.locked(func() {
		if len(w.ready) != 1 || w.ready[0].Recording.InBucket {
			t.Errorf("the webhook got %+v", w.ready)
		}
	})
}

func losesAReply(t *testing.T, s *store) {
	w := tape(t, s.kept)
	s.answer(func(reply http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".json") {
			defer reply.WriteHeader(http.StatusBadGateway)
			reply = httptest.NewRecorder()
		}
		s.proxy.ServeHTTP(reply, r)
	})
	w.finish(3 * time.Second)
	if !w.ready[0].Recording.InBucket {
		t.Errorf("the webhook got %+v", w.ready[0].Recording)
	}
}

func isAdded(t *testing.T, s *store) {
	w := tape(t, config.Recordings{})
	holders := w.finish(3 * time.Second)
	w.Amend(func(f *config.File) { f.Recordings = s.kept })
	for _, holder := range holders {
		w.Restart(holder)
		time.Sleep(10 * time.Second)
	}
	w.whole(w.other(holders...))
	for _, relay := range w.Config.Relays {
		w.Restart(relay.Name)
		time.Sleep(3 * time.Second)
	}
	w.awaitDrop()
	w.isReady()
}

func isShared(t *testing.T, s *store) {
	w, staging := tape(t, s.kept), tape(t, s.kept)
	staging.ada.Close()
	staging.keepFor(time.Second)
	w.finish(3 * time.Second)
	time.Sleep(time.Minute)
	staging.keepFor(0)
	if list := staging.list("east-1"); len(list.Recordings) > 0 {
		t.Errorf("the other cluster lists %+v", list)
	}
	staging.api("east-1", "GET /recordings/"+w.id, "", http.StatusNotFound)
	w.isReady()
	staging.api("east-1", "DELETE /recordings/"+w.id, "", http.StatusNotFound)
	w.whole("west-1")
}

func refusesADeletion(t *testing.T, s *store) {
	for _, meeting := range []string{"a", "b", "c"} {
		s.put(s.prefix+"/"+meeting+"/19990101-120000-0000abcd/0.piece", "x")
	}
	s.answer(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Query().Get("prefix"), "/b/1999") {
			w.WriteHeader(http.StatusForbidden)
		} else {
			s.proxy.ServeHTTP(w, r)
		}
	})
	s.kept.KeepDays = new(1)
	tape(t, s.kept).ada.Close()
	time.Sleep(70 * time.Second)
	if left := s.pieces(); len(left) != 1 {
		t.Errorf("the bucket has %v", left)
	}
}

func keepsVersions(t *testing.T, s *store) {
	s.bucket, s.kept.S3.Bucket = "versions", "versions"
	w := tape(t, s.kept)
	w.ok(s3Client(s.address).MakeBucket(t.Context(), s.bucket, minio.MakeBucketOptions{}))
	w.ok(s3Client(s.address).EnableVersioning(t.Context(), s.bucket))
	w.finish(3 * time.Second)
	w.awaitDrop()
	w.api("east-1", "DELETE /recordings/"+w.id, "", http.StatusNoContent)
	if left := s.pieces(); len(left) > 0 {
		t.Errorf("the bucket has %v", left)
	}
}

func storesLate(t *testing.T, s *store) {
	w := tape(t, s.kept)
	var puts atomic.Int32
	s.answer(func(reply http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			r = r.WithContext(t.Context())
			r.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
			puts.Add(1)
			time.Sleep(3 * time.Second)
		}
		s.proxy.ServeHTTP(reply, r)
	})
	w.start()
	relaytest.Await(t, "a put", func() bool { return puts.Load() > 0 })
	w.api("east-1", "DELETE /recordings/"+w.id, "", http.StatusNoContent)
	time.Sleep(15 * time.Second)
	if left := s.pieces(); len(left) > 0 {
		t.Errorf("the bucket has %v", left)
	}
}

func (w *taping) rotateKey() {
	old, fresh := hex.EncodeToString(w.Config.Key[:]), config.NewKey()
	keyFile := filepath.Join(w.t.TempDir(), "cluster.key")
	for _, keys := range []string{old + "\n" + fresh, fresh + "\n" + old, fresh} {
		w.ok(os.WriteFile(keyFile, []byte(keys+"\n"), 0o600))
		w.Amend(func(f *config.File) { f.Key, f.KeyFile = "", keyFile })
		w.keepFor(0)
		time.Sleep(2 * time.Second)
	}
}

func outlivesKeysAndDisks(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.finish(3 * time.Second)
	w.rotateKey()
	w.wipe(slices.Collect(maps.Keys(w.Relays))...)
	time.Sleep(10 * time.Second)
	w.isReady()
}

func (w *taping) crashAll() {
	var together sync.WaitGroup
	for name := range w.Relays {
		together.Go(func() { w.Crash(name) })
	}
	together.Wait()
}

func missesARotation(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.finish(3 * time.Second)
	s.showPage(http.StatusServiceUnavailable)
	w.rotateKey()
	w.crashAll()
	w.StartAll()
	s.answer(s.proxy.ServeHTTP)
	time.Sleep(10 * time.Second)
	w.wipe(slices.Collect(maps.Keys(w.Relays))...)
	time.Sleep(10 * time.Second)
	w.isReady()
}

// The backup is from the middle of the recording.
func outlivesABackup(t *testing.T, s *store) {
	w := tape(t, s.kept)
	w.start()
	time.Sleep(5 * time.Second)
	restore := w.backUp()
	time.Sleep(10 * time.Second)
	w.stop()
	w.awaitDrop()
	restore()
	time.Sleep(15 * time.Second)
	w.isReady()
	w.awaitDrop()
}

func outlivesAnEnding(t *testing.T, s *store) {
	w := tape(t, s.kept)
	first := func() string {
		return must(token.Issue(w.Config.Key, token.Claims{
			Meeting: relaytest.Meeting, Subject: "eve", Role: token.Audience, Generation: 1, Issued: time.Now(), Expires: time.Now().Add(time.Hour),
		}))
	}
	void := first()
	w.ok(w.host.EndMeeting(t.Context()))
	time.Sleep(10 * time.Second)
	w.host, w.ada = w.join("east-1", "hana", token.Host), w.join("east-2", "ada", token.Speaker)
	w.finish(3 * time.Second)
	w.wipe(slices.Collect(maps.Keys(w.Relays))...)
	time.Sleep(10 * time.Second)
	for bearer, want := range map[string]int{first(): http.StatusOK, void: http.StatusGone} {
		if code, _ := w.ask("west-1", bearer, "/"+w.id); code != want {
			t.Errorf("a viewer gets %d, not %d", code, want)
		}
	}
}
