package main

import "testing"

// Region b is cut off from 10 s to 20 s. A sender leaves b-3 just after the 3 s that are judged have begun.
func TestOnlyASendersOwnMoveBeyondACutExcusesAGap(t *testing.T) {
	cut := Fault{Span: Span{10 * second, 20 * second}, Kind: "cut"}
	for _, near := range relaysOf(1) {
		for _, far := range relaysOf(0, 2) {
			cut.Cut = append(cut.Cut, [2]int{near, far})
		}
	}
	c := &checker{Record: &Record{Regions: 3, Faults: []Fault{cut}}, changes: []T{cut.From, cut.To}, networks: map[int]*network{}}
	viewer := &Person{Conns: []*Conn{{Relay: relayNumber("b-2")}}}
	for _, tc := range []struct {
		why, to string
		at      T
		excused bool
	}{
		{"wandered", "a-2", 12 * second, true},
		{"wandered", "b-1", 12 * second, false},
		{"wandered", "a-2", 21 * second, false},
		{"told to move, stranded", "a-2", 12 * second, false},
	} {
		sender := &Person{Conns: []*Conn{{Relay: relayNumber("b-3"), Why: tc.why}, {Span: Span{tc.at, never}, Relay: relayNumber(tc.to)}}}
		if got := c.noWay(sender, viewer, Span{tc.at - 300*ms, tc.at - 300*ms + limit}, true); got != tc.excused {
			t.Errorf("%s, to %s at %v: excused is %t", tc.why, tc.to, tc.at, got)
		}
	}
}
