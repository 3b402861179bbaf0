package quorum

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/anishathalye/porcupine"
)

// call is one operation as a client saw it. Every value written is a new, higher number.
type call struct {
	verb        verb
	counter     uint32 // of the holder
	value       int    // written or read
	err         error
	began, done int // in a total order of all calls' beginnings and ends; done is 0 with no answer
	beganAt     time.Duration
}

func (c *call) acknowledged() bool { return c.done != 0 && c.err == nil }

// The register's states are the values, and these.
const (
	absent = 0
	ended  = -1
)

type step struct {
	verb  verb
	value int
}

// register is a value that can be ended. One that was never saved ends when it is looked for.
var register = porcupine.Model{
	Init: func() any { return absent },
	Step: func(state, input, _ any) (bool, any) {
		switch s := input.(step); {
		case s.verb == end:
			return true, ended
		case s.verb == write:
			return state != ended, s.value
		case s.value == ended:
			return state == ended || state == absent, ended
		default:
			return state == s.value, state
		}
	},
}

// checkLinearizable holds one record's history against the register. A write that was not
// acknowledged may take effect at any later time, or never; it matters only if somebody read it.
func checkLinearizable(calls []*call) error {
	wasRead := map[int]bool{}
	for _, c := range calls {
		wasRead[c.value] = wasRead[c.value] || c.verb == read && c.acknowledged()
	}
	var history []porcupine.Operation
	add := func(s step, began, done int) {
		history = append(history, porcupine.Operation{Input: s, Call: int64(began), Return: int64(done)})
	}
	for _, c := range calls {
		if c.acknowledged() {
			add(step{c.verb, c.value}, c.began, c.done)
		} else if c.verb == end || c.verb == write && wasRead[c.value] {
			add(step{c.verb, c.value}, c.began, math.MaxInt32)
		}
		if errors.Is(c.err, ErrEnded) {
			add(step{read, ended}, c.began, c.done)
		}
	}
	if !porcupine.CheckOperations(register, history) {
		return errors.New("the history is not linearizable")
	}
	return nil
}

// checkPairs holds each acknowledged call against those that were acknowledged before it began.
func checkPairs(calls []*call, check func(earlier, later *call) error) error {
	for _, later := range calls {
		for _, earlier := range calls {
			if later.acknowledged() && earlier.acknowledged() && earlier.done < later.began {
				if err := check(earlier, later); err != nil {
					return fmt.Errorf("at %v: %w", later.beganAt, err)
				}
			}
		}
	}
	return nil
}

func fenced(earlier, later *call) error {
	if later.counter < earlier.counter {
		return fmt.Errorf("holder %d was served after holder %d", later.counter, earlier.counter)
	}
	return nil
}

// survives is what a cell of two promises, where one member may answer a read alone.
func survives(earlier, later *call) error {
	if earlier.verb == end && later.verb != end {
		return errors.New("an ended record came back")
	}
	if earlier.verb == write && later.verb == read && later.counter >= earlier.counter && later.value < earlier.value {
		return fmt.Errorf("read %d after %d was acknowledged", later.value, earlier.value)
	}
	return nil
}
