package rtc

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
)

// bareOffer has no more than a stack must say. Each section is its m= line without the port, and any more lines.
func bareOffer(session string, sections ...string) string {
	offer := "v=0\no=- 1 1 IN IP4 0.0.0.0\ns=-\nt=0 0\n" + session
	for _, section := range sections {
		kind, rest, _ := strings.Cut(section, " ")
		offer += "m=" + kind + " 9 " + rest + "\na=mid:" + kind + "\na=rtcp-mux\na=setup:actpass\n" +
			"a=ice-ufrag:user\na=ice-pwd:password\na=fingerprint:" + clientIdentity.fingerprint.String() + "\n"
	}
	return offer
}

func TestOffersOfOtherStacks(t *testing.T) {
	const (
		h264      = "video UDP/TLS/RTP/SAVPF 96\na=rtpmap:96 H264/90000"
		opus      = "audio UDP/TLS/RTP/SAVPF 111\na=rtpmap:111 OPUS/48000"
		pcmu      = "audio UDP/TLS/RTP/SAVPF 0\na=rtpmap:0 PCMU/8000"
		data      = "application UDP/DTLS/SCTP webrtc-datachannel"
		numbering = "a=extmap:3 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
	)
	for name, c := range map[string]struct {
		use        Use
		offer      string
		has, lacks []string
	}{
		"no mode and no channel count": {
			WHEP, bareOffer("a=group:BUNDLE video audio\n", h264, opus),
			[]string{"a=fmtp:96 packetization-mode=1\r\n", "a=rtpmap:111 opus/48000/2"}, []string{"rtcp-fb", "rtcp-rsize", " 0 UDP"},
		},
		"mode 1 beside no mode": {
			WHEP, bareOffer("", "video UDP/TLS/RTP/SAVPF 96 97\na=rtpmap:96 H264/90000\na=rtpmap:97 h264/90000\na=fmtp:97 Packetization-Mode=1"),
			[]string{"SAVPF 97\r\n"}, []string{"BUNDLE"},
		},
		"redundant sound and round trips": {
			WHEP, bareOffer("a=group:BUNDLE video audio\n", h264+"\na=rtcp-xr:rcvr-rtt=all",
				"audio UDP/TLS/RTP/SAVPF 63 111\na=rtpmap:111 opus/48000/2\na=rtpmap:63 red/48000/2\na=fmtp:63 111/111"),
			[]string{"a=rtcp-xr:rcvr-rtt=all", "SAVPF 111 63\r\n", "a=fmtp:63 111/111"}, nil,
		},
		"a sender in mode 0": {WHIP, bareOffer("", h264+"\na=sendonly\na=fmtp:96 packetization-mode=0"), []string{"a=recvonly"}, nil},
		"some feedback": {
			WHEP, bareOffer("", h264+"\na=rtcp-fb:96 nack pli\na=rtcp-fb:* ccm fir\na=rtcp-fb:97 nack\n"+numbering),
			[]string{"a=rtcp-fb:96 nack pli", "a=rtcp-fb:96 ccm fir"}, []string{"nack\r\n", "transport"},
		},
		"defaults for the session": {
			Signalled, bareOffer("a=recvonly\n"+numbering+"\n", h264+"\na=rtcp-fb:96 transport-cc"),
			[]string{"a=sendonly", numbering, "a=rtcp-fb:96 transport-cc"}, nil,
		},
		"a sender with a data channel": {WHIP, bareOffer("a=group:BUNDLE video application\n", h264, data), []string{"m=application 0 ", "BUNDLE video\r\n"}, nil},
		"a rejected section":           {WHEP, bareOffer("a=group:BUNDLE video audio\n", h264, pcmu), []string{"m=audio 0 ", "a=inactive"}, nil},
		"no codec in a bundle-only section": {
			WHEP, bareOffer("a=group:BUNDLE video audio\n", h264, pcmu+"\na=bundle-only"), []string{"BUNDLE video audio", "m=audio 9 ", "a=inactive"}, nil,
		},
		"no codec in the section that has the transport": {
			WHEP, bareOffer("a=group:BUNDLE video audio\n", "video UDP/TLS/RTP/SAVPF 98\na=rtpmap:98 VP9/90000", opus),
			[]string{"BUNDLE video audio", "m=video 9 ", "a=inactive\r\na=rtpmap:98 VP9/90000"}, nil,
		},
	} {
		_, answer, err := Answerer{Identity: relayIdentity, UDP: []netip.AddrPort{relayAddr}, Use: c.use}.Answer(c.offer)
		stated := func(part string) bool { return strings.Contains(answer, part) }
		if err != nil || slices.ContainsFunc(c.lacks, stated) || slices.ContainsFunc(c.has, func(part string) bool { return !stated(part) }) ||
			strings.Count(answer, "a=ice-pwd") != strings.Count(answer, "\nm=") {
			t.Errorf("%s: %v\n%s", name, err, answer)
		}
	}
}

func TestSimulcastBySSRCAndASenderWithOnlyFIR(t *testing.T) {
	session, _, err := answerTo(bareOffer("", "video UDP/TLS/RTP/SAVPF 96\na=rtpmap:96 VP8/90000\na=rtcp-fb:96 ccm fir\n"+
		"a=ssrc-group:SIM 1 2 3\na=ssrc-group:FID 1 11\na=ssrc-group:FID 3 13"))
	if err != nil || !slices.Equal(session.Uplinks[0].Simulcast, [][2]uint32{{1, 11}, {2, 0}, {3, 13}}) || !session.Uplinks[0].OnlyFIR {
		t.Errorf("%+v, %v", session, err)
	}
}
