package pagetest

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
)

func (open opener) check(c *cluster, name string, role token.Role, relay string) *tab {
	p := open(c.URL(relay) + "/check#token=" + c.Token(name, role))
	p.Do(helpers)
	return p
}

const checked = "says('has been sent this result') && says(%s) && button('Test again')"

func TestACheckTellsThePersonAndTheOperatorHowMediaWouldCome(t *testing.T) {
	t.Parallel()
	open, c := startBrowser(t), startRelays(t, "regions: {east: 3}")
	ada := open.check(c, "Ada", token.Speaker, "east-1")
	ada.Await(checked, "over UDP")
	ada.Expect(true, "says('You can watch from here') && says('Mbps')")
	ada.Screenshot("check")

	t.Log("from the lobby, once the link's relay is dead")
	ada.press("Go to the meeting")
	ada.Await("visible('video')[0]?.videoWidth")
	ada.Screenshot("check-lobby")
	c.Process("east-1").Kill()
	ada.press("Test my connection")
	ada.Await(checked, "over UDP")

	t.Log("with neither WebRTC nor WebCodecs that work")
	bo := open.page(c.invitation("Bo", token.Audience, "east-2"))
	bo.Await("says('You join as Bo')")
	bo.Do("delete window.VideoDecoder && delete window.RTCPeerConnection")
	bo.press("Test my connection")
	bo.Await(checked, "Video does not reach this browser")

	request := rig.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL("east-3")+admin.Prefix+"/checks", nil))(t)
	request.Header.Set("Authorization", "Bearer "+rig.Must(token.IssueAdmin(c.Key, token.Read, time.Now().Add(time.Hour)))(t))
	_, body, _ := relaytest.Call(request)
	var checks admin.Checks
	if err := json.Unmarshal([]byte(body), &checks); err != nil || len(checks.Places) != 1 {
		t.Fatalf("got %s, %v", body, err)
	}
	if p := checks.Places[0]; p.Name != "127.0.0.1" || p.People != 2 || p.Ways["udp"] != 1 || p.Ways["none"] != 1 || p.MedianRate == 0 || p.Troubled[0].Name != "Bo" {
		t.Errorf("got %s", body)
	}
}

func TestACheckBehindAFirewallAndAProxy(t *testing.T) {
	t.Parallel()
	_, c, _, confined := behindAProxy(t)
	confined.check(c, "Gil", token.Audience, "east-2").Await(checked, "Only HTTPS gets through")
	c = &cluster{&rig.Cluster{Cluster: rig.OnlyTLS(t, "127.0.0.1").Config, T: t}}
	pagesIn(rig.StartChromium(t, chromedp.IgnoreCertErrors)).check(c, "Gil", token.Audience, "east-2").Await(checked, "over TLS")
}
