package history

import "testing"

// Ada's first write is held up, and is never answered. Bo writes after every relay has her second.
func TestAHeldUpWriteExcusesNoReturnOfItsCallersLaterOne(t *testing.T) {
	var r Registers
	r.Add(&Write{Register: "r", Value: "first", Caller: "ada", Sequence: 1, Sent: 1, Delivered: true})
	r.Add(&Write{Register: "r", Value: "second", Caller: "ada", Sequence: 2, Sent: 2, Delivered: true, Acknowledged: 3, Version: 1, Reached: true})
	r.Add(&Write{Register: "r", Value: "third", Caller: "bo", Sent: 4, Delivered: true, Acknowledged: 5, Version: 2, Reached: true})
	for _, value := range []string{"", "first", "second", "third"} {
		if err := r.Check("r", Reading{value, 3}); (err == nil) != (value == "third") {
			t.Errorf("a reading of %q gives %v", value, err)
		}
	}
}
