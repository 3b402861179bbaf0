package main

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// cluster is the real relay processes. Relay i has five ports from port+10i.
type cluster struct {
	binary, dir           string
	port, regions         int
	webhook, tls, bucket  bool
	joins, founded, zones bool
	absent                [portsPerJob / 10]atomic.Bool // it has not joined, or has gone for good
	signIn                string
	key, webhookSecret    [32]byte
	newest                atomic.Int32 // the relay that started last
	binaries              []string     // what each relay starts as
	mu                    sync.Mutex
	procs                 []*process
	died                  []string
}

type process struct {
	cmd    *exec.Cmd
	told   atomic.Bool // to end
	exited chan struct{}
	err    error // once it has
}

const (
	linkPort = iota
	proxyPort
	mediaPort
	httpPort
	unusedPort
)

func (c *cluster) size() int { return c.regions * perRegion }
func (c *cluster) addr(relay, which int) string {
	return fmt.Sprintf("127.0.0.1:%d", c.port+10*relay+which)
}

func (c *cluster) url(relay int) string {
	return map[bool]string{false: "http://", true: "https://"}[c.tls] + c.addr(relay, httpPort)
}

// relayAt is the relay that a URL of a hello leads to. No other address is ever dialled.
func (c *cluster) relayAt(url string) int {
	for relay := range c.size() {
		if strings.Contains(url+"/", "//"+c.addr(relay, httpPort)+"/") {
			return relay
		}
	}
	return -1
}

func (c *cluster) webhookAddr() string { return fmt.Sprint("127.0.0.1:", c.port+portsPerJob-1) }

func (c *cluster) file() string { return filepath.Join(c.dir, "cluster.yaml") }

func (c *cluster) data(relay int) string { return filepath.Join(c.dir, "data", relayName(relay)) }

// trunkDelay is one way, on the trunk from a region to the next in the ring.
func trunkDelay(region int) T { return []T{20, 30, 25, 60}[region%4] * time.Millisecond }

func (c *cluster) begin() error {
	rand.Read(c.key[:])
	var y strings.Builder
	tls := ""
	if c.tls {
		path := filepath.Join(c.dir, "tls.pem")
		certify(path)
		tls = fmt.Sprintf(", tls: {cert_file: %q, key_file: %q}", path, path)
	}
	fmt.Fprintf(&y, "key: \"%x\"\nregions:\n", c.key)
	for i := range c.size() {
		if i%perRegion == 0 {
			fmt.Fprintf(&y, "  - name: %s\n    relays:%s\n", regionName(regionOf(i)), map[bool]string{true: " []"}[c.founded])
		}
		if !c.listed(i) {
			continue
		}
		fmt.Fprintf(&y, "      - {name: %s%s, data_dir: %q, link: {listen: %q, advertise: %q}, media: {listen: %q}, http: {listen: %q%s}}\n",
			relayName(i), map[bool]string{true: ", zone: " + zoneOf(i)}[c.zones], c.data(i), c.addr(i, linkPort), c.addr(i, proxyPort), c.addr(i, mediaPort), c.addr(i, httpPort), tls)
	}
	if c.regions > 1 {
		y.WriteString("trunks:\n")
		for i := range c.regions {
			fmt.Fprintf(&y, "  - {between: [%s, %s], delay: %v}\n", regionName(i), regionName((i+1)%c.regions), trunkDelay(i))
		}
	}
	if c.signIn != "" {
		fmt.Fprintf(&y, "sign_in: {issuer: %q, client_id: recorder, id_claim: %s}\n", c.issuer(), c.signIn)
	}
	if c.bucket {
		y.WriteString(c.bucketSettings())
	}
	if c.webhook {
		rand.Read(c.webhookSecret[:])
		secret := filepath.Join(c.dir, "webhook.secret")
		if err := os.WriteFile(secret, []byte(base64.StdEncoding.EncodeToString(c.webhookSecret[:])), 0o600); err != nil {
			return err
		}
		fmt.Fprintf(&y, "webhook: {url: %q, secret_file: %q}\n", "http://"+c.webhookAddr()+"/", secret)
	}
	if err := errors.Join(os.WriteFile(c.file(), []byte(y.String()), 0o600), os.WriteFile(filepath.Join(c.dir, "cluster.key"), fmt.Appendf(nil, "%x\n", c.key), 0o600)); err != nil {
		return err
	}
	c.procs = make([]*process, c.size()+boxes)
	for i := range c.size() {
		c.absent[i].Store(c.joins && i%perRegion >= firstRelays)
	}
	for _, i := range c.members() {
		c.start(i)
	}
	for _, i := range c.members() {
		if err := c.awaitReady(i, 2*time.Minute); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) awaitReady(relay int, patience T) error {
	client, trouble := http.Client{Timeout: second}, []byte("no reply")
	for until := time.Now().Add(patience); time.Now().Before(until); time.Sleep(50 * ms) {
		if resp, err := client.Get(c.url(relay) + "/readyz"); err == nil {
			trouble, _ = io.ReadAll(resp.Body)
			resp.Body.Close()
			if resp.StatusCode == http.StatusOK {
				return nil
			}
		}
	}
	return fmt.Errorf("%s did not become ready (%q); see its log in %s", relayName(relay), trouble, c.dir)
}

// upgrade has a relay start as the build under test from now on.
func (c *cluster) upgrade(relay int) { c.binaries[relay] = c.binary }

func (c *cluster) mixed() bool {
	return slices.ContainsFunc(c.members(), func(relay int) bool { return c.binaries[relay] != c.binary })
}

func (c *cluster) start(relay int) {
	c.launch(relay, relayName(relay), c.binaries[relay], c.arguments(relay)...)
	c.newest.Store(int32(relay))
}

// launch starts a relay, or beyond those an office relay, which may end when it is revoked.
func (c *cluster) launch(relay int, name, binary string, args ...string) {
	log, err := os.OpenFile(filepath.Join(c.dir, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	p := &process{exited: make(chan struct{})}
	p.cmd = exec.Command(binary, args...)
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(p.cmd.Start())
	c.mu.Lock()
	c.procs[relay] = p
	c.mu.Unlock()
	go func() {
		p.err = p.cmd.Wait()
		if !p.told.Load() && relay < c.size() {
			c.mu.Lock()
			c.died = append(c.died, fmt.Sprintf("%s: %v", name, p.err))
			c.mu.Unlock()
		}
		close(p.exited)
	}()
}

func (c *cluster) process(relay int) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.procs[relay]
}

// cpu is what a relay's process has used, by its POSIX CPU clock.
func (c *cluster) cpu(relay int) T {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^c.process(relay).cmd.Process.Pid<<3|2), &used)
	return T(used.Nano())
}

