package session

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
)

func someClaims(t testing.TB) claims {
	layout := &newRig(t, 1, 5).layout
	return claims{id: ID{9}, record: ID{8}, counter: 3, cell: quorum.CellOf(layout, layout.Relays()[0].ID), meeting: meeting}
}

func TestATokenNeedsAClusterKey(t *testing.T) {
	c := someClaims(t)
	token := deriveTokenKeys([]cluster.Key{{1}}).sign(&c)
	if got, err := deriveTokenKeys([]cluster.Key{{2}, {1}}).verify(token); err != nil || got != c {
		t.Errorf("under a former key: %v, %v", got, err)
	}
	if _, err := deriveTokenKeys([]cluster.Key{{2}}).verify(token); !errors.Is(err, ErrBadToken) {
		t.Errorf("under another key: %v", err)
	}
}

func TestATokenOpensOnlyItsOwnMeeting(t *testing.T) {
	store := newRig(t, 1, 1).open(0)
	token := store.Create("board", Events{}).Token()
	if _, err := store.Resume(token, meeting, Events{}, nil); !errors.Is(err, ErrBadToken) {
		t.Errorf("got %v", err)
	}
}

func FuzzToken(f *testing.F) {
	keys, c := deriveTokenKeys([]cluster.Key{{1}}), someClaims(f)
	genuine := keys.sign(&c)
	f.Add(genuine)
	for i := range genuine {
		f.Add(genuine[:i])
		f.Add(genuine[:i] + "A" + genuine[i+1:])
	}
	f.Fuzz(func(t *testing.T, token string) {
		_, err := keys.verify(token)
		if bare := strings.NewReplacer("\r", "", "\n", "").Replace(token); err == nil && bare != genuine {
			t.Errorf("%q passed", token)
		}
	})
}

func FuzzState(f *testing.F) {
	f.Add(new(stateWith(1, 3)).Value().Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := StateOf(quorum.Value{Rank: 1, Data: data})
		if err != nil {
			return
		}
		if again, err := StateOf(state.Value()); err != nil || !reflect.DeepEqual(again, state) {
			t.Errorf("%v came back as %v, %v", state, again, err)
		}
	})
}

func TestAHandIsReadFromATokenAndFromASavedStateOfAnyRelease(t *testing.T) {
	keys, c := deriveTokenKeys([]cluster.Key{{1}}), someClaims(t)
	for _, c.hand = range []Hand{{}, {At: 5, OnStage: true}, {At: 5, Changes: 1}, {Changes: 2}} {
		if got, err := keys.verify(keys.sign(&c)); err != nil || got != c {
			t.Errorf("a token with %+v gives %+v, %v", c.hand, got.hand, err)
		}
		if got, err := StateOf((&State{Hand: c.hand}).Value()); err != nil || got.Hand != c.hand {
			t.Errorf("a state with %+v gives %+v, %v", c.hand, got.Hand, err)
		}
	}
	uncounted := []byte{1, 'm', 0, 0, 0, 5, 1}
	if got, err := StateOf(quorum.Value{Data: uncounted}); err != nil || got.Hand != (Hand{At: 5, OnStage: true}) {
		t.Errorf("a state from before hands were counted gives %+v, %v", got.Hand, err)
	}
}

func TestATokenSaysWhenItsClientWasAlive(t *testing.T) {
	keys, c := deriveTokenKeys([]cluster.Key{{1}}), someClaims(t)
	c.alive = 1e12
	for _, c.hand = range []Hand{{}, {At: 5, Changes: 1}} {
		if got, err := keys.verify(keys.sign(&c)); err != nil || got != c {
			t.Errorf("%+v comes back as %+v, %v", c, got, err)
		}
	}
}

func TestATokenNamesTheProcessThatServesItsClient(t *testing.T) {
	keys, c := deriveTokenKeys([]cluster.Key{{1}}), someClaims(t)
	c.process = 1<<63 | 1
	for _, c.saved = range []uint64{0, 4} {
		if got, err := keys.verify(keys.sign(&c)); err != nil || got != c {
			t.Errorf("%+v comes back as %+v, %v", c, got, err)
		}
	}
}
