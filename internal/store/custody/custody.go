// Package custody is the one rule by which a relay's stores decide its readiness, its status and its leave.
//
//   - A relay that starts is ready once each store has caught up. What happens to a store later does not make it unready,
//     since its clients are still served.
//   - `trunkline status` succeeds only while no store is behind, thin or failing. It is then safe to take a relay down.
//   - A relay leaves once each store is handed over.
package custody

import (
	"fmt"
	"sync/atomic"
)

// State is what a store says of itself. The zero State is that of one with nothing at risk.
type State struct {
	// Behind says that it has yet to learn, fetch or save what the relays in reach have for it. It ends without those that are not.
	Behind bool
	// Thin describes what it holds that too few other relays have, like "the recording of all-hands has one whole copy".
	Thin string
	// Failure is why its disk does not save.
	Failure error
}

// Store is a part of a relay that keeps data on its disk.
type Store struct {
	// Contents is a plural noun for the operator.
	Contents string
	// State may be called from any goroutine. It waits for no other relay, and not long for a disk.
	State func() State
	// HandedOver reports whether relays that stay have saved what the store held at the first call, and what it has
	// acknowledged since. It is polled after the drain, and does not block. It is nil if package membership hands the store over.
	HandedOver func() bool
}

func (s Store) cannotSave(failure error) string {
	return fmt.Sprintf("it cannot save %s: %v", s.Contents, failure)
}

// Stores are those of one relay.
type Stores struct {
	all      []Store
	caughtUp []atomic.Bool
}

// Of gathers a relay's stores.
func Of(stores []Store) *Stores { return &Stores{stores, make([]atomic.Bool, len(stores))} }

// Unready names the first store that has been behind ever since the start, or is empty.
func (s *Stores) Unready() string {
	for i, store := range s.all {
		if s.caughtUp[i].Load() {
			continue
		}
		if state := store.State(); state.Behind && state.Failure != nil {
			return store.cannotSave(state.Failure)
		} else if state.Behind {
			return "fetching " + store.Contents
		}
		s.caughtUp[i].Store(true)
	}
	return ""
}

// Risks says why no other relay should be taken down now, and whether a disk is among the causes.
func (s *Stores) Risks() (risks []string, failing bool) {
	for _, store := range s.all {
		state := store.State()
		if state.Failure != nil {
			risks, failing = append(risks, store.cannotSave(state.Failure)), true
		} else if state.Behind {
			risks = append(risks, "it is still fetching "+store.Contents)
		}
		if state.Thin != "" {
			risks = append(risks, state.Thin)
		}
	}
	return risks, failing
}

// Holding names what a relay that is leaving has not handed over yet.
func (s *Stores) Holding() (contents []string) {
	for _, store := range s.all {
		if store.HandedOver != nil && !store.HandedOver() {
			contents = append(contents, store.Contents)
		}
	}
	return contents
}
