package relay

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	members "trunkline/internal/membership/service"
	"trunkline/internal/sys/durable"
)

// sponsorsFile lists the relays that one with no cluster file can ask for its settings at its next start.
const sponsorsFile = "sponsors"

// sponsors are those on its disk. Without --data-dir only the settings say where that is.
func (j *Joiner) sponsors() []string {
	if j.Entry.DataDir == "" {
		return nil
	}
	text, _ := os.ReadFile(filepath.Join(j.Entry.DataDir, sponsorsFile)) // --join is left
	return slices.DeleteFunc(strings.Fields(string(text)), func(url string) bool {
		parsed, err := members.ParseURL(url)
		return err != nil || parsed != url
	})
}

func (j *Joiner) keepSponsors(urls []string) {
	if dir := j.Entry.DataDir; dir != "" && !slices.Equal(urls, j.sponsors()) {
		// The next call tries again, and the stores report a bad disk.
		_ = durable.Replace(filepath.Join(dir, sponsorsFile), []byte(strings.Join(urls, "\n")))
	}
}
