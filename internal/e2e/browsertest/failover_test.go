package browsertest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/signal/token"
)

func TestPicturesComeBackWhenARelayFails(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	red, viewer := w.speaker("red", "east-1"), w.join("viewer", token.Speaker, "west-1")
	red.do("meeting.takeFloor()")
	viewer.do("watch('stage', %s)", large)
	viewer.plays("stage", "red", highWidth)
	source := eval[int](viewer, "sourceOf('red').id")

	for _, fault := range []string{"killed", "paused", "drained"} {
		for _, victim := range []struct {
			*tab
			name string
		}{{viewer, "viewer"}, {red, "speaker"}} {
			home, began := victim.relay(), time.Now()
			relay, resume := w.process(home), func() {}
			switch fault {
			case "killed":
				relay.Kill()
			case "paused":
				resume = relay.Pause()
			case "drained":
				<-relay.Drain()
			}
			victim.await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
			viewer.plays("stage", "red", 0)
			t.Logf("the %s's relay %s was %s: no picture for %d ms, now on %s",
				victim.name, home, fault, eval[int](viewer, "longestGap('red', %s)", began.UnixMilli()), victim.relay())
			red.do("tune()")
			viewer.plays("stage", "red", highWidth)
			resume()
			w.restart(home)
		}
	}
	viewer.expect(source, "meeting.floor.id")
	viewer.expect([]string{"joining", "connected", "reconnecting", "connected"}, "states.slice(0, 4)")
}

// restart starts a relay if it is down, and waits until it is ready.
func (c *cluster) restart(name string) {
	if err := c.process(name).Start(); err != nil {
		c.t.Fatal(err)
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if response, err := http.Get(c.url(name) + "/readyz"); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return
		}
	}
	c.t.Fatalf("%s is not ready", name)
}

func TestAClientOutlastsTheWholeCluster(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	red, viewer := w.speaker("red", "east-1"), w.join("viewer", token.Audience, "west-1")
	viewer.watch("red", "camera", small)
	viewer.plays("red", "red", 0)
	for _, relay := range w.fleet.Relays {
		relay.Kill()
	}
	viewer.await("meeting.state === 'reconnecting'")
	red.do("startScreen(200)") // a change made meanwhile reaches the next relay
	for _, relay := range w.fleet.Relays {
		if err := relay.Start(); err != nil {
			t.Fatal(err)
		}
	}
	viewer.plays("red", "red", 0)
	viewer.await("sourceOf('red', 'screen')")
}

// A browser never settles a change of track that was pending when its connection closed.
func TestARelayDiesWhileTheCameraIsBeingAttached(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	red, viewer := w.speaker("red", "east-1"), w.join("viewer", token.Audience, "west-1")
	viewer.watch("red", "camera", small)
	red.do(`(() => {
		const { prototype } = RTCRtpSender, { replaceTrack } = prototype;
		prototype.replaceTrack = () => {
			prototype.replaceTrack = replaceTrack;
			return (window.stuck = [new Promise(() => {})])[0];
		};
	})()`)
	w.process(red.relay()).Kill()
	red.await("window.stuck")
	w.process(red.relay()).Kill()
	red.await("meeting.state === 'connected'")
	viewer.plays("red", "red", 0)
}

func TestTheNearestRelayIsChosen(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	far := farAway(t, w.url("east-1"))
	for _, seeds := range [][]string{{far, w.url("west-1")}, {far}} {
		p := w.person()
		p.do("join({relays: %s, token: %s})", seeds, w.token("viewer", token.Audience))
		p.expect("west", "meeting.relay.region")
	}
}

// farAway returns a URL that leads to another by a long way.
func farAway(t *testing.T, url string) string {
	const delay = 500 * time.Millisecond
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
			if err != nil {
				return
			}
			pipe := func(to net.Conn, from io.Reader) {
				_, _ = io.Copy(to, from)
				_ = to.Close()
			}
			go pipe(far, near)
			go pipe(near, slowReader{far, delay})
		}
	}()
	return "http://" + listener.Addr().String()
}

type slowReader struct {
	io.Reader
	delay time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	defer time.Sleep(r.delay)
	return r.Reader.Read(buffer)
}

func TestTokensAreRenewed(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	var issued atomic.Int32
	w.mux.HandleFunc("GET /token", func(response http.ResponseWriter, _ *http.Request) {
		life := 3 * time.Second
		if issued.Add(1) == 1 {
			life = -time.Minute
		}
		_, _ = fmt.Fprint(response, w.tokenUntil("viewer", token.Audience, time.Now().Add(life)))
	})
	p := w.person()
	p.do("join({relays: [%s], token: () => fetch('/token').then((response) => response.text())})", w.url("east-1"))
	p.await("meeting.me.expires > %s", eval[int64](p, "meeting.me.expires"))
	w.process(p.relay()).Kill()
	p.await("states.includes('reconnecting') && meeting.state === 'connected'")
}

func TestAJoinSaysWhyItFails(t *testing.T) {
	t.Parallel()
	w := newWorld(t, startBrowser(t))
	w.process("west-3").Kill()
	p := w.person()
	for _, c := range []struct{ relay, token, reason string }{
		{"east-1", "nonsense", "bad_token"},
		{"east-1", w.tokenUntil("late", token.Audience, time.Now().Add(-time.Minute)), "bad_token"},
		{"west-3", w.token("lost", token.Audience), "unreachable"},
	} {
		p.expect(c.reason, "join({relays: [%s], token: %s}).catch((error) => error.reason)", w.url(c.relay), c.token)
		p.await("meeting.state === 'ended'")
	}
	p.do("join({relays: [%s], token: %s})", w.url("east-1"), w.token("red", token.Audience))
	p.expect("forbidden", "startCamera().catch((error) => error.reason)")
}

// A description changes what a sender's parameters say of RTCP, and a browser refuses those that were read before.
func TestATrackCanBePublishedAtAnyStepOfAJoin(t *testing.T) {
	t.Parallel()
	w := newWorldOn(t, startChromium(t), startLoneRelay(t))
	red := w.person()
	red.do(`(() => {
		window.outcomes = [];
		for (const step of ["setLocalDescription", "setRemoteDescription"]) {
			const { prototype } = RTCPeerConnection, { [step]: original } = prototype;
			prototype[step] = function (...args) {
				const done = original.apply(this, args);
				outcomes.push(startCamera(320).then(() => "done", String));
				return done;
			};
		}
	})()`)
	for range 10 {
		red.do("join({relays: [%s], token: %s})", w.url("east-1"), w.token("red", token.Speaker))
		red.expect([]string{"done", "done"}, "Promise.all(outcomes.splice(0))")
		red.do("meeting.leave()")
	}
}

func TestAHostWhoEndsTheMeetingInAFailoverLearnsWhichRelaysLackThat(t *testing.T) {
	t.Parallel()
	w := newWorld(t, startBrowser(t))
	host := w.join("host", token.Host, "east-1")
	first := w.process(host.relay())
	first.Pause()
	host.do("void (window.ending = meeting.host.endMeeting().catch(String))")
	first.Kill()
	host.expect(map[string][]string{"unreached": {first.Name}}, "ending")
	host.await("window.ended === 'meeting_ended'")
}
