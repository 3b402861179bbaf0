package webhook

import (
	"log/slog"
	"testing"
	"time"

	"trunkline/internal/config"
)

func TestTimeWithNoTriesDoesNotCountTowardsGivingUp(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, log := newCourier(config.WebhookTarget{URL: "http://app.test/hook"}), slog.New(slog.DiscardHandler)
		c.client.Transport = &trio{refusing: true}
		for range 2 {
			event := Event{ID: "first", Time: time.Now()}
			time.Sleep(20 * time.Minute)
			began := time.Now()
			for !c.deliver(t.Context(), event, log) {
				time.Sleep(time.Until(c.retryAt))
			}
			if tried := time.Since(began); tried < giveUpAfter || tried > giveUpAfter+longestWait {
				t.Errorf("it is given up after %v of tries", tried)
			}
			if event.ID = "second"; !c.deliver(t.Context(), event, log) {
				t.Error("the next, which has waited as long, holds up the rest again")
			}
		}
	})
}

func TestAnOldEventIsTriedAgainWhileOthersGetThrough(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, log := newCourier(config.WebhookTarget{URL: "http://app.test/hook"}), slog.New(slog.DiscardHandler)
		receiver, event := new(trio), Event{ID: "old", Time: time.Now()}
		c.client.Transport = receiver
		for time.Since(event.Time) < 2*giveUpAfter {
			receiver.refusing = true
			if c.deliver(t.Context(), event, log) {
				t.Fatalf("after %v, one failure gives an event up", time.Since(event.Time))
			}
			time.Sleep(10 * time.Second)
			receiver.refusing = false
			if !c.deliver(t.Context(), event, log) {
				t.Fatal("it was not delivered")
			}
		}
	})
}
