package pagetest

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestARelayThatIsOutOfTouchCostsPostsAndVotesOnlyTime(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	gil := c.attend(open, "Gil", token.Host, "east-1")
	const activity = "(" + pageMeeting + ").activity"
	gil.Do(activity + ".post({ kind: 'poll', text: 'Where?', options: ['Lisbon', 'Toronto'] })")
	gil.Await(activity + ".items('poll').length === 1")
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
	gil.Await("visible('.option').length === 2")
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

func TestASpeakerWhoJoinsAnEventOutOfTouchWatchesAndThenGoesOnAir(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	c.setUp("--open")
	ada := c.attend(open, "Ada", token.Speaker, "east-1")
	ada.press("Turn camera on")
	home, others := c.relayOf(ada).Name, map[string]bool{"east-1": true, "east-2": true, "east-3": true}
	delete(others, home)
	for name := range others {
		c.Process(name).Kill()
	}
	time.Sleep(3 * time.Second) // until its relay has seen that
	bo := c.attend(open, "Bo", token.Speaker, home)
	bo.stageMoves("Ada")
	bo.Await("says('You can watch, but not be seen') && !says('A host has') && !says('Backstage')")
	bo.Screenshot("off-air")
	ada.Expect(false, "says('Bo')")
	for name := range others {
		rig.Must(0, c.Process(name).Start())(t)
	}
	bo.Await("!says('You can watch')")
	bo.press("Turn camera on")
	ada.stageMoves("Bo")
}
