package board

import (
	"math"
	"slices"
	"testing"

	"trunkline/protocol"
)

func TestAPostThatIsFetchedWhileItIsBlankedShowsWholeOrNotAtAll(t *testing.T) {
	poll := Post{Item: protocol.Item{Place: protocol.Place{ID: 1, At: 5}, Kind: protocol.Poll, Text: "Which?", Options: []string{"yes", "no"}}}
	line := Post{Item: protocol.Item{Place: protocol.Place{ID: 2, At: 6}, Kind: protocol.Chat, Text: "next"}, After: poll.Place}
	mark := &Record{At: 7, Marks: []Mark{{Stamp{7, 7}, poll.ID, protocol.ItemDeleted, 0}}}
	before, deleted := (&Record{At: 6, Posts: []Post{poll, line}}).Encode(), Deletions{}
	after := slices.Clone(before)
	if deleted.Note(mark.Encode()); !deleted.Blank(after) || deleted.Blank(after) {
		t.Fatal("it is not blanked just once")
	}
	for seam := range before {
		for _, torn := range [][]byte{slices.Concat(before[:seam], after[seam:]), slices.Concat(after[:seam], before[seam:])} {
			b := New()
			b.Apply(Decode(torn))
			b.Show(0, math.MaxInt)
			if first := b.All(false).Items[0]; first.ID == poll.ID && (first.Text != poll.Text || !slices.Equal(first.Options, poll.Options)) {
				t.Fatalf("it shows %+v", first)
			}
			if b.Apply(mark); b.Count(protocol.Poll) != 0 || len(b.All(false).Items) != 1 || b.All(false).Items[0].Text != line.Text {
				t.Fatalf("it has %+v, and counts %d polls", b.All(false).Items, b.Count(protocol.Poll))
			}
		}
	}
}

func TestARepeatThatIsBlankedKeepsACarriedCopyFromBeingShown(t *testing.T) {
	carried := Post{Item: protocol.Item{Place: protocol.Place{ID: 1, At: 5}, Kind: protocol.Chat, Text: "rude"}, Born: 1}
	repeat := carried
	repeat.Text = "\x00\x00\x00\x00"
	b := New()
	b.Apply(&Record{At: 5, Posts: []Post{repeat, carried}})
	if b.Show(0, math.MaxInt); len(b.All(false).Items) > 0 {
		t.Errorf("it shows %+v", b.All(false).Items)
	}
}
