package history

import (
	"testing"

	"trunkline/internal/sys/mono"
)

func TestCheck(t *testing.T) {
	t.Parallel()
	done := func(value string, version uint64) Request {
		return Request{Value: value, Reply: Done, Version: version}
	}
	read := func(value string, version uint64) Request {
		return Request{Value: value, Reply: Read, Version: version}
	}
	ending := Request{Register: Ending, Reply: Done, Version: 9}
	for name, c := range map[string]struct {
		inTurn []Request
		right  bool
	}{
		"a read of the last write":           {[]Request{done("a", 1), done("b", 2), read("b", 2)}, true},
		"a stale read":                       {[]Request{done("a", 1), done("b", 2), read("a", 1)}, false},
		"a version that does not rise":       {[]Request{done("a", 2), done("b", 2)}, false},
		"a refused write in force":           {[]Request{{Value: "a", Reply: NotDone}, read("a", 1)}, false},
		"an unanswered write that is late":   {[]Request{{Value: "a"}, done("b", 1), read("a", 2)}, true},
		"an unanswered write done twice":     {[]Request{{Value: "a"}, read("a", 1), done("b", 2), read("a", 3)}, false},
		"two changes on one version":         {[]Request{done("a", 1), {Value: "b", IfSeen: true, Seen: 1, Reply: Done, Version: 2}, {Value: "c", Caller: 1, IfSeen: true, Seen: 1, Reply: Done, Version: 3}}, false},
		"one caller's two on one version":    {[]Request{{Value: "b", Sequence: 1, IfSeen: true, Reply: Done, Version: 2}, {Value: "c", Sequence: 2, IfSeen: true, Reply: Done, Version: 3}}, true},
		"a refusal of the present version":   {[]Request{done("a", 1), {IfSeen: true, Seen: 1, Reply: Changed, Version: 1}}, false},
		"a held-up write after its next":     {[]Request{{Value: "a", Sequence: 1}, {Value: "b", Sequence: 2, Reply: Done, Version: 1}, read("a", 2)}, false},
		"a repeat that changes nothing":      {[]Request{{Value: "a", Sequence: 1}, {Value: "b", Caller: 1, Reply: Done, Version: 2}, {Value: "a", Sequence: 1, Reply: Done, Version: 1}, read("b", 2)}, true},
		"a repeat with a version of its own": {[]Request{{Value: "a", Sequence: 1, Reply: Done, Version: 1}, {Value: "a", Sequence: 1, Reply: Done, Version: 2}}, false},
		"an ending":                          {[]Request{done("a", 1), ending, read("", 9)}, true},
		"a ruling that outlasts an ending":   {[]Request{done("a", 1), ending, read("a", 1)}, false},
	} {
		var record Registers
		for i, request := range c.inTurn {
			if request.Sent, request.Replied = mono.Time(2*i), mono.Time(2*i+1); request.Register == "" {
				request.Register = "r"
			}
			record.Add(&request)
		}
		if err := record.Check("r"); (err == nil) != c.right {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
