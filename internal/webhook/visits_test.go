package webhook_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/visits"
	"trunkline/protocol"
)

func TestAVisitThroughADrainIsOneSignedRecord(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		app := &receiver{t: t, refusing: true}
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 2})
		c.Config.Webhook = &config.WebhookTarget{URL: relaytest.Serve(t, app) + "/hook", Secrets: secrets, Visits: true}
		c.StartAll()
		speaker, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{c.URL("east-2")}, Token: c.Token("ada", token.Speaker)})
		if err != nil {
			t.Fatal(err)
		}
		defer speaker.Close()
		viewer, err := relaytest.Watch(t.Context(), client.Config{
			Relays: []string{c.URL("west-1")}, Token: c.Token("bo", token.Audience), View: &protocol.View{Stage: &protocol.Tile{Source: speaker.ID, Layer: protocol.High}},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer viewer.Close()
		viewer.Sees(t, speaker, protocol.High)
		if c.Relays["west-1"].Drain(); c.Relays["west-1"].Close() != nil {
			t.Fatal("west-1 did not close")
		}
		viewer.Sees(t, speaker, protocol.High)
		last := viewer.Relay().Name
		speaker.Close()
		app.await("a first try", func() bool { return len(app.tried) > 0 })
		time.Sleep(2 * time.Second) // of a frozen picture, which counts once its sender is back
		back, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{c.URL("east-2")}, Token: c.Token("ada", token.Speaker)})
		if err != nil {
			t.Fatal(err)
		}
		defer back.Close()
		time.Sleep(time.Second)
		if err := viewer.Leave(t.Context()); err != nil {
			t.Fatal(err)
		}
		app.await("a refused batch", func() bool { return len(app.tried) > 1 })
		app.await("the record", func() bool { app.refusing = false; return len(app.visits) > 0 })

		app.mu.Lock()
		defer app.mu.Unlock()
		record, stays := app.visits[0], ""
		for _, stay := range record.Stays {
			stays += fmt.Sprint(stay.Relay, " ", stay.End, ", ")
		}
		explained := slices.ContainsFunc(record.Spells, func(s visits.Spell) bool {
			return s.Kind == "freeze" && s.Of == "stage" && s.Reason == protocol.SourceUnreachable && s.Sender == "ada"
		})
		if len(app.visits) != 1 || record.Participant != "bo" || stays != "west-1 moved, "+last+" left, " || !explained || record.Frozen < 1 {
			t.Errorf("got %+v", app.visits)
		}
	})
}

func TestAVisitThatWaitsOutlastsItsRelay(t *testing.T) {
	t.Parallel()
	for name, comesBack := range map[string]bool{"it restarts": true, "it stays down": false} {
		relaytest.Run(t, name, func(t *testing.T) {
			app := &receiver{t: t, refusing: true}
			c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 2})
			c.Config.Webhook = &config.WebhookTarget{URL: relaytest.Serve(t, app) + "/hook", Secrets: secrets, Visits: true}
			c.StartAll()
			viewer, err := relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL("west-1")}, Token: c.Token("bo", token.Audience)})
			if err != nil {
				t.Fatal(err)
			}
			home := viewer.Relay().Name
			if err := viewer.Leave(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Second)
			if c.Crash(home); comesBack {
				c.Restart(home)
			}
			app.await("the receiver to recover", func() bool { app.refusing = false; return true })
			app.await("the record", func() bool { return len(app.visits) == 1 && app.visits[0].Participant == "bo" })
		})
	}
}

func TestABatchThatIsAlwaysRefusedHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		app := &receiver{t: t}
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		c.Config.Webhook = &config.WebhookTarget{URL: relaytest.Serve(t, app) + "/hook", Secrets: secrets, Visits: true}
		c.StartAll()
		for _, name := range []string{"unwanted", "ada", "bo"} {
			viewer, err := relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token(name, token.Audience)})
			if err != nil || viewer.Leave(t.Context()) != nil {
				t.Fatal(name, "has not come and gone:", err)
			}
			time.Sleep(70 * time.Second)
		}
		app.await("the other two", func() bool { return len(app.visits) == 2 })
	})
}

// A visit whose tab has closed is written only as its relay stops.
func TestAVisitThatIsWrittenAtAStopOutlastsItsDisk(t *testing.T) {
	t.Parallel()
	for _, home := range []string{"east-1", "east-3"} {
		relaytest.Run(t, home, func(t *testing.T) {
			app := &receiver{t: t, refusing: true}
			c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
			c.Config.Webhook = &config.WebhookTarget{URL: relaytest.Serve(t, app) + "/hook", Secrets: secrets, Visits: true}
			c.StartAll()
			first, err := relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL(home)}, Token: c.Token("ada", token.Audience)})
			if err != nil || first.Leave(t.Context()) != nil {
				t.Fatal("ada has not come and gone:", err)
			}
			last, err := relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL(home)}, Token: c.Token("bo", token.Audience)})
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(20 * time.Second) // so that the relay rests between tries
			stopped := last.Relay().Name
			last.Close()
			if err := c.Relays[stopped].Close(); err != nil {
				t.Fatal(err)
			}
			app.await("the receiver to recover", func() bool { app.refusing = false; return true })
			time.Sleep(time.Minute)
			app.await("both records", func() bool { return len(app.visits) == 2 })
		})
	}
}

func TestWhoNeverResumesAfterACrashHasOneRecord(t *testing.T) {
	t.Parallel()
	for _, home := range []string{"east-1", "east-2", "west-1", "west-2"} {
		for name, comesBack := range map[string]bool{"restarts": true, "stays down": false} {
			relaytest.Run(t, home+" "+name, func(t *testing.T) {
				app := &receiver{t: t}
				c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 2})
				c.Config.Webhook = &config.WebhookTarget{URL: relaytest.Serve(t, app) + "/hook", Secrets: secrets, Visits: true}
				machines := c.UseMachines(0)
				c.StartAll()
				people := map[string]*client.Client{}
				for _, who := range []string{"left", "dropped", "lost", "resumed"} {
					joined, err := relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL(home)}, Token: c.Token(who, token.Audience)})
					if err != nil {
						t.Fatal(err)
					}
					defer joined.Close()
					people[who] = joined
				}
				time.Sleep(10 * time.Second)
				people["dropped"].Close()
				if err := people["left"].Leave(t.Context()); err != nil {
					t.Fatal(err)
				}
				time.Sleep(10 * time.Second)
				app.await("an outage", func() bool { app.refusing = true; return true }) // or the halted relay would still post
				remains := machines[home].Halt()
				people["lost"].Close()
				if remains.Leave(remains.Synced, remains.Synced); comesBack {
					c.Restart(home)
				}
				app.await("its end", func() bool { app.refusing = false; return true })
				time.Sleep(5 * time.Minute)
				if err := people["resumed"].Leave(t.Context()); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Minute)

				app.mu.Lock()
				defer app.mu.Unlock()
				var got []string
				for _, v := range app.visits {
					got = append(got, fmt.Sprint(v.Participant, " ", v.Incomplete, " ", len(v.ID), " ", v.Seconds >= 9))
				}
				slices.Sort(got)
				if want := []string{"dropped true 32 true", "left false 32 true", "lost true 32 true", "resumed false 32 true"}; !slices.Equal(got, want) {
					t.Errorf("got %q", got)
				}
			})
		}
	}
}
