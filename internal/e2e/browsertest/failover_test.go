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

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestPicturesComeBackWhenARelayFails(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	red, viewer := w.Speaker("red", "east-1"), w.Join("viewer", token.Speaker, "west-1")
	red.Do("meeting.takeFloor()")
	viewer.Do("watch('stage', %s)", rig.Large)
	viewer.Plays("stage", "red", rig.HighWidth)
	source := rig.Eval[int](viewer, "sourceOf('red').id")
	viewer.Do(`void ((send) => (window.joins = [], WebSocket.prototype.send = function (text) {
		if (JSON.parse(text).type === "join") joins.push(JSON.parse(text));
		send.call(this, text);
	}))(WebSocket.prototype.send)`)

	for _, fault := range []string{"killed", "paused", "drained"} {
		for _, victim := range []struct {
			*rig.Tab
			name string
		}{{viewer, "viewer"}, {red, "speaker"}} {
			home, began := victim.Relay(), time.Now()
			relay, resume := w.Process(home), func() {}
			switch fault {
			case "killed":
				relay.Kill()
			case "paused":
				resume = relay.Pause()
			case "drained":
				<-relay.Drain()
			}
			victim.Await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
			viewer.Plays("stage", "red", 0)
			t.Logf("the %s's relay %s was %s: no picture for %d ms, now on %s",
				victim.name, home, fault, rig.Eval[int](viewer, "longestGap('red', %s)", began.UnixMilli()), victim.Relay())
			red.Do("tune()")
			viewer.Plays("stage", "red", rig.HighWidth)
			resume()
			restart(w.Cluster, home)
		}
	}
	viewer.Expect(source, "meeting.floor.id")
	viewer.Expect(true, "joins.some((join) => join.quiet_ms >= 0) && !joins.some((join) => join.overlap && join.quiet_ms)")
	viewer.Expect([]string{"joining", "connected", "reconnecting", "connected"}, "states.slice(0, 4)")
}

// restart starts a relay if it is down, and waits until it is ready.
func restart(c *rig.Cluster, name string) {
	if err := c.Process(name).Start(); err != nil {
		c.T.Fatal(err)
	}
	for deadline := time.Now().Add(rig.Patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if response, err := http.Get(c.URL(name) + "/readyz"); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return
		}
	}
	c.T.Fatalf("%s is not ready", name)
}

func TestAClientOutlastsTheWholeCluster(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	red, viewer := w.Speaker("red", "east-1"), w.Join("viewer", token.Audience, "west-1")
	viewer.Watch("red", "camera", rig.Small)
	viewer.Plays("red", "red", 0)
	for _, relay := range w.Fleet.Relays {
		relay.Kill()
	}
	viewer.Await("meeting.state === 'reconnecting'")
	red.Do("startScreen(200)") // a change made meanwhile reaches the next relay
	for _, relay := range w.Fleet.Relays {
		if err := relay.Start(); err != nil {
			t.Fatal(err)
		}
	}
	viewer.Plays("red", "red", 0)
	viewer.Await("sourceOf('red', 'screen')")
}

// A browser never settles a change of track that was pending when its connection closed.
func TestARelayDiesWhileTheCameraIsBeingAttached(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	red, viewer := w.Speaker("red", "east-1"), w.Join("viewer", token.Audience, "west-1")
	viewer.Watch("red", "camera", rig.Small)
	red.Do(`(() => {
		const { prototype } = RTCRtpSender, { replaceTrack } = prototype;
		prototype.replaceTrack = () => {
			prototype.replaceTrack = replaceTrack;
			return (window.stuck = [new Promise(() => {})])[0];
		};
	})()`)
	w.Process(red.Relay()).Kill()
	red.Await("window.stuck")
	w.Process(red.Relay()).Kill()
	red.Await("meeting.state === 'connected'")
	viewer.Plays("red", "red", 0)
}

func TestTheNearestRelayIsChosen(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	far := farAway(t, w.URL("east-1"))
	for _, seeds := range [][]string{{far, w.URL("west-1")}, {far}} {
		p := w.Person()
		p.Do("join({relays: %s, token: %s})", seeds, w.Token("viewer", token.Audience))
		p.Expect("west", "meeting.relay.region")
	}
}

// farAway returns a URL that leads to another by a long way.
func farAway(t *testing.T, url string) string {
	const delay = 500 * time.Millisecond
	listener := rig.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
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
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	var issued atomic.Int32
	w.Mux.HandleFunc("GET /token", func(response http.ResponseWriter, _ *http.Request) {
		life := 3 * time.Second
		if issued.Add(1) == 1 {
			life = -time.Minute
		}
		_, _ = fmt.Fprint(response, w.TokenUntil("viewer", token.Audience, time.Now().Add(life)))
	})
	p := w.Person()
	p.Do("join({relays: [%s], token: () => fetch('/token').then((response) => response.text())})", w.URL("east-1"))
	p.Await("meeting.me.expires > %s", rig.Eval[int64](p, "meeting.me.expires"))
	w.Process(p.Relay()).Kill()
	p.Await("states.includes('reconnecting') && meeting.state === 'connected'")
}

func TestAJoinSaysWhyItFails(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	w.Process("west-3").Kill()
	p := w.Person()
	for _, c := range []struct{ relay, token, reason string }{
		{"east-1", "nonsense", "bad_token"},
		{"east-1", w.TokenUntil("late", token.Audience, time.Now().Add(-time.Minute)), "bad_token"},
		{"west-3", w.Token("lost", token.Audience), "unreachable"},
	} {
		p.Expect(c.reason, "join({relays: [%s], token: %s}).catch((error) => error.reason)", w.URL(c.relay), c.token)
		p.Await("meeting.state === 'ended'")
	}
	p.Do("join({relays: [%s], token: %s})", w.URL("east-1"), w.Token("red", token.Audience))
	p.Expect("forbidden", "startCamera().catch((error) => error.reason)")
}

// A description changes what a sender's parameters say of RTCP, and a browser refuses those that were read before.
func TestATrackCanBePublishedAtAnyStepOfAJoin(t *testing.T) {
	t.Parallel()
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
	red := w.Person()
	red.Do(`(() => {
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
		red.Do("join({relays: [%s], token: %s})", w.URL("east-1"), w.Token("red", token.Speaker))
		red.Expect([]string{"done", "done"}, "Promise.all(outcomes.splice(0))")
		red.Do("meeting.leave()")
	}
}

func TestAHostWhoEndsTheMeetingInAFailoverLearnsWhichRelaysLackThat(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	host := w.Join("host", token.Host, "east-1")
	first := w.Process(host.Relay())
	first.Pause()
	host.Do("void (window.ending = meeting.host.endMeeting().catch(String))")
	first.Kill()
	host.Expect(map[string][]string{"unreached": {first.Name}}, "ending")
	host.Await("window.ended === 'meeting_ended'")
}
