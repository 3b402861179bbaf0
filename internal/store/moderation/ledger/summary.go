package ledger

import (
	"slices"

	"trunkline/internal/base/pack"
)

// A pull walks a table while that changes, so it can miss both a ruling and the one that replaces it.
// Differences are taken at one instant.

// buckets is how many digests a summary has.
const buckets = 64

// linesOf gives a meeting's, or all if it is empty, newest first.
func (b *table) linesOf(meeting string) (lines []*line) {
	for _, l := range slices.Backward(b.lines) {
		if meeting != "" && len(lines) == b.meetings[meeting].count {
			break
		} else if meeting == "" || l.Meeting == meeting {
			lines = append(lines, l)
		}
	}
	return lines
}

func sumsOf(lines []*line) (sums [buckets]uint64) {
	for _, l := range lines {
		sums[l.hash%buckets] ^= l.digest.decisions + l.digest.places
	}
	return sums
}

// Summary describes a meeting's rulings, or with no meeting the whole table.
func (n *Node) Summary(meeting string) []byte {
	var w pack.Writer
	for _, sum := range sumsOf(n.table.linesOf(meeting)) {
		w = w.Uint(sum)
	}
	return w
}

// Differences has at least those of this relay's rulings that another lacks, given its Summary. The newest come first.
func (n *Node) Differences(meeting string, summary []byte) (rulings []Ruling) {
	lines, theirs := n.table.linesOf(meeting), pack.NewReader(summary)
	sums := sumsOf(lines)
	for i := range sums {
		sums[i] ^= theirs.Uint()
	}
	for _, l := range lines {
		if sums[l.hash%buckets] != 0 {
			rulings = append(rulings, l.Ruling)
		}
	}
	return rulings
}

// AppendRulings writes some for ReadRulings.
func AppendRulings(w pack.Writer, rulings []Ruling) pack.Writer {
	for _, r := range rulings {
		w = r.append(w).Text(r.Value).Text(r.Stamp.encode())
	}
	return w
}

// ReadRulings reads to the end.
func ReadRulings(r *pack.Reader) (rulings []Ruling) {
	for r.More() {
		ruling := readRuling(r)
		ruling.Value, ruling.Stamp = string(r.BytesUpTo(MaxText)), decodeStamp(r.Text())
		rulings = append(rulings, ruling)
	}
	return rulings
}