// signal returns a channel that closes when the process has gone.
func (c *cluster) signal(relay int, sig syscall.Signal) <-chan struct{} {
	p := c.process(relay)
	if sig == syscall.SIGKILL || sig == syscall.SIGTERM {
		p.told.Store(true)
	}
	_ = p.cmd.Process.Signal(sig)
	return p.exited
}

func (c *cluster) stop() {
	for i := range c.procs {
		if c.process(i) != nil {
			<-c.signal(i, syscall.SIGKILL)
		}
	}
}

// snapshot copies every running relay's disk, for a later restart with an old one.
func (c *cluster) snapshot() {
	for _, i := range c.members() {
		err := fs.ErrNotExist
		for errors.Is(err, fs.ErrNotExist) { // the relay has renamed a file meanwhile
			must(errors.Join(os.MkdirAll(c.data(i), 0o700), os.RemoveAll(c.data(i)+".old")))
			err = os.CopyFS(c.data(i)+".old", os.DirFS(c.data(i)))
		}
		must(err)
	}
}

// rollBack puts the snapshot's session log back as a virtual machine's snapshot would: in place, and with no mark.
func (c *cluster) rollBack(relay int) {
	must(fs.WalkDir(os.DirFS(c.data(relay)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != "sessions.log" {
			return err
		}
		live, marks := filepath.Join(c.data(relay), name), make([]byte, 1<<16)
		old, err := os.ReadFile(filepath.Join(c.data(relay)+".old", name))
		must(err)
		n, err := unix.Listxattr(live, marks)
		must(err)
		for mark := range strings.SplitSeq(string(marks[:n]), "\x00") {
			if strings.HasPrefix(mark, "user.") {
				must(unix.Removexattr(live, mark))
			}
		}
		return os.WriteFile(live, old, 0o600)
	}))
}

func (c *cluster) setDisk(relay int, disk string) {
	if disk == "rolled" {
		c.rollBack(relay)
		return
	}
	if disk != "kept" {
		must(os.RemoveAll(c.data(relay)))
	}
	if disk == "old" {
		must(os.CopyFS(c.data(relay), os.DirFS(c.data(relay)+".old")))
	}
}

func hmacOf(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}

// sign makes an entry or admin token for an hour, as docs/tokens.md says.
func (c *cluster) sign(kind string, claims map[string]any) string {
	claims["exp"] = time.Now().Add(time.Hour).Unix()
	text := b64([]byte(`{"alg":"HS256","typ":"JWT"}`)) + "." + b64([]byte(asJSON(claims)))
	return text + "." + b64(hmacOf(hmacOf(c.key[:], "trunkline "+kind+" token v1"), text))
}

func (c *cluster) token(meeting, subject, role string) string {
	return c.sign("entry", map[string]any{"meeting": meeting, "sub": subject, "role": role, "iat": time.Now().Unix()})
}

func (c *cluster) adminToken() string { return c.sign("admin", map[string]any{"scope": "admin"}) }
