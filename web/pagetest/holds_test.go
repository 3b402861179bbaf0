package pagetest

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
)

// awaitVoters waits until a page's relay has most voters in reach, or has seen that it does not. A read that needs them tells.
func (c *cluster) awaitVoters(p *tab, inReach bool) {
	c.T.Helper()
	path := admin.Prefix + "/meetings/" + url.PathEscape(rig.MeetingName) + "/generation"
	request := rig.Must(http.NewRequestWithContext(c.T.Context(), http.MethodGet, c.URL(c.relayOf(p).Name)+path, nil))(c.T)
	request.Header.Set("Authorization", "Bearer "+rig.Must(token.IssueAdmin(c.Key, token.Read, time.Now().Add(time.Hour)))(c.T))
	want := map[bool]int{true: http.StatusOK, false: http.StatusServiceUnavailable}[inReach]
	relaytest.Await(c.T, "a read of "+path+" to give "+http.StatusText(want), func() bool {
		code, _, _ := relaytest.Call(request)
		return code == want
	})
}

func TestAHostWithTooFewServersHoldsASpeakerAndLiftsThat(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	hana, ada := c.attend(open, "Hana", token.Host, "west-1"), c.attend(open, "Ada", token.Speaker, "west-2")
	const host = "Hana: Host, microphone off"
	hana.lists("Ada: On stage, microphone off", host)
	var resumes []func()
	for _, name := range []string{"east-1", "east-2", "east-3"} {
		resumes = append(resumes, c.Process(name).Pause())
	}
	c.awaitVoters(hana, false) // a try that has reached the leader can be decided after its hold was lifted
	hana.press("Mute: Ada")
	ada.Await("says('A host has muted you')")
	hana.Await("says('On hold, until more servers are in reach') && says('That is a hold')")
	hana.Screenshot("hold")
	hana.press("Allow to unmute: Ada")
	ada.Await("says('You may unmute again')")
	hana.lists("Ada: On stage, microphone off", host)
	hana.Expect(false, "says('On hold') || says('Nothing was done')")

	hana.press("Move to audience: Ada")
	ada.Await("says('A host has moved you to the audience')")
	for _, resume := range resumes {
		resume()
	}
	hana.Await("!says('On hold')")
	hana.lists(host, "Ada: In the audience")
}
