package fleet

import (
	"os"
	"regexp"
	"time"
)

// Warning is a line of a relay's log, at that level or above.
type Warning struct {
	At   time.Time
	Text string
}

var warningLine = regexp.MustCompile(`(?m)^time=(\S+) level=(?:WARN|ERROR) msg=(.*)$`)

// Warnings are those of all the relay's lives, oldest first.
func (r *Relay) Warnings() (warnings []Warning) {
	log, _ := os.ReadFile(r.logPath()) // one that has not been started here has none
	for _, parts := range warningLine.FindAllSubmatch(log, -1) {
		if at, err := time.Parse(time.RFC3339, string(parts[1])); err == nil {
			warnings = append(warnings, Warning{at, string(parts[2][:min(len(parts[2]), mostWords)])})
		}
	}
	return warnings
}
