package rtc

import (
	"strings"
	"testing"
)

// Looking at a long a=fmtp again for each mention of its payload type would take many seconds.
func TestARepeatedPayloadTypeIsReadOnce(t *testing.T) {
	offer := strings.NewReplacer(
		"SAVPF 96", "SAVPF"+strings.Repeat(" 102", 30000)+" 96 96",
		"packetization-mode=1", strings.Repeat(";", 120000)+"packetization-mode=0",
	).Replace(must(NewOffer(clientIdentity, Shape{VideoSlots: 1})).SDP)
	session, _, err := answerTo(offer)
	if err != nil || len(session.Slots[0].Formats) != 1 {
		t.Errorf("got %+v, %v", session, err)
	}
}
