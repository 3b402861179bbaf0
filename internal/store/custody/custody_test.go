package custody

import (
	"errors"
	"slices"
	"testing"
)

func TestOnlyAStoreThatHasNeverCaughtUpHoldsReadiness(t *testing.T) {
	var state State
	stores := Of([]Store{{Contents: "posts", State: func() State { return state }}})
	for _, step := range []struct {
		State
		unready string
		risks   []string
	}{
		{State{Behind: true}, "fetching posts", []string{"it is still fetching posts"}},
		{State{}, "", nil},
		{State{Behind: true}, "", []string{"it is still fetching posts"}},
		{State{Thin: "one copy", Failure: errors.New("no space")}, "", []string{"it cannot save posts: no space", "one copy"}},
	} {
		state = step.State
		if risks, failing := stores.Risks(); stores.Unready() != step.unready || !slices.Equal(risks, step.risks) || failing != (state.Failure != nil) {
			t.Errorf("%+v gives %q, %q and %v", state, stores.Unready(), risks, failing)
		}
	}
}

func TestAStoreThatCannotSaveWhatItFetchesSaysSo(t *testing.T) {
	full := Store{Contents: "sessions", State: func() State { return State{Behind: true, Failure: errors.New("no space")} }}
	if why := Of([]Store{full}).Unready(); why != "it cannot save sessions: no space" {
		t.Error(why)
	}
}
