package crowd

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestTheTableOfDescriptorsIsGrownBeforehand(t *testing.T) {
	const clients = 50
	if err := reserveDescriptors(clients); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	size, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	if err != nil || size < clients*clientDescriptors+spareDescriptors/4 {
		t.Errorf("the table holds %d: %v", size, err)
	}
}
