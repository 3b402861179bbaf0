package event

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

func TestAllThatHasWaitedIsTakenOnceAndInOrderThoughItExceedsTheRates(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const people, each = 20, 12
		w.partition(west...)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var posting sync.WaitGroup
		for person := range people {
			c := w.attend(west[person%len(west)], w.Token(fmt.Sprint("person-", person), token.Audience))
			for line := range each {
				kind := []protocol.ItemKind{protocol.Chat, protocol.Question}[person%2]
				posting.Go(func() {
					if _, err := c.Post(ctx, protocol.Item{Kind: kind, Text: fmt.Sprint(line)}); err != nil {
						t.Errorf("%s %d of person %d: %v", kind, line, person, err)
					}
				})
				time.Sleep(20 * time.Millisecond)
			}
		}
		w.heal()
		posting.Wait()
		items, next := w.exported("east-1", "").Items, map[string]int{}
		for _, item := range items {
			if item.Text != fmt.Sprint(next[item.Participant]) {
				t.Fatalf("%s has %q in place %d", item.Participant, item.Text, next[item.Participant])
			}
			next[item.Participant]++
		}
		if len(items) != people*each {
			t.Errorf("the export has %d items", len(items))
		}
	})
}
