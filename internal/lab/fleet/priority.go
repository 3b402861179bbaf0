package fleet

import "golang.org/x/sys/unix"

// head is how far the caller's priority goes above the relays'.
const head = 15

// usualNiceness is what this process started with.
var usualNiceness = ownNiceness()

// PreferCaller lets this process run ahead of the relays, so that a shaper in it keeps time on a
// busy machine. Processes that are started meanwhile inherit the priority, except for relays.
// Without the privilege to raise a priority, it does nothing.
func (f *Fleet) PreferCaller() (undo func()) {
	_ = setOwnNiceness(usualNiceness - head)
	return func() { _ = setOwnNiceness(usualNiceness) }
}

// resetPriority takes back what a new relay has inherited from PreferCaller.
func (f *Fleet) resetPriority() {
	if ownNiceness() < usualNiceness {
		_ = unix.Setpriority(unix.PRIO_PGRP, f.guard.group(), usualNiceness)
	}
}
