package browsers

import (
	_ "embed"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/browser/rig"
)

//go:embed probe.js
var probe string

const (
	east = "http://" + lastMile + ":7002"
	west = "http://" + lastMile + ":7012"
)

var layout = strings.NewReplacer("MILE", lastMile, "TRUNK", trunk, "EAST", east, "WEST", west).Replace(`
key_file: cluster.key
regions:
  - name: east
    relays:
      - {name: east-1, data_dir: east, link: {listen: ":7000", advertise: "TRUNK:7000"}, media: {listen: ":7001", advertise: ["MILE:7001"]}, http: {listen: ":7002", url: "EAST"}}
  - name: west
    relays:
      - {name: west-1, data_dir: west, link: {listen: ":7010", advertise: "TRUNK:7010"}, media: {listen: ":7011", advertise: ["MILE:7011"]}, http: {listen: ":7012", url: "WEST"}}
trunks: [{between: [east, west], delay: 35ms}]
`)

// meeting is the relays of one trial. Senders are in the east.
type meeting struct {
	rig.Cluster
	dir     string
	viewers int
}

func newMeeting(t *testing.T) *meeting {
	t.Helper()
	m := &meeting{dir: t.TempDir()}
	file := filepath.Join(m.dir, "cluster.yaml")
	key := rig.Must(exec.Command(*binary, "key").Output())(t)
	rig.Must(0, os.WriteFile(filepath.Join(m.dir, "cluster.key"), key, 0o600))(t)
	rig.Must(0, os.WriteFile(file, []byte(layout), 0o600))(t)
	m.Cluster = rig.Cluster{Cluster: rig.Must(config.Load(file))(t), T: t}
	for _, name := range []string{"east-1", "west-1"} {
		relay := exec.CommandContext(t.Context(), *binary, "relay", "--config", file, "--name", name)
		rig.Must(0, relay.Start())(t)
		t.Cleanup(func() { _ = relay.Wait() }) // it is killed
	}
	for deadline := time.Now().Add(rig.Patience); !ready(east) || !ready(west); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the relays are not ready")
		}
	}
	return m
}

func ready(url string) bool {
	response, err := http.Get(url + "/readyz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (m *meeting) browser(options ...chromedp.ExecAllocatorOption) rig.Opener {
	open := rig.StartChromium(m.T, append(options,
		chromedp.WindowSize(1600, 1000), chromedp.Flag("use-fake-device-for-media-stream", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE "+lastMile), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("unsafely-treat-insecure-origin-as-secure", east+","+west))...)
	return func(url string) *rig.Tab {
		tab := open(url)
		tab.Do("void (0, eval)(%s)", probe)
		return tab
	}
}

// camera plays the footage to and fro, with a sensor's noise. Each frame's number is in eight cells along its top edge.
func (m *meeting) camera(width, fps int) chromedp.ExecAllocatorOption {
	clip := filepath.Join(m.dir, fmt.Sprint(width, ".y4m"))
	if _, err := os.Stat(clip); err != nil {
		input := []string{"-i", *footage}
		if *footage == "" {
			input = []string{"-f", "lavfi", "-i", "testsrc2"}
		}
		filter := fmt.Sprintf("trim=end_frame=43,scale=%d:%d:out_range=tv,format=yuv420p,split[a][b];[b]trim=start_frame=1,reverse,trim=start_frame=1[c];"+
			"[a][c]concat,loop=-1:999,settb=1/%d,setpts=N,fps=%[3]d,noise=c0s=4:c0f=t", width, width*9/16, fps)
		for bit, cell := 0, width/20; bit < 8; bit++ {
			filter += fmt.Sprintf(",drawbox=%d:0:%d:%d:black:fill,drawbox=%[1]d:0:%[2]d:%[3]d:white:fill:enable='mod(floor(n/%d),2)'", bit*cell, cell, cell/2, 1<<bit)
		}
		rig.Must(0, run("ffmpeg", append(input, "-an", "-filter_complex", filter, "-r", fmt.Sprint(fps), "-frames:v", "84", clip)...))(m.T)
	}
	return chromedp.Flag("use-file-for-fake-video-capture", clip)
}

// speaker is a 720p camera and a microphone, in a browser of their own.
type speaker struct {
	*rig.Tab
	source int
}

func (m *meeting) speaker(name string, options ...chromedp.ExecAllocatorOption) speaker {
	tab := m.browser(append(options, m.camera(1280, 30))...)(east + "/healthz")
	return speaker{tab, rig.Eval[int](tab, "probe.present(%s)", m.Token(name, token.Speaker))}
}

// cast adds two speakers, of whom the first has the floor, six small cameras, and idle clients.
func (m *meeting) cast(idle int) [2]speaker {
	speakers := [2]speaker{m.speaker("ann"), m.speaker("bob")}
	tiles := m.browser(m.camera(320, 15))(east + "/healthz")
	for i := range 6 {
		tiles.Do("probe.film(%s)", m.Token(fmt.Sprint("tile", i), token.Speaker))
	}
	others := m.browser()(west + "/healthz")
	for i := range idle {
		others.Do("probe.idle(%s)", m.Token(fmt.Sprint("idle", i), token.Audience))
	}
	speakers[0].Do("probe.takeFloor()")
	return speakers
}

// enter opens the meeting page, and presses Join once the lobby is at rest. It returns when.
func (m *meeting) enter(open rig.Opener) (*rig.Tab, float64) {
	m.viewers++
	tab := open(west + "/#token=" + m.Token(fmt.Sprint("viewer", m.viewers), token.Audience))
	tab.Await("/You join as/.test(document.body.innerText)")
	time.Sleep(time.Second)
	return tab, rig.Eval[float64](tab, "probe.enter()")
}

// cores is what a tab's whole browser uses over a span.
func cores(tab *rig.Tab, span time.Duration) float64 {
	used := func() (seconds float64) {
		for _, process := range rig.Must(chromedp.CallBrowser(tab.Ctx, systeminfo.GetProcessInfo, cdp.Empty{}))(tab.T).ProcessInfo {
			seconds += process.CPUTime
		}
		return seconds
	}
	before := used()
	time.Sleep(span)
	return (used() - before) / span.Seconds()
}
