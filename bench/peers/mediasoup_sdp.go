package main

import (
	"fmt"
	"regexp"
	"strings"
)

// mediasoup knows no SDP, so this does the part of its client library.

// soupTransport is mediasoup's end of a connection.
type soupTransport struct {
	ID, Ufrag, Password, Fingerprint string
	Port                             int
}

// soupStream is mediasoup's RtpParameters.
type soupStream struct {
	MID        string          `json:"mid"`
	Codecs     []soupCodec     `json:"codecs"`
	Extensions []soupExtension `json:"headerExtensions"`
	Encodings  []soupEncoding  `json:"encodings"`
}

type soupCodec struct {
	MimeType    string         `json:"mimeType"`
	PayloadType int            `json:"payloadType"`
	ClockRate   int            `json:"clockRate"`
	Parameters  object         `json:"parameters,omitempty"`
	Feedback    []soupFeedback `json:"rtcpFeedback"`
}

type soupFeedback struct {
	Type      string `json:"type"`
	Parameter string `json:"parameter"`
}

type soupExtension struct {
	URI string `json:"uri"`
	ID  int    `json:"id"`
}

// soupEncoding has a RID if it goes to mediasoup, and SSRCs if it comes from there.
type soupEncoding struct {
	RID  string                `json:"rid,omitempty"`
	SSRC uint32                `json:"ssrc,omitempty"`
	RTX  struct{ SSRC uint32 } `json:"rtx,omitzero"`
}

var fingerprintLine = regexp.MustCompile(`a=fingerprint:sha-256 (\S+)`)

func fingerprintIn(description string) string {
	return fingerprintLine.FindStringSubmatch(description)[1] // pion always writes one
}

// offeredStream is what a camera's offer says. VP8 is the first of pion's codecs.
func offeredStream(c *camera) soupStream {
	parameters := c.out.Sender().GetParameters()
	vp8 := parameters.Codecs[0]
	codec := soupCodec{MimeType: vp8.MimeType, PayloadType: int(vp8.PayloadType), ClockRate: videoClock}
	for _, feedback := range vp8.RTCPFeedback {
		codec.Feedback = append(codec.Feedback, soupFeedback(feedback))
	}
	stream := soupStream{MID: c.out.Mid(), Codecs: []soupCodec{codec}}
	for _, extension := range parameters.HeaderExtensions {
		stream.Extensions = append(stream.Extensions, soupExtension(extension))
	}
	for _, rid := range rids {
		stream.Encodings = append(stream.Encodings, soupEncoding{RID: rid})
	}
	return stream
}

// describe writes mediasoup's answer to a camera, or its offer to a viewer.
func (t soupTransport) describe(streams ...soupStream) string {
	var text strings.Builder
	line := func(format string, args ...any) { _, _ = fmt.Fprintf(&text, format+"\r\n", args...) }
	var mids []string
	for _, s := range streams {
		mids = append(mids, s.MID)
	}
	line("v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=group:BUNDLE %s", strings.Join(mids, " "))
	for _, s := range streams {
		var formats string
		for _, codec := range s.Codecs {
			formats += fmt.Sprint(" ", codec.PayloadType)
		}
		line("m=video 9 UDP/TLS/RTP/SAVPF%s\r\nc=IN IP4 127.0.0.1\r\na=mid:%s\r\na=rtcp-mux\r\na=rtcp-rsize", formats, s.MID)
		line("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=candidate:1 1 udp 1 127.0.0.1 %d typ host", t.Ufrag, t.Password, t.Port)
		line("a=fingerprint:sha-256 %s\r\na=setup:passive", t.Fingerprint)
		s.describe(line)
	}
	return text.String()
}

func (s soupStream) describe(line func(format string, args ...any)) {
	for _, codec := range s.Codecs {
		line("a=rtpmap:%d %s/%d", codec.PayloadType, strings.TrimPrefix(codec.MimeType, "video/"), codec.ClockRate)
		for name, value := range codec.Parameters {
			line("a=fmtp:%d %s=%v", codec.PayloadType, name, value)
		}
		for _, feedback := range codec.Feedback {
			line("a=rtcp-fb:%d %s", codec.PayloadType, strings.TrimSpace(feedback.Type+" "+feedback.Parameter))
		}
	}
	for _, extension := range s.Extensions {
		line("a=extmap:%d %s", extension.ID, extension.URI)
	}
	if e := s.Encodings[0]; e.SSRC != 0 {
		line("a=sendonly\r\na=msid:stream-%s track-%[1]s\r\na=ssrc-group:FID %d %d", s.MID, e.SSRC, e.RTX.SSRC)
		line("a=ssrc:%d cname:mediasoup\r\na=ssrc:%d cname:mediasoup", e.SSRC, e.RTX.SSRC)
		return
	}
	for _, rid := range rids {
		line("a=rid:%s recv", rid)
	}
	line("a=recvonly\r\na=simulcast:recv %s", strings.Join(rids[:], ";"))
}
