package oracle

import "time"

// state is one register of one meeting's name.
type state struct {
	value string
	// version is the register's ETag if that is known, and else the least that it can be.
	version uint64
	known   bool
	// The last ending voided tokens from before endedFrom, and none from after endedTo.
	endedFrom, endedTo time.Duration
}

// model is what a register does, one request at a time.
type model struct{ register Register }

// step gives the states that can follow a Decision or a Reading. With none, its reply cannot have come from this state.
func (m model) step(s state, request any) []state {
	if r, reads := request.(Reading); reads {
		if r.Value != s.value {
			return nil
		}
		return s.at(r.Version)
	}
	d := request.(Decision)
	switch d.Outcome {
	case Changed:
		if s.known && s.version == *d.IfMatch {
			return nil
		}
		return s.at(d.Version)
	case Unknown:
		return append(m.decide(s, d), s)
	default:
		return m.decide(s, d)
	}
}

// decide is step for a decision that is taken.
func (m model) decide(s state, d Decision) (next []state) {
	if d.Token != 0 && d.Token <= s.endedTo && d.Register == Ending {
		next = append(next, s) // the host's meeting is over already
	}
	if d.Token != 0 && d.Token < s.endedFrom {
		return next
	}
	if d.Register != m.register { // an ending, whose versions are another register's
		return append(next, m.end(s, d))
	}
	for _, s := range s.at(d.IfMatch) {
		switch {
		case d.Register == Ending:
			next = append(next, m.end(s, d).at(d.Version)...)
		case d.Deletes != "": // which may not be the live one, and need not change the version of its start
			stopped := s.set(s.value)
			stopped.value = ""
			next = append(next, s.set(s.value), stopped)
		default:
			next = append(next, s.set(d.Value).at(d.Version)...)
		}
	}
	return next
}

func (m model) end(s state, d Decision) state {
	s.endedFrom, s.endedTo, s.version, s.known = max(s.endedFrom, d.From), max(s.endedTo, d.To), s.version+1, false
	if d.Outcome == Unknown {
		s.endedTo = never
	}
	if m.register != Event {
		s.value = ""
	}
	return s
}

// set raises the version, or may leave it if nothing changes.
func (s state) set(value string) state {
	if value != s.value {
		s.version++
	}
	s.value, s.known = value, false
	return s
}

// at gives the state if it can have a version, which may be nil.
func (s state) at(version *uint64) []state {
	switch {
	case version == nil:
	case *version < s.version, s.known && *version != s.version:
		return nil
	default:
		s.version, s.known = *version, true
	}
	return []state{s}
}
