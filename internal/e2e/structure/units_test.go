package structure

import (
	"os"
	"strings"
	"testing"
)

// By default systemd starts a unit five times in 10 s, and then never again. It reads the limit only under [Unit].
func TestSystemdNeverGivesUpOnAUnit(t *testing.T) {
	tree := os.DirFS("../../..")
	for _, unit := range pages(t, tree, "packaging/*.service") {
		section, service, _ := strings.Cut(prose(t, tree, unit), "\n[Service]\n")
		if !strings.Contains(section, "\nStartLimitIntervalSec=0\n") || !strings.Contains(service, "\nRestart=always\n") {
			t.Errorf("%s is not always restarted", unit)
		}
	}
}
