package event

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/needs"
	"trunkline/internal/lab/ports"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// direct keeps no connection, so virtual time stands still only during a request.
func direct() *http.Transport { return &http.Transport{DisableKeepAlives: true} }

func s3Client(address string) *minio.Client {
	return must(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4("tester", "the secret", ""), Transport: direct(), MaxRetries: 1}))
}

// startSeaweedFS gives the address of an S3 store on loopback, which has the bucket "shows".
func startSeaweedFS(t *testing.T) (address string) {
	_, err := exec.LookPath("weed")
	needs.Program(t, err)
	dir := t.TempDir()
	identities := `{"identities": [{"name": "tester", "credentials": [{"accessKey": "tester", "secretKey": "the secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}`
	if err := os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := strings.Fields(`server -dir . -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -master.peers none -master.volumeSizeLimitMB 8
		-volume.max 32 -volume.minFreeSpace 0 -filer.localSocket filer.sock -s3 -s3.config s3.json -s3.localSocket s3.sock -s3.port.iceberg 0`)
	for _, port := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port") {
		pair := must(ports.Reserve(ports.Loopback))
		t.Cleanup(func() { _ = pair.Release() })
		address = pair.Clients.String()
		arguments = append(arguments, "-"+port, fmt.Sprint(pair.Clients.Port()))
	}
	weed := exec.CommandContext(t.Context(), "weed", arguments...)
	var said bytes.Buffer
	weed.Dir, weed.Stderr = dir, &said
	if err := weed.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _ = weed.Wait(); t.Failed() {
			t.Log("SeaweedFS said:", said.String())
		}
	})
	relaytest.Await(t, "SeaweedFS to store an object", func() bool {
		_ = s3Client(address).MakeBucket(t.Context(), "shows", minio.MakeBucketOptions{})
		_, err := s3Client(address).PutObject(t.Context(), "shows", "another", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		return err == nil
	})
	return address
}

func objectsIn(address string) (keys []string) {
	for object := range s3Client(address).ListObjectsIter(context.Background(), "shows", minio.ListObjectsOptions{Recursive: true}) {
		keys = append(keys, fmt.Sprint(object.Key, object.Err))
	}
	return keys
}

func TestARecordingIsKeptInABucket(t *testing.T) {
	t.Parallel()
	address, secret := startSeaweedFS(t), filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(secret, []byte("the secret\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	relaytest.Virtual(t, func(t *testing.T) {
		var down atomic.Bool
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
		proxy.Transport = direct()
		endpoint := relaytest.Serve(t, buffered(proxy, &down))
		w := tape(t, config.Recordings{S3: &config.S3{Endpoint: endpoint, Bucket: "shows", AccessKey: "tester", SecretFile: secret}})
		w.start()
		time.Sleep(20 * time.Second)
		if ahead := len(objectsIn(address)); ahead < 5 {
			t.Errorf("after 20 s the bucket has %d objects", ahead)
		}

		t.Log("somebody speaks beyond a cut that outlasts the recording, and the bucket is down at the stop")
		eve := w.join("west-1", "eve", token.Speaker)
		w.locked(func() { w.counts = false })
		w.ok(w.ada.TakeFloor(t.Context()))
		w.cut(west...)
		time.Sleep(6 * time.Second)
		down.Store(true)
		w.stop()
		time.Sleep(20 * time.Second)
		if got := w.contents("east-1"); got.InBucket || len(got.Holders) != 2 {
			t.Fatalf("with the bucket down, the API has %+v", got.Listing)
		}
		down.Store(false)
		relaytest.Await(t, "the east's copies to go", func() bool { return !strings.Contains(fmt.Sprint(w.onDisk()), "east") })
		spoken := func() (packets int) {
			for _, s := range w.samples("east-2") {
				if s.Track == recording.Voice && s.Source == eve.Source(protocol.Microphone) {
					packets++
				}
			}
			return packets
		}
		before := spoken()
		w.cut()
		relaytest.Await(t, "the west's copies to go", func() bool { return len(w.onDisk()) == 0 })
		time.Sleep(20 * time.Second)
		if got := w.contents("west-3"); !got.InBucket || got.Seconds < 26 || got.Seconds > 28 || spoken()-before < 140 || len(w.onDisk()) > 0 {
			t.Errorf("the API has %+v, with %d packets from beyond the cut, and copies on %v", got.Listing, spoken()-before, w.onDisk())
		}
		if list := w.api("west-2", "GET /recordings", "", http.StatusOK); !strings.Contains(list, w.id) {
			t.Errorf("it lists %s", list)
		}
		w.api("east-3", "DELETE /recordings/"+w.id, "", http.StatusNoContent)
		if left := objectsIn(address); len(left) != 2 || !strings.HasPrefix(left[1], path.Join("recordings", relaytest.Meeting, w.id+".tombstone")) {
			t.Errorf("after the deletion the bucket has %v", left)
		}
	})
}

// buffered lets no real socket wait for the virtual network.
func buffered(next http.Handler, down *atomic.Bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		reply := httptest.NewRecorder()
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(reply, r)
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(w)
	}
}
