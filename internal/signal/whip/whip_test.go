package whip_test

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

const sdp, fragment = "application/sdp", "application/trickle-ice-sdpfrag"

var (
	camera   = rtc.UplinkShape{Codec: media.H264, Layers: 1}
	watching = offer(rtc.Shape{VideoSlots: 1})
	sending  = offer(rtc.Shape{Uplinks: []rtc.UplinkShape{camera}})
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func offer(shape rtc.Shape) string { return must(rtc.NewOffer(must(rtc.NewIdentity()), shape)).SDP }

type exchange struct {
	method, url, token, contentType, body string
	status                                int
}

func (e exchange) do(t *testing.T) (http.Header, string) {
	t.Helper()
	request := must(http.NewRequestWithContext(t.Context(), e.method, e.url, strings.NewReader(e.body)))
	request.Header.Set("Content-Type", e.contentType)
	if e.token != "" {
		request.Header.Set("Authorization", "bearer "+e.token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body := string(must(io.ReadAll(response.Body)))
	if response.StatusCode != e.status || response.Header.Get("Access-Control-Allow-Origin") != "*" || e.status >= 400 && !strings.Contains(body, `"detail"`) {
		t.Errorf("%s %s: %s %v %s, want %d", e.method, e.url, response.Status, response.Header, body, e.status)
	}
	return response.Header, body
}

func TestEndpoints(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{MaxAttendees: 1}, relaytest.Region{Name: "east", Relays: 1})
		whip, whep := c.HTTP("east-1")+"/whip/"+relaytest.Meeting, c.HTTP("east-1")+"/whep/"+relaytest.Meeting
		speaker, audience := c.Token("ada", token.Speaker), c.Token("bo", token.Audience)
		for _, e := range []exchange{
			{"OPTIONS", whip, "", "", "", 200},
			{"GET", whep, "", "", "", 204},
			{"PUT", whip, speaker, sdp, sending, 405},
			{"POST", whip, "", sdp, sending, 401},
			{"POST", whip, speaker + "x", sdp, sending, 401},
			{"POST", whip, audience, sdp, sending, 403},
			{"POST", whip + "-2", speaker, sdp, sending, 403},
			{"POST", whip, speaker, "text/plain", sending, 415},
			{"POST", whip, speaker, sdp, "hello", 400},
			{"POST", whip, speaker, sdp, strings.Repeat("x", c.Config.Limits.MaxMessageBytes+1), 413},
			{"POST", whip, speaker, sdp, watching, 400},
			{"POST", whip, speaker, sdp, offer(rtc.Shape{Uplinks: []rtc.UplinkShape{camera, camera}}), 400},
			{"POST", whep, audience, sdp, sending, 400},
			{"POST", whep + "?layer=huge", audience, sdp, watching, 400},
			{"POST", whep + "?layer=low&source=7", audience, sdp, watching, 201},
			{"POST", whep, audience, sdp, watching, 503},
		} {
			e.do(t)
		}

		header, answer := exchange{"POST", whip, speaker, sdp, sending, 201}.do(t)
		session := header.Get("Location")
		if header.Get("Content-Type") != sdp || header.Get("Link") != "" || !strings.Contains(answer, "a=recvonly") || !strings.Contains(answer, "a=rtcp-mux-only") {
			t.Errorf("%v\n%s", header, answer)
		}
		ufrag := regexp.MustCompile(`a=ice-ufrag:.*\n`).FindString(sending)
		const candidate = "m=video 9 UDP/TLS/RTP/SAVPF 96\r\na=mid:0\r\na=candidate:1 1 udp 1 192.0.2.1 9 typ host\r\n"
		for _, e := range []exchange{
			{"GET", session, speaker, "", "", 204},
			{"PATCH", session, speaker, fragment, ufrag + candidate, 204},
			{"PATCH", session, speaker, fragment, "a=ice-ufrag:other\r\na=ice-pwd:other\r\n" + candidate, 422},
			{"PATCH", session, speaker, fragment, "hello", 400},
			{"PATCH", session, speaker, sdp, candidate, 415},
			{"DELETE", session, "", "", "", 401},
			{"DELETE", session, audience, "", "", 401},
			{"POST", whip, speaker, sdp, sending, 503},
			{"DELETE", session, speaker, "", "", 200},
			{"DELETE", session, speaker, "", "", 404},
		} {
			e.do(t)
		}

		header, _ = exchange{"POST", whip, speaker, sdp, sending, 201}.do(t)
		if _, err := c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "ada"}); err != nil {
			t.Fatal(err)
		}
		exchange{"DELETE", header.Get("Location"), speaker, "", "", 404}.do(t)
		exchange{"POST", whip, speaker, sdp, sending, 403}.do(t)
	})
}
