package interop

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/pion/turn/v5"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/needs"
	"trunkline/internal/lab/realtime"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// playback is what testdata/whep.html says of itself.
type playback struct {
	Decoded int    `json:"decoded"`
	Width   int    `json:"width"`
	Lost    int    `json:"lost"`
	Codec   string `json:"codec"`
	Way     string `json:"way"`
}

func TestFFmpegToAWHEPPageInAnotherRegionInRealTime(t *testing.T) {
	realtime.Only(t)
	needFFmpeg(t)
	browser := openPage(t, "whep.html")
	cluster := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 2})
	cluster.Amend(func(file *config.File) { file.ICEServers = []config.ICEServer{startTURN(t)} })
	cluster.StartAll()
	observer := must(relaytest.Join(t.Context(), client.Config{Relays: []string{cluster.HTTP("west-2")}, Token: cluster.Token("host", token.Host)}))
	t.Cleanup(observer.Close)

	encoder := startFFmpeg(t, cluster, "east-1", "studio", 640)
	relaytest.Await(t, "the lone sender to have the floor", func() bool { return observer.Floor() != 0 })
	var now playback
	defer func() { t.Logf("at the end: %+v", now) }()
	plays := func(t *testing.T, width int) {
		t.Helper()
		start := time.Now()
		relaytest.Await(t, "a picture", func() bool { now = call[playback](browser, t, "progress()"); return now.Width == width })
		t.Logf("a picture over %s after %v", now.Way, time.Since(start).Round(time.Millisecond))
		enough := now.Decoded + framesPerStop
		relaytest.Await(t, "more frames", func() bool { now = call[playback](browser, t, "progress()"); return now.Decoded >= enough })
	}
	for _, way := range []string{"turn", "tcp", "udp"} {
		realtime.Judge(t, func(t *testing.T) error {
			if now.Decoded > 0 && call[int](browser, t, "stop()") != http.StatusOK {
				t.Error("the page could not end its session")
			}
			call[chromedp.Void](browser, t, "play(%q, %q, %q)", cluster.HTTP("west-1")+"/whep/"+relaytest.Meeting, cluster.Token("viewer", token.Audience), way)
			if plays(t, 640); now.Way != way || now.Codec != "video/H264" {
				t.Errorf("over %s: %+v", way, now)
			}
			if now.Lost > 0 { // as in a stop that outlasts the trunk
				return fmt.Errorf("over %s, %d packets were lost", way, now.Lost)
			}
			return nil
		})
	}

	// An encoder that crashes and comes back takes over from itself, before its old session has timed out.
	first := observer.Floor()
	check(encoder.Process.Kill())
	encoder = startFFmpeg(t, cluster, "east-1", "studio", 320)
	plays(t, 320)
	relaytest.Await(t, "the floor to move", func() bool { return observer.Floor() != first })
	check(encoder.Process.Signal(os.Interrupt))
	relaytest.Await(t, "the floor to be vacant after ffmpeg's DELETE", func() bool { return observer.Floor() == 0 })
	if !slices.ContainsFunc(observer.Sources(), func(s protocol.Source) bool { return s.ID == first }) {
		t.Error("the crashed session is gone, so the takeover or the DELETE waited for a timeout")
	}
}

func needFFmpeg(t *testing.T) {
	if help, _ := exec.Command("ffmpeg", "-hide_banner", "-h", "muxer=whip").Output(); !bytes.Contains(help, []byte("-authorization")) {
		needs.Program(t, errors.New("no ffmpeg with WHIP (version 8 or later) is on the PATH"))
	}
}

func startFFmpeg(t *testing.T, cluster *relaytest.Cluster, relay, subject string, width int) *exec.Cmd {
	arguments := fmt.Sprintf(`-hide_banner -nostdin -loglevel warning -re -f lavfi -i testsrc2=size=%dx%d:rate=30 -re -f lavfi -i sine=sample_rate=48000
		-t 120 -pix_fmt yuv420p -c:v libx264 -threads 1 -profile:v baseline -preset ultrafast -tune zerolatency -b:v 1M -g 30 -c:a libopus -ac 2
		-authorization %s -f whip %s/whip/%s`, width, width*9/16, cluster.Token(subject, token.Speaker), cluster.HTTP(relay), relaytest.Meeting)
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...)
	command.Stderr = t.Output()
	check(command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

func openPage(t *testing.T, name string) context.Context {
	browser := openChromium(t)
	site := httptest.NewServer(http.FileServer(http.Dir("testdata")))
	t.Cleanup(site.Close)
	check(chromedp.Do(browser, chromedp.Navigate(site.URL+"/"+name)))
	return browser
}

// roomySockets hold a relay's bursts, which the TURN server reads slowly under the race detector.
type roomySockets struct{ turn.RelayAddressGenerator }

func (r roomySockets) AllocatePacketConn(wanted turn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	socket, address, err := r.RelayAddressGenerator.AllocatePacketConn(wanted)
	if err != nil {
		return nil, nil, err
	}
	return socket, address, socket.(*net.UDPConn).SetReadBuffer(4 << 20)
}

// startTURN runs a TURN server on loopback that takes only credentials made from its secret.
func startTURN(t *testing.T) config.ICEServer {
	const secret, variable = "known to the relays and to TURN", "TRUNKLINE_TEST_TURN_SECRET"
	t.Setenv(variable, secret)
	socket := must(net.ListenPacket("udp4", "127.0.0.1:0"))
	server := must(turn.NewServer(turn.ServerConfig{
		Realm: "test", AuthHandler: turn.LongTermTURNRESTAuthHandler(secret, nil),
		PacketConnConfigs: []turn.PacketConnConfig{{
			PacketConn:            socket,
			RelayAddressGenerator: roomySockets{&turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"}},
		}},
	}))
	t.Cleanup(func() { _ = server.Close() })
	return config.ICEServer{URLs: []string{"turn:" + socket.LocalAddr().String()}, SecretEnv: variable}
}
