package client

import (
	"slices"
	"testing"

	"trunkline/protocol"
)

func TestAnAuthorsLinesKeepTheirOrderForAReaderWhoMovesToARelayThatLags(t *testing.T) {
	line := func(author, text string, at uint64) protocol.Item {
		return protocol.Item{Place: protocol.Place{ID: protocol.ItemID(at), At: at}, Participant: author, Text: text}
	}
	var b board
	var fresh []string
	for _, notice := range []protocol.Activity{
		{Begins: true, Complete: true, Version: 100, Items: []protocol.Item{line("bo", "second", 99)}},
		{Begins: true, Complete: true, Version: 105, Items: []protocol.Item{line("bo", "first", 1), line("cy", "beyond the cut", 2)}},
		{Items: []protocol.Item{line("bo", "second", 99), line("bo", "third", 106)}},
	} {
		for _, item := range b.take(&notice) {
			fresh = append(fresh, item.Text)
		}
	}
	if !slices.Equal(fresh, []string{"second", "beyond the cut", "third"}) || len(b.items) != 4 {
		t.Errorf("the lines came as %q, and %d are listed", fresh, len(b.items))
	}
}

func TestAnOvertakenLineIsListedAndNotFresh(t *testing.T) {
	var b board
	b.take(&protocol.Activity{Begins: true, Complete: true, Version: 100})
	if fresh := b.take(&protocol.Activity{Older: true, Items: []protocol.Item{{Place: protocol.Place{ID: 1, At: 101}}}}); len(fresh) > 0 || len(b.items) != 1 {
		t.Errorf("%d are fresh, and %d are listed", len(fresh), len(b.items))
	}
}

func TestADeletedItemComesBackOnlyIfItIsPostedAnew(t *testing.T) {
	var b board
	b.take(&protocol.Activity{Gone: []protocol.ItemID{7}, Version: 20})
	for _, at := range []uint64{10, 30} {
		b.take(&protocol.Activity{Items: []protocol.Item{{Place: protocol.Place{ID: 7, At: at}}}})
		if _, listed := b.items[7]; listed != (at > 20) {
			t.Errorf("a post of date %d is listed: %t", at, listed)
		}
	}
}

func TestAWithheldCaptionIsListedAndNotFreshAfterItsAuthorsNext(t *testing.T) {
	caption := func(at uint64) protocol.Item {
		return protocol.Item{Place: protocol.Place{ID: protocol.ItemID(at), At: at}, Kind: protocol.Caption, Participant: "cap"}
	}
	var b board
	b.take(&protocol.Activity{Begins: true, Complete: true, Version: 100})
	b.take(&protocol.Activity{Begins: true, Version: 110, Items: []protocol.Item{caption(109)}})
	fresh := b.take(&protocol.Activity{Begins: true, Complete: true, Version: 120, Items: []protocol.Item{caption(101), caption(109), caption(111)}})
	if len(fresh) != 1 || fresh[0].At != 111 || len(b.items) != 3 {
		t.Errorf("%v are fresh, and %d are listed", fresh, len(b.items))
	}
}
