package recording

import (
	"strconv"

	"trunkline/protocol"
)

// retracted is the Topic of a ruling that deletes an item of the meeting's activity. It is none of the ledger's.
const retracted = 255

// CaptionOf is an item's sample.
func CaptionOf(item protocol.Item) Sample {
	return Sample{Stream: Stream{Track: Caption, Source: protocol.SourceID(item.ID >> 32), Incarnation: uint32(item.ID), Text: item.Text, Language: item.Language}, Seq: 1}
}

// DateOfWords dates a translation by its caption, however late it is, so that a cut takes both or neither.
// A hundredth of its delay keeps the parts of a long line in order.
func DateOfWords(item protocol.Item) uint64 {
	if item.OfAt == 0 || item.OfAt > item.At {
		return item.At
	}
	return item.OfAt + (item.At-item.OfAt)/100
}

// Retraction says that an item has been deleted. If that was a caption, the Index leaves it out.
func Retraction(id protocol.ItemID) Sample {
	return Ruled{Matter{strconv.FormatUint(uint64(id), 10), retracted}, 1, true}.Sample(0)
}

// retractions gives a test for the runs of captions that were deleted: some, those that its recorders noted, and those that are erased.
func (m Manifest) retractions(deleted []protocol.ItemID) func(*Run) bool {
	ids := map[string]bool{}
	for _, id := range deleted {
		ids[Retraction(id).Text] = true
	}
	for _, s := range m {
		for _, r := range s.Runs {
			if r.Track == Ruling && r.Incarnation == retracted {
				ids[r.Text] = true
			}
		}
	}
	return func(r *Run) bool {
		return r.Track == Caption && (r.Text == "" || ids[strconv.FormatUint(uint64(r.Source)<<32|uint64(r.Incarnation), 10)])
	}
}
