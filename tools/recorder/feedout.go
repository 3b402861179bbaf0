package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	outRoom = "idle-out"
	// outLag is the second by which the feed is behind, the 1.5 s for which a scene stays, and the receiver's own second.
	outLag = 3500 * ms
)

// colours are the subjects of three studios. Each sends a picture of its colour that grows brighter. No scene has the last.
var colours = []string{"red", "blue", "green"}

// Frame is the middle of one picture of the feed out, as a receiver decoded it.
type Frame struct {
	At  T
	RGB [3]uint8
}

// shows gives the studio of a picture and its brightness, if it is of one.
func (f Frame) shows() (colour string, level int) {
	for i, name := range []string{"red", "green", "blue"} {
		level = int(f.RGB[i])
		if level > 100 && f.RGB[(i+1)%3] < 40 && f.RGB[(i+2)%3] < 40 {
			return name, level
		}
	}
	return "", 0
}

func (r *run) startStudio(colour string, relay int) {
	clip := filepath.Join(r.cluster.dir, colour+".mp4")
	picture := fmt.Sprintf("color=black:s=320x180:r=10,format=gbrp,geq=%s", strings.Replace("r=0:g=0:b=0", colour[:1]+"=0", colour[:1]+"=130+30*T", 1))
	must(exec.CommandContext(r.ctx, "ffmpeg", "-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", "sine", "-t", "4", "-pix_fmt", "yuv420p", clip).Run())
	r.helper(colour+".log", []string{"TRUNKLINE_TOKEN=" + r.cluster.token(outRoom, colour, "speaker")},
		r.cluster.binary, "ingest", "--url", r.cluster.url(relay), "--file", clip, "--loop", "--fps", "10")
}

// receiveFeed is an RTMP server, until its sender hangs up.
func (r *run) receiveFeed(url string) {
	cmd := exec.CommandContext(r.ctx, "ffmpeg", strings.Fields("-v error -listen 1 -analyzeduration 1 -flags low_delay -threads 1 -i "+url+
		" -an -vf crop=32:32,scale=1:1 -fps_mode passthrough -threads 1 -f rawvideo -pix_fmt rgb24 -flush_packets 1 -")...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	pixels, err := cmd.StdoutPipe()
	must(err)
	must(cmd.Start())
	for f := (Frame{}); err == nil; {
		_, err = io.ReadFull(pixels, f.RGB[:])
		if err == nil {
			f.At = r.now()
			r.mu.Lock()
			r.rec.FeedOut = append(r.rec.FeedOut, f)
			r.mu.Unlock()
		}
	}
	_ = cmd.Wait()
}

// stream runs the command to its end, and gives its exit code.
func (r *run) stream(role, url string) int {
	log, err := os.Create(filepath.Join(r.cluster.dir, "stream-"+role+".log"))
	must(err)
	defer log.Close()
	cmd := exec.CommandContext(r.ctx, r.cluster.binary, "stream", "--url", r.cluster.urls(), "--rtmp", url, "--height", "360", "--fps", "10", "--kbps", "500")
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = append(os.Environ(), "TRUNKLINE_TOKEN="+r.cluster.token(outRoom, "stream", role))
	_ = cmd.Run()
	return cmd.ProcessState.ExitCode()
}

// feedOut cuts between two studios, while the relays of the feed out and of the studios fail.
func feedOut(r *run) {
	number, url := 0, fmt.Sprint("rtmp://127.0.0.1:", r.cluster.port+portsPerJob-3, "/live/key")
	direct := func() {
		number++
		r.setScene(r.anyRelay(), outRoom, number, Scene{Layout: "clip", From: colours[number%2]})
		time.Sleep(r.between(5*second, 9*second))
	}
	direct()
	for i, colour := range colours {
		r.startStudio(colour, r.spread(i))
	}
	r.wg.Go(func() { r.receiveFeed(url) })
	exit := make(chan int, 2)
	awaitExit := func(what, want, role string) {
		select {
		case code := <-exit:
			r.expect("feed_out", what, want, fmt.Sprint("exit ", code))
		case <-time.After(10 * second):
			r.expect("feed_out", what, want, "running with a token of "+role)
		}
	}
	r.wg.Go(func() { exit <- r.stream("speaker", fmt.Sprint("rtmp://", r.cluster.addr(0, unusedPort), "/live/key")) })
	awaitExit("the feed out with the crew's token", "exit 1", "speaker")
	r.wg.Go(func() { exit <- r.stream("audience", url) })
	r.rest()
	var studios Feed
	r.get(r.anyRelay(), "/meetings/"+outRoom, &studios)
	r.rec.Feeds = append(r.rec.Feeds, Feed{Sources: studios.Sources})
	home := func(who string) int { return r.homeOf(outRoom, who) }
	r.beside(func() {
		r.rec.FedOut.From = r.now()
		r.each(func() { r.crash(home("stream"), 2*second, "empty") }, func() { r.pause(home("stream"), 4*second) }, func() { r.crash(home("red"), 2*second, "old") },
			func() { r.drain(home("stream")) }, func() { r.isolate(home("stream"), "both") }, func() { r.stutter(home("stream"), 100*ms, 390*ms) })
		r.rec.FedOut.To = r.now()
	}, direct)
	r.insist(r.anyRelay(), http.MethodDelete, "/meetings/"+outRoom, change{rank: 1})
	awaitExit("the feed out after the meeting", "exit 0", "audience")
}

// checkFeedOut wants pictures that move, of a studio that can be on air, or beside a fault was 3 s before.
// They may stand for 3 s, and for 1.5 s more at a change of scene.
func (c *checker) checkFeedOut() {
	changes, moved, lastColour, lastLevel := c.changesOf(sceneOf(outRoom)), c.FedOut.From, "", 0
	for _, f := range append(slices.Clip(c.FeedOut), Frame{At: never}) {
		colour, level := f.shows()
		if colour != "" {
			c.Checked["feed_out"]++
			since := f.At - outLag
			if c.during(since-limit, f.At, func(Fault) bool { return true }) {
				since -= limit
			}
			if !slices.ContainsFunc(candidates(changes, c.standing(changes, 0, since, false), f.At), shows(colour)) {
				c.violate("feed_out", f.At, "it shows %s%s", colour, history(changes, f.At))
			}
		}
		if f.At != never && (colour == "" || colour == lastColour && max(level-lastLevel, lastLevel-level) < 5) {
			continue
		}
		allowed := limit
		if slices.ContainsFunc(changes, func(w Call) bool { return w.overlaps(moved-outLag, f.At) }) {
			allowed += stale
		}
		if stood := min(f.At, c.FedOut.To) - moved; stood > allowed {
			c.violate("feed_out", moved, "it stands for %v", stood.Round(ms))
		} else if stood > second {
			c.remark("times that the feed out stands for over a second", moved, "%v", stood.Round(ms))
		}
		moved, lastColour, lastLevel = max(moved, f.At), colour, level
	}
}
