package driver_test

import (
	"fmt"
	"os"
	"testing"

	"trunkline/internal/office/driver"
)

// The command `office add` of release 93fcb809 wrote the file for no real cluster, and printed the digest.
func TestACredentialOfFormat1Opens(t *testing.T) {
	text, err := os.ReadFile("testdata/credential-1")
	if err != nil {
		t.Fatal(err)
	}
	c, err := driver.ParseCredential(string(text))
	const want = "e88bd32c9c64be1f71fbaeaafdbb1a216f3d6d8e3fee8dff920cf622e4be3219 [https://meet.example.com]"
	if got := fmt.Sprintf("%x %v", c.Digest(), c.URLs); err != nil || got != want {
		t.Errorf("it reads as %s: %v", got, err)
	}
}
