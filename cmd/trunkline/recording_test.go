package main

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAMeetingIsRecordedFromTheCommandLine(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		recording := func(want int, args ...string) string {
			t.Helper()
			var out strings.Builder
			if code := run(t.Context(), append(append([]string{"recording"}, args...), "--config", c.File(), "--meeting", "../Q1"), &out, &out); code != want {
				t.Fatalf("%q exits %d with %q", args, code, &out)
			}
			return strings.Join(strings.Fields(out.String()), " ")
		}
		id := recording(0, "start")
		if again, list := recording(0, "start"), recording(0, "list"); again != id || !strings.Contains(list, id+" live") {
			t.Errorf("it started %s and then %s, and lists %q", id, again, list)
		}
		recording(0, "stop")
		time.Sleep(time.Second)
		if list := recording(0, "list"); !strings.HasSuffix(list, id+" ready 0s 0.0 MB attendees east-1") {
			t.Errorf("it lists %q", list)
		}
		recording(exitBadInput, "delete", "../event")
		recording(0, "delete", id)
		if list := recording(0, "list"); strings.Contains(list, id) {
			t.Errorf("after the deletion it lists %q", list)
		}
	})
}

func TestAStartPrintsOnlyTheIDThoughARelayIsDown(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		c.Crash("east-3")
		var out, errs strings.Builder
		if code := run(t.Context(), []string{"recording", "start", "--config", c.File(), "--meeting", "m"}, &out, &errs); code != 0 || len(strings.Fields(out.String())) != 1 {
			t.Errorf("it exits %d with %q", code, &out)
		}
	})
}
