package feed

import "testing"

func TestASenderIsKnownByEitherFormOfTheirName(t *testing.T) {
	for _, c := range []struct {
		a, b Sender
		same bool
	}{
		{Sender{Participant: "ada"}, Sender{Participant: "trunkline#ada"}, true},
		{Sender{Participant: "ada", FullName: "a hash"}, Sender{Participant: "a hash"}, true},
		{Sender{Participant: "ada"}, Sender{Participant: "trunkline#nada"}, false},
	} {
		if c.a.IsNot(c.b) == c.same || c.b.IsNot(c.a) == c.same {
			t.Errorf("%q and %q are one person: %t", c.a.Participant, c.b.Participant, !c.same)
		}
	}
}
