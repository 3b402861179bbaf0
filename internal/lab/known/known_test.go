package known

import (
	"os"
	"os/exec"
	"testing"
)

// TestMarked is the subject of TestAMarkHoldsOnlyWhileItsBugShows, which picks its behaviour.
func TestMarked(t *testing.T) {
	behaviour := os.Getenv("KNOWN_BEHAVIOUR")
	body := func(t *testing.T) {
		switch behaviour {
		case "passes":
		case "fails otherwise":
			t.Error("something else")
		case "panics":
			panic("the symptom")
		default:
			t.Error("the symptom")
		}
	}
	Bug(t, "bug-example", "the symptom", body)
}

func TestAMarkHoldsOnlyWhileItsBugShows(t *testing.T) {
	for behaviour, green := range map[string]bool{
		"fails": true, "panics": true, "passes": false, "fails otherwise": false,
	} {
		cmd := exec.Command(os.Args[0], "-test.run=^TestMarked$")
		cmd.Env = append(os.Environ(), "KNOWN_BEHAVIOUR="+behaviour)
		if out, err := cmd.CombinedOutput(); (err == nil) != green {
			t.Errorf("a marked test that %s: %v, want green %v\n%s", behaviour, err, green, out)
		}
	}
}
