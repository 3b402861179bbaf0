package witness

import (
	"slices"

	"trunkline/internal/sys/mono"
)

// holes are the packets that a connection's streams have skipped while it had a gap. A gap's own ends cannot name
// them, since those may be padding, or of another stream.
type holes []hole

// hole is the origins between two packets of one stream. before is zero at the stream's start.
type hole struct {
	before, after packetName
	at            mono.Time
}

func (all holes) find(name packetName) int {
	return slices.IndexFunc(all, func(h hole) bool {
		return name.sameStream(h.after) && name.mayFollow(h.before) && h.after.mayFollow(name)
	})
}

// fill takes out a packet that was overtaken.
func (all *holes) fill(name packetName) {
	if i := all.find(name); i >= 0 {
		h := (*all)[i]
		*all = slices.Replace(*all, i, i+1, hole{h.before, name, h.at}, hole{name, h.after, h.at})
	}
}

func (all *holes) forget(oldest mono.Time) {
	*all = slices.DeleteFunc(*all, func(h hole) bool { return h.at < oldest })
}
