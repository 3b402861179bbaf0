package feed

import "testing"

func TestASenderIsKnownByEitherFormOfTheirName(t *testing.T) {
	for _, c := range []struct {
		a, b Source
		same bool
	}{
		{Source{Participant: "ada"}, Source{Participant: "trunkline#ada"}, true},
		{Source{Participant: "ada", FullName: "a hash"}, Source{Participant: "a hash"}, true},
		{Source{Participant: "ada"}, Source{Participant: "trunkline#nada"}, false},
	} {
		if c.a.HasSenderOf(&c.b) != c.same || c.b.HasSenderOf(&c.a) != c.same {
			t.Errorf("%q and %q are one person: %t", c.a.Participant, c.b.Participant, !c.same)
		}
	}
}
