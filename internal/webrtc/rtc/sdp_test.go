package rtc

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"trunkline/internal/base/media"
)

var (
	relayAddr                     = netip.MustParseAddrPort("192.0.2.1:7000")
	clientIdentity, relayIdentity = must(NewIdentity()), must(NewIdentity())
	fullShape                     = Shape{VideoSlots: 3, AudioSlots: 1, Uplinks: []UplinkShape{{media.VP8, 3}, {media.H264, 1}, {media.Opus, 1}}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func answerTo(offer string) (*Session, string, error) {
	return Answerer{Identity: relayIdentity, UDP: []netip.AddrPort{relayAddr}}.Answer(offer)
}

// negotiate runs an exchange in which edit changes the offer on its way.
func negotiate(t *testing.T, edit *strings.Replacer) (client, relay *Session) {
	t.Helper()
	offer := must(NewOffer(clientIdentity, fullShape))
	relay, answer, err := answerTo(edit.Replace(offer.SDP))
	if err != nil {
		t.Fatal(err)
	}
	return must(offer.Accept(answer)), relay
}

func TestBothEndsAgree(t *testing.T) {
	client, relay := negotiate(t, strings.NewReplacer())
	if !reflect.DeepEqual(client.Slots, relay.Slots) || !reflect.DeepEqual(client.Uplinks, relay.Uplinks) {
		t.Errorf("sections differ:\n%+v\n%+v", client, relay)
	}
	if client.Local != relay.Remote || client.Remote != relay.Local || !client.DTLSClient || relay.DTLSClient ||
		!slices.Equal(client.Candidates, relay.Candidates) {
		t.Errorf("transports differ:\n%+v\n%+v", client, relay)
	}
	var ssrcs []uint32
	for _, section := range slices.Concat(relay.Slots, relay.Uplinks) {
		ssrcs = append(ssrcs, section.SSRC, section.RTXSSRC)
	}
	slices.Sort(ssrcs)
	// Zero, two for each of four video sections, and one for each of two audio sections.
	if got := len(slices.Compact(ssrcs)); got != 11 {
		t.Errorf("%d distinct SSRCs", got)
	}
	formats := relay.Slots[0].Formats
	if first := slices.IndexFunc(formats, func(f Format) bool { return f.Codec == media.H264 }); first < 0 || formats[first] != offeredFormats[media.H264] || relay.Slots[0].Extensions.Origin == 0 {
		t.Errorf("first slot: %+v", relay.Slots[0])
	}
}

func TestLayersAreLowestFirst(t *testing.T) {
	for list, want := range map[string][]string{
		"f;h;q":            {"q", "h", "f"},
		"high;~low;medium": {"low", "medium", "high"},
		"c;b,x;a;d;extra":  {"c", "b", "a", "d"},
	} {
		if got := readRIDs(list); !slices.Equal(got, want) {
			t.Errorf("%s: %v", list, got)
		}
	}
}

func TestUnknownCodecsAreRejectedAlone(t *testing.T) {
	offer := must(NewOffer(clientIdentity, Shape{VideoSlots: 1, AudioSlots: 1}))
	session, answer, err := answerTo(strings.ReplaceAll(offer.SDP, "opus/48000/2", "other/8000"))
	if err != nil || len(session.Slots) != 1 || !strings.Contains(answer, "m=audio 0 ") || !strings.Contains(answer, "BUNDLE 0\r\n") {
		t.Errorf("%v\n%s", err, answer)
	}
}

func TestBadOffersNameTheirFault(t *testing.T) {
	offer := must(NewOffer(clientIdentity, fullShape)).SDP
	for _, c := range []struct{ old, new, want string }{
		{"v=0", "hello", "not valid SDP"},
		{"a=group:BUNDLE", "a=group:LS", "BUNDLE"},
		{"a=rtcp-mux", "a=other", "rtcp-mux"},
		{"a=ice-pwd", "a=other", "ice-pwd"},
		{"sha-256", "md5", "fingerprint"},
		{"a=mid:1", "a=mid:0", "two media sections"},
		{"a=rtpmap", "a=other", "no media section"},
		{"sdes:rtp-stream-id", "other", "header extensions"},
	} {
		if _, _, err := answerTo(strings.ReplaceAll(offer, c.old, c.new)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("without %q: %v", c.old, err)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	offer := must(NewOffer(clientIdentity, fullShape))
	f.Add(offer.SDP)
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = offer.Accept(text)
		session, answer, err := answerTo(text)
		if err != nil {
			return
		}
		for _, slot := range session.Slots {
			if slot.SSRC == 0 || len(slot.Formats) == 0 || !strings.Contains(answer, "a=mid:"+slot.MID+"\r\n") {
				t.Errorf("unusable slot %+v", slot)
			}
		}
	})
}
