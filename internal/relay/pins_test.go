package relay_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/tagged"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/store/disklog"
	"trunkline/protocol"
)

func speakAs(t *testing.T, c *relaytest.Cluster, subject string, role token.Role, relays ...string) *relaytest.Speaker {
	t.Helper()
	config := client.Config{Token: c.Token(subject, role)}
	for _, name := range relays {
		config.Relays = append(config.Relays, c.URL(name))
	}
	speaker, err := relaytest.Speak(relaytest.Context(t), config)
	ok(t, err)
	t.Cleanup(speaker.Close)
	return speaker
}

// wantFloor asks as a newcomer.
func wantFloor(t *testing.T, c *relaytest.Cluster, relay string, source protocol.SourceID, pinned bool) {
	t.Helper()
	c.Attend(relay, protocol.Message{Type: protocol.Join, Token: c.Token("newcomer", token.Audience)}).Next("the floor", func(m protocol.Message) bool {
		return m.Type == protocol.Floor && m.Source == source && m.Pinned == pinned
	})
}

func pin(t *testing.T, host *relaytest.Speaker, source protocol.SourceID) {
	t.Helper()
	time.Sleep(time.Second) // for the source to be listed
	ok(t, host.PinFloor(t.Context(), source))
}

func TestAClusterOfOneFindsItsPinOnItsDisk(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		ada := speakAs(t, c, "ada", token.Host, "east-1")
		pin(t, ada, ada.ID)
		c.Restart("east-1")
		wantFloor(t, c, "east-1", ada.ID, true)
	})
}

func TestAPinOutlivesTheOnlyRelayOfItsMeetingAndRegion(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 3})
		ada := speakAs(t, c, "ada", token.Host, "east-1")
		pin(t, ada, ada.ID)
		c.Crash("east-1")
		wantFloor(t, c, "west-3", ada.ID, true)
	})
}

func TestASpotlightWaitsForItsSpeakerAndEndsWithItsMeeting(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		host, ada := speakAs(t, c, "host", token.Host, "east-1"), speakAs(t, c, "ada", token.Speaker, "east-2")
		pin(t, host, ada.ID)
		ok(t, host.Mute(t.Context(), "ada", protocol.Camera))
		time.Sleep(time.Minute)
		ok(t, host.TakeFloor(t.Context()))
		wantFloor(t, c, "east-3", host.ID, false)
		c.Attend("east-3", protocol.Message{Type: protocol.Join, Token: c.Token("bo", token.Host)}).Next("her row", func(m protocol.Message) bool {
			return slices.ContainsFunc(m.People, func(p protocol.Person) bool { return p.Participant == "ada" && p.Spotlit })
		})
		ok(t, host.Unmute(t.Context(), "ada", protocol.Camera))
		wantFloor(t, c, "east-3", ada.ID, true)

		ada.Close()
		ada = speakAs(t, c, "ada", token.Speaker, "east-3") // as after a reload, with a new session and source
		wantFloor(t, c, "east-1", ada.ID, true)

		ok(t, host.EndMeeting(t.Context()))
		time.Sleep(2 * time.Second)
		ada = speakAs(t, c, "ada", token.Speaker, "east-2")
		ok(t, ada.TakeFloor(t.Context()))
		wantFloor(t, c, "east-1", ada.ID, false)
	})
}

func TestThePinsLogOfTheLastReleaseMovesIntoTheLedger(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		ada := speakAs(t, c, "ada", token.Speaker, "east-1")
		path := filepath.Join(c.Config.Relays[0].DataDir, "pins", "pins.log")
		log, _, err := disklog.Open(path)
		ok(t, err)
		saved := tagged.Writer{}.Text(1, relaytest.Meeting).Uint(2, uint64(time.Now().UnixMilli())).Uint32(3, uint32(ada.ID)) // format 1
		ok(t, log.Replace(tagged.Writer{}.Item(1, saved)))
		ok(t, log.Close())
		for range 2 {
			c.Restart("east-1")
			wantFloor(t, c, "east-1", ada.ID, true)
			time.Sleep(time.Second)
			if _, err := os.Stat(path); err == nil {
				t.Error("the old log is still there")
			}
		}
	})
}
