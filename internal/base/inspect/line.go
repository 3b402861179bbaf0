package inspect

import (
	"slices"
	"strings"
)

// Line is a bottleneck that viewers share, such as an office's. Its rates are in bits per second.
type Line struct {
	// Address is theirs, or with IPv6 their network's, as a prefix.
	Address string `json:"address"`
	Viewers int    `json:"viewers"`
	// Lowered counts those of them who get less than they asked for, and Stopped those who lack a picture.
	Lowered int `json:"lowered"`
	Stopped int `json:"stopped"`
	// Rate is what they are sent, Capacity what the line has room for, and Wanted what their pictures would take.
	Rate     int64    `json:"rate_bps"`
	Capacity int64    `json:"capacity_bps"`
	Wanted   int64    `json:"wanted_bps"`
	Meetings []string `json:"meetings"`
}

// Lines are in the order of their addresses.
type Lines []Line

// Add adds further viewers, of a line that is listed or of another.
func (lines *Lines) Add(part Line) {
	i, listed := slices.BinarySearchFunc(*lines, part.Address, func(l Line, address string) int { return strings.Compare(l.Address, address) })
	if !listed {
		*lines = slices.Insert(*lines, i, Line{Address: part.Address})
	}
	l := &(*lines)[i]
	l.Viewers, l.Lowered, l.Stopped = l.Viewers+part.Viewers, l.Lowered+part.Lowered, l.Stopped+part.Stopped
	l.Rate, l.Capacity, l.Wanted = l.Rate+part.Rate, l.Capacity+part.Capacity, l.Wanted+part.Wanted
	l.Meetings = slices.Compact(slices.Sorted(slices.Values(append(l.Meetings, part.Meetings...))))
}
