package pagetest

import (
	"testing"

	"trunkline/internal/signal/token"
)

func TestAHostRecordsAndEverybodySeesThat(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 1}")
	const sign, warned = "visible('#recorded')[0]?.innerText === 'Recording'", "says('only one copy')"
	hana := c.attend(open, "Hana", token.Host, "east-1")
	hana.press("Record")
	hana.Await(sign + " && " + warned)

	gil := open.prepared(c.invitation("Gil", token.Audience, "east-1"), "")
	gil.Await("says('This meeting is being recorded')")
	gil.enter()
	gil.Await(sign)
	gil.Expect(false, warned+" || Boolean(button('Stop recording'))")

	hana.press("Stop recording")
	hana.press("Stop and keep it")
	gil.Await("!(" + sign + ")")
}
