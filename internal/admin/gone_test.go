package admin_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/visits/trouble"
	"trunkline/internal/visits/visitreport"
	"trunkline/protocol"
)

func TestASenderWhoHasGoneIsNoTrouble(t *testing.T) {
	t.Parallel()
	rule := func(method, path string) func(*world) {
		return func(w *world) { w.call("hub-1", method, meetingPath+path, http.StatusNoContent) }
	}
	shut := func(w *world) {
		w.speaker.Close()
		time.Sleep(8 * time.Second)
	}
	wait := func(*world) { time.Sleep(15 * time.Second) }
	leave := func(w *world) {
		if err := w.speaker.Leave(w.t.Context()); err != nil {
			w.t.Fatal(err)
		}
	}
	for name, steps := range map[string][]func(*world){
		"shuts the browser":              {shut},
		"shuts it before an office":      {func(w *world) { w.openOffice("west") }, shut},
		"shuts it, and the meeting ends": {shut, rule("DELETE", "")},
		"shuts it, and is removed":       {shut, rule("DELETE", "/attendees/ada")},
		"rehearses, and goes live":       {rule("PUT", "/backstage"), wait, rule("DELETE", "/backstage")},
		"falls silent, and is lost":      {func(w *world) { w.speaker.Stalled.Store(true) }, wait, shut},
		"leaves":                         {leave},
		"is muted":                       {rule("PUT", "/attendees/ada/muted/camera")},
		"is muted, and allowed again":    {rule("PUT", "/attendees/ada/muted/camera"), wait, rule("DELETE", "/attendees/ada/muted/camera")},
		"is sent back":                   {rule("PUT", "/attendees/ada/role/audience")},
		"is removed":                     {rule("DELETE", "/attendees/ada")},
		"the meeting ends":               {rule("DELETE", "")},
	} {
		relaytest.Run(t, name, func(t *testing.T) {
			w := newWorld(t)
			for _, step := range steps {
				step(w)
			}
			for range 2 { // while the source is listed, and after
				report := get[visitreport.Report](w, "hub-1", meetingPath+"/report")
				if report.All.Frozen > 0 || slices.ContainsFunc(report.Timeline, func(s visitreport.Step) bool { return unreachableFor(s.Causes) > 0 }) {
					t.Errorf("the report has %+v, and the timeline %+v", report.All, report.Timeline)
				}
				if report.Present > 0 {
					if all := get[admin.Ranking](w, "hub-1", meetingPath+"/trouble").All; all.Frozen > 0 {
						t.Errorf("the ranking has %+v", all)
					}
				}
				time.Sleep(21 * time.Second)
			}
		})
	}
}

func unreachableFor(causes []trouble.Cause) (seconds float64) {
	for _, c := range causes {
		if c.Reason == protocol.SourceUnreachable {
			seconds += c.Seconds
		}
	}
	return seconds
}

func TestTheOutageOfASenderWhoComesBackShows(t *testing.T) {
	t.Parallel()
	for away, least := range map[time.Duration]float64{8 * time.Second: 7, 40 * time.Second: 19} {
		relaytest.Run(t, away.String(), func(t *testing.T) {
			w := newWorld(t)
			w.speaker.Close()
			time.Sleep(away)
			defer must(relaytest.Speak(t.Context(), w.client("hub-1", "ada", token.Speaker))).Close()
			time.Sleep(2 * time.Second)
			for _, all := range []trouble.Group{get[admin.Ranking](w, "hub-1", meetingPath+"/trouble").All, get[visitreport.Report](w, "hub-1", meetingPath+"/report").All} {
				if all.Troubled != 1 || all.Frozen < least || unreachableFor(all.Causes) < least {
					t.Errorf("got %+v", all)
				}
			}
		})
	}
}

func TestTheCrashOfASendersRelayShowsThoughTheyNeverComeBack(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		time.AfterFunc(time.Millisecond, w.speaker.Close) // before it can resume
		w.Crash("east-1")
		time.Sleep(30 * time.Second)
		if all := get[admin.Ranking](w, "hub-1", meetingPath+"/trouble").All; all.Troubled != 1 || unreachableFor(all.Causes) < 10 {
			t.Errorf("got %+v", all)
		}
	})
}
