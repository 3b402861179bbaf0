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
