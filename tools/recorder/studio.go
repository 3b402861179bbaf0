package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

const studioRoom = "idle-studio"

// Feed is when a viewer behind TURN got the end of a frame from `trunkline ingest`, while it was owed them.
type Feed struct {
	Span
	Frames  []T
	Sources []Source
}

func (c *checker) ingested(source uint32) bool {
	return slices.ContainsFunc(c.Feeds, func(f Feed) bool {
		return slices.ContainsFunc(f.Sources, func(s Source) bool { return s.ID == source })
	})
}

func (c *checker) checkFeeds() {
	for _, f := range c.Feeds {
		last := f.From
		for _, at := range append(slices.Clip(f.Frames), f.To) {
			c.Checked["feeds"]++
			if at-last > limit {
				c.violate("feeds", last, "the feed stands for %v", (at - last).Round(ms))
			} else if at-last > longestGap {
				c.remark("gaps in the feed", last, "%v", (at - last).Round(ms))
			}
			last = max(last, at)
		}
	}
}

// helper runs another program in the run's directory, until the run ends.
func (r *run) helper(log string, env []string, program string, args ...string) *os.Process {
	out, err := os.Create(filepath.Join(r.cluster.dir, log))
	must(err)
	defer out.Close()
	cmd := exec.CommandContext(r.ctx, program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.Env, cmd.SysProcAttr = r.cluster.dir, out, out, append(os.Environ(), env...), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	r.wg.Go(func() { _ = cmd.Wait() })
	return cmd.Process
}

var weedPorts = strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc")

func (c *cluster) weedPort(i int) int { return c.port + portsPerJob - 20 + i }

func (c *cluster) bucketURL() string { return fmt.Sprint("http://127.0.0.1:", c.weedPort(0)) }

func (c *cluster) bucketSettings() string {
	must(os.WriteFile(filepath.Join(c.dir, "s3.secret"), []byte("secret"), 0o600))
	return fmt.Sprintf("recordings: {s3: {endpoint: %q, bucket: shows, access_key: relay, secret_file: s3.secret}}\n", c.bucketURL())
}

func (r *run) startBucket() *os.Process {
	must(os.WriteFile(filepath.Join(r.cluster.dir, "s3.json"), []byte(`{"identities": [{"name": "anonymous", "actions": ["Admin"]},
		{"name": "relay", "credentials": [{"accessKey": "relay", "secretKey": "secret"}], "actions": ["Read", "Write", "List"]}]}`), 0o600))
	args := strings.Fields(`server -dir data -ip 127.0.0.1 -ip.bind 127.0.0.1 -master.telemetry=false -master.peers none -master.volumeSizeLimitMB 16
		-volume.max 32 -volume.minFreeSpace 0 -filer.localSocket filer.sock -s3 -s3.config s3.json -s3.localSocket s3.sock -s3.port.iceberg 0`)
	for i, name := range weedPorts {
		args = append(args, "-"+name, fmt.Sprint(r.cluster.weedPort(i)))
	}
	weed, status := r.helper("weed.log", nil, "weed", args...), 0
	for until := r.now() + 30*second; status != http.StatusOK && r.now() < until; time.Sleep(200 * ms) {
		req, err := http.NewRequestWithContext(r.ctx, http.MethodPut, r.cluster.bucketURL()+"/shows", nil)
		must(err)
		if resp, err := http.DefaultClient.Do(req); err == nil {
			status = resp.StatusCode
			resp.Body.Close()
		}
	}
	r.expect("recordings", "making the bucket", "200", fmt.Sprint(status))
	return weed
}

func (r *run) startIngest(relay int) {
	clip := filepath.Join(r.cluster.dir, "clip.mp4")
	must(exec.CommandContext(r.ctx, "ffmpeg", append(strings.Fields("-f lavfi -i testsrc=s=320x180:r=15 -f lavfi -i sine -t 4 -pix_fmt yuv420p"), clip)...).Run())
	r.helper("ingest.log", []string{"TRUNKLINE_TOKEN=" + r.cluster.token(studioRoom, "studio", "speaker")},
		r.cluster.binary, "ingest", "--url", r.cluster.url(relay), "--file", clip, "--loop", "--codec", "vp8")
}

// homeOf is the relay that the API names for a program.
func (r *run) homeOf(room, who string) int {
	var page struct{ Attendees []struct{ Relay string } }
	r.get(r.anyRelay(), "/meetings/"+room+"/attendees?prefix="+who, &page)
	r.expect("feeds", "the connections of "+who, "1", fmt.Sprint(len(page.Attendees)))
	if len(page.Attendees) == 0 {
		return 0
	}
	return relayNumber(page.Attendees[0].Relay)
}

// watchByTURN watches the stage through a relay's own TURN server, until that connection ends. It returns its resume token.
func (r *run) watchByTURN(ctx context.Context, relay int, join Message, feed *Feed) string {
	c := &caller{run: r, door: r.knock(ctx, relay), resume: join.Resume}
	if c.ask(Message{Type: "ice_servers", Token: join.Token}) != "ack" {
		return c.resume
	}
	turn := c.heard[len(c.heard)-1].TURN
	own := "turns:" + r.cluster.addr(relay, httpPort) + "?transport=tcp"
	r.expect("feeds", "the TURN server", fmt.Sprint([]string{own}), fmt.Sprint(turn.URLs))
	c.pc = newPeer(nil, func(data []byte) {
		var packet rtp.Packet
		if packet.Unmarshal(data) == nil && packet.PayloadType == 96 && packet.Marker {
			r.mu.Lock()
			defer r.mu.Unlock()
			feed.Frames = append(feed.Frames, r.now())
		}
	}, webrtc.ICEServer{URLs: []string{own}, Username: turn.Username, Credential: turn.Credential})
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	addSlots(c.pc, webrtc.RTPCodecTypeVideo, 1)
	c.pc.OnTrack(drainTrack)
	join.Offer = offer(c.pc)
	if c.ask(join) == "ack" {
		c.awaitFor(time.Hour, func(m Message) bool { return m.Type == "closed" })
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range c.heard {
		feed.Sources = append(feed.Sources, m.Sources...)
	}
	return c.resume
}

// feedFaults crashes the feed's relay and its viewer's, twice each.
func feedFaults(r *run) {
	var feed Feed
	var home atomic.Int32
	ctx, cancel := context.WithCancel(r.ctx)
	join := Message{Type: "join", Token: r.cluster.token(studioRoom, "walled-in", "audience"), View: &View{Version: 1, Stage: &Tile{Layer: "low"}}}
	r.beside(func() {
		defer cancel()
		r.rest()
		from := r.now()
		for _, disk := range disks[:2] {
			r.each(func() { r.crash(r.homeOf(studioRoom, "studio"), 2*second, disk) }, func() { r.crash(int(home.Load()), 2*second, disk) })
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.rec.Feeds = append(r.rec.Feeds, Feed{Span{from, r.now()}, feed.Frames, feed.Sources})
	}, func() {
		home.Store(int32(r.anyRelay()))
		join.Resume = r.watchByTURN(ctx, int(home.Load()), join, &feed)
		time.Sleep(50 * ms)
	})
}

// studio records into a bucket that hangs while a recorder loses its disk. Then only the bucket has the recording.
// The commands that export it and save the report find the file's first relay dead.
func studio(r *run) {
	weed := r.startBucket()
	r.startIngest(perRegion)
	var holders []int
	take := r.tape(0, meeting, 1, func(take Take) {
		r.take = take
		feedFaults(r)
		holders = r.recorders()
		must(weed.Signal(syscall.SIGSTOP))
		r.each(func() { r.crash(holders[0], 2*second, "empty") })
		must(weed.Signal(syscall.SIGCONT))
		holders = r.recorders()
	})
	r.crash(holders[0], second, "kept")
	var index contents
	for until := r.now() + 40*second; !index.InBucket && r.now() < until; time.Sleep(500 * ms) {
		r.get(r.anyRelay(), take.path(), &index)
	}
	r.expect("recordings", "it is in the bucket after 40 s", "true", fmt.Sprint(index.InBucket))
	r.each(func() { r.crashed(0, holders, second, "empty", "empty", "empty") })
	r.playBack(*take, true)
	r.each(func() {
		r.heels(200*ms, func() { r.film(*take) }, func() { r.crash(0, 4*second, "kept") }, r.saveReport)
	})
}
