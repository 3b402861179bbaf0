package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestARelayThatIsOutOfTouchCostsPostsAndVotesOnlyTime(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	gil := c.attend(open, "Gil", token.Host, "east-1")
	const activity = "(" + pageMeeting + ").activity"
	gil.Do(activity + ".post({ kind: 'poll', text: 'Where?', options: ['Lisbon', 'Toronto'] })")
	others := map[string]bool{"east-1": true, "east-2": true, "east-3": true}
	delete(others, c.relayOf(gil).Name)
	for name := range others {
		c.Process(name).Kill()
	}
	gil.Await(activity + ".setRules({}).then(() => false, (error) => error.later)")
	gil.press("Chat")
	gil.say("One")
	gil.say("Two")
	gil.openTab("Polls")
	gil.Do("visible('.option')[1].click()")
	gil.Await("says('Your vote is waiting')")
	gil.Do("void " + activity + ".post({ kind: 'caption', language: 'en', text: 'Hello' }).catch(() => {})")
	gil.Await(activity + ".items('caption').length === 1")
	gil.openTab("Chat")
	gil.Await("says('Waiting to be sent: One') && says('Waiting to be sent: Two') && says('Nobody has written yet')")
	for name := range others {
		rig.Must(0, c.Process(name).Start())(t)
	}
	gil.Await("!says('Waiting to be sent') && " + activity + ".items('poll')[0].votes.join() === '0,1'")
	gil.Await(activity + ".items('chat').map(({ text }) => text).join() === 'One,Two'")
}
