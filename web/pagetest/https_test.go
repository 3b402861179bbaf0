package pagetest

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
)

const overHTTPS = pageMeeting + ".overHTTPS"

// onlyWebRTC is for a test that needs a sender on its first connection. One whose handshake is slow before its devices open has two.
const onlyWebRTC = "delete window.VideoDecoder;"

// startInspector starts a firm's proxy. It ends the TLS of each CONNECT to a relay, and passes only the HTTP that it finds inside.
func startInspector(t *testing.T, relays *config.Cluster, upstream http.RoundTripper) (url string) {
	isRelay := func(host string) bool {
		return slices.ContainsFunc(relays.Relays, func(relay config.Relay) bool { return relay.HTTP.Listen.String() == host })
	}
	quiet := log.New(io.Discard, "", 0)
	forward := &httputil.ReverseProxy{Transport: upstream, ErrorLog: quiet, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "https", r.In.Host
	}}
	inner := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isRelay(r.Host) {
			forward.ServeHTTP(w, r)
		}
	}))
	inner.Config.ErrorLog = quiet
	inner.StartTLS()
	outer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || !isRelay(r.Host) {
			http.Error(w, "forbidden by policy", http.StatusForbidden)
			return
		}
		far, err := net.Dial("tcp", inner.Listener.Addr().String())
		if err != nil {
			return
		}
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(far, near)
			_ = far.Close()
		}()
		_, _ = io.Copy(near, far)
	}))
	t.Cleanup(func() {
		outer.Close()
		inner.Close()
	})
	return outer.URL
}

// behindAProxy starts three relays with HTTPS, a browser that reaches them freely, and one that may use only that proxy.
func behindAProxy(t *testing.T) (relays *relaytest.Cluster, c *cluster, free, confined opener) {
	relays, dir := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}), t.TempDir()
	files := config.TLS{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	trusting := relays.WriteCertificate(files)
	relays.Amend(func(file *config.File) {
		for i := range file.Regions[0].Relays {
			relay := &file.Regions[0].Relays[i]
			relay.HTTP.TLS, relay.HTTP.URL = files, "https://"+relay.HTTP.Listen.String()
		}
	})
	relays.StartAll()
	const noUDP = "disable_non_proxied_udp"
	confined = pagesIn(rig.StartChromium(t, chromedp.IgnoreCertErrors, chromedp.ProxyServer(startInspector(t, relays.Config, trusting.Transport)),
		chromedp.Flag("proxy-bypass-list", "<-loopback>"), chromedp.Flag("webrtc-ip-handling-policy", noUDP), chromedp.Flag("force-webrtc-ip-handling-policy", noUDP)))
	return relays, &cluster{&rig.Cluster{Cluster: relays.Config, T: t}}, pagesIn(rig.StartChromium(t, chromedp.IgnoreCertErrors)), confined
}

func TestBehindAProxyThatEndsTLSThePagePlaysByItself(t *testing.T) {
	t.Parallel()
	relays, c, free, confined := behindAProxy(t)
	free.page(c.invitation("Ada", token.Speaker, "east-1")).enter()
	gil := confined.page(c.invitation("Gil", token.Audience, "east-2"))
	gil.Do(countDraws)
	began := time.Now()
	gil.enter().Await("draws > 0")
	t.Logf("it played %v after Join", time.Since(began))
	gil.seesAndHears("Ada")
	gil.Expect(true, overHTTPS)
	gil.Screenshot("https")

	t.Log("through the loss of its relay")
	home := rig.Eval[string](gil.Tab, pageMeeting+".relay.name")
	_ = relays.Relays[home].Close()
	gil.Await("says('via ') && !says(%s)", "via "+home)
	gil.seesAndHears("Ada")

	t.Log("a speaker is let in to watch, and is told that the camera is off")
	bo := confined.page(c.invitation("Bo", token.Speaker, rig.Eval[string](gil.Tab, pageMeeting+".relay.name")))
	bo.Await("visible('video')[0]?.videoWidth")
	began = time.Now()
	bo.enter().Await("says('Nobody can see or hear you')")
	t.Logf("it was in after %v", time.Since(began))
	bo.Await("button('Turn camera on') && button('Unmute')")
	bo.press("Turn camera on")
	bo.Await("says('You can only watch') && button('Turn camera on')")
	bo.Screenshot("https-speaker")
	bo.stageMoves("Ada")
}

func TestFirefoxWithWebRTCOffWatchesThroughACrash(t *testing.T) {
	t.Parallel()
	chromium, firefox, c := startChromium(t), pagesIn(rig.StartFirefox(t, "!media.peerconnection.enabled")), startRelays(t, "regions: {east: 3}")
	chromium.page(c.invitation("Ada", token.Speaker, "east-1")).enter()
	gil := firefox.page(c.invitation("Gil", token.Audience, "east-2"))
	gil.Do(countDraws)
	gil.enter().Expect(false, "'RTCPeerConnection' in window")
	gil.seesAndHears("Ada")
	home := rig.Eval[string](gil.Tab, pageMeeting+".relay.name")
	c.Process(home).Kill()
	gil.Await("says('via ') && !says(%s)", "via "+home)
	gil.seesAndHears("Ada")
}
