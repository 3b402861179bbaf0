package visitlog

import "trunkline/internal/store/custody"

// Custody waits for the turn that is under way.
func (l *Log) Custody() custody.State {
	l.mu.Lock()
	defer l.mu.Unlock()
	return custody.State{Behind: !l.streams.CaughtUp(), Failure: l.runner.Failure()}
}
