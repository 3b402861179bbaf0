package fleet

import "runtime"

// A large crowd and the relays each get cores of their own. Where they share them, whichever has the
// lower priority stalls for hundreds of milliseconds at each switch.
const (
	largeCrowd = 4000
	leastCores = 8
	// crowdShare of the cores is about the crowd's share of the work.
	crowdShare = 0.38
)

// Cores is a range of the cores that this process may use. The zero value is all of them.
type Cores struct{ from, to int }

// CrowdCores is where a host's attendees run.
func CrowdCores(attendees int) Cores {
	if attendees < largeCrowd || runtime.NumCPU() < leastCores {
		return Cores{}
	}
	return Cores{0, int(crowdShare * float64(runtime.NumCPU()))}
}

func relayCores(attendees int) Cores {
	if crowd := CrowdCores(attendees); crowd != (Cores{}) {
		return Cores{crowd.to, runtime.NumCPU()}
	}
	return Cores{}
}

// Each splits a range into single cores. The zero value stays whole.
func (c Cores) Each() []Cores {
	each := []Cores{{c.from, min(c.from+1, c.to)}}
	for core := c.from + 1; core < c.to; core++ {
		each = append(each, Cores{core, core + 1})
	}
	return each
}
