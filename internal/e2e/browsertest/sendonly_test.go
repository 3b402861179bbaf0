package browsertest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestAClientThatOnlySendsRejoinsInTheAudience(t *testing.T) {
	t.Parallel()
	w := rig.NewWorldOn(t, rig.StartBrowser(t), rig.StartRelays(t, "regions: {east: 3}"))
	host, red := w.Join("host", token.Host, "east-2"), w.Person()
	red.Do("join({relays: [%s], token: %s, slots: 0, voices: 0})", w.URL("east-1"), w.Token("red", token.Speaker))
	host.Do("meeting.host.setRole('red', 'audience')")
	red.Await("meeting.role === 'audience'")
	first := red.Relay()
	w.Process(first).Kill()
	for _, p := range []*rig.Tab{red, host} {
		p.Await("meeting.state === 'connected' && meeting.relay.name !== %s", first)
	}
	host.Await("meeting.host.setRole('red', 'speaker').then(() => true, () => false)")
	red.Await("meeting.role === 'speaker'")
	red.Do("startCamera()")
	host.Watch("red", "camera", rig.Small)
	host.Plays("red", "red", 0)
}
