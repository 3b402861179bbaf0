package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAReportIsWrittenAndDeletedFromTheCommandLine(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c, sheet := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}), filepath.Join(t.TempDir(), "all.CSV")
		prints := func(code int, want string, args ...string) {
			t.Helper()
			var out strings.Builder
			if got := run(t.Context(), append([]string{"report", "--config", c.File(), "--meeting", "Q&A/1"}, args...), &out, &out); got != code || !strings.Contains(out.String(), want) {
				t.Errorf("%q exits %d with %q", args, got, &out)
			}
		}
		guest, err := relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL("east-2")}, Token: c.TokenFor("Q&A/1", "=ada", token.Audience)})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		guest.Close()
		c.Crash("east-1")
		prints(0, "Incomplete: No answer came from east-1", sheet, "--at", "2027-02-01 16:00+01:00")
		if rows, err := os.ReadFile(sheet); !strings.Contains(string(rows), "\n'=ada,") {
			t.Errorf("got %q, %v", rows, err)
		}
		prints(exitBadInput, "--force", sheet)
		prints(exitBadInput, "must end with", "all.pdf")
		time.Sleep(time.Hour)
		if guest, err = relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL("east-2")}, Token: c.TokenFor("Q&A/1", "late", token.Audience)}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Second)
		guest.Close()
		prints(0, "Other occurrences began at 20")
		prints(0, "", "--delete")
		prints(exitFailed, "no record of a visit")
	})
}
