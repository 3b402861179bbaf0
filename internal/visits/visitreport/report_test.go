package visitreport

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/visits/trouble"
	"trunkline/internal/visits/visitlog"
	"trunkline/protocol"
)

func at(second int) time.Time { return time.Date(2027, 1, 4, 10, 0, second, 0, time.UTC) }

func frozen(seconds float64) trouble.Sum {
	return trouble.Sum{Frozen: seconds, Causes: []trouble.Cause{{Kind: trouble.Freeze, Reason: protocol.LastMileCongested, Seconds: seconds}}}
}

// stay is still open if to is zero.
func stay(session int, who string, from, to int) visitlog.Entry {
	e := visitlog.Entry{Serial: uint64(session), Arrival: &visitlog.Arrival{Session: uint64(session), Incarnation: 1, Participant: who, From: at(from), Joined: at(from)}}
	if to > 0 {
		e.To = at(to)
	}
	return e
}

func written(region string, second int, entries ...visitlog.Entry) visitlog.Stream {
	batch := visitlog.Batch{At: at(second), Relay: region + "-1", Region: region, Span: 10 * time.Second, Entries: entries}
	for _, e := range entries {
		batch.Trouble.Add(e.Trouble)
	}
	return visitlog.Stream{Records: [][]byte{batch.Encode()}}
}

func of(streams ...visitlog.Stream) Input {
	return Input{Contents: visitlog.Contents{Streams: streams}}
}

func TestReloadsAndSecondDevicesAreOnePerson(t *testing.T) {
	bo := stay(4, "bo", 150, 300)
	bo.Trouble, bo.Arrival.Office = frozen(8), "oslo"
	r := Make(of(written("east", 300, stay(1, "ada", 0, 100), stay(2, "ada", 50, 120), stay(3, "ada", 130, 140)), written("west", 300, bo)))
	if r.All.People != 2 || r.Visits != 4 || r.Peak != 1 || r.People[1].Seconds != 130 || r.All.Troubled != 1 || len(r.Lacks) > 0 {
		t.Errorf("got %+v", r)
	}
	if r.Regions[0].Name != "west" || r.Regions[1].Seconds != 130 || len(r.Offices) != 1 || r.Offices[0].Frozen != 8 || len(r.Worst) != 1 {
		t.Errorf("got %+v and %+v", r.Regions, r.Offices)
	}
	if steps := r.Timeline; len(steps) != 60 || steps[25].People != 0 || steps[59].Causes[0].Seconds != 4 || len(steps[57].Causes) > 0 {
		t.Errorf("got %+v", steps)
	}
}

func TestAVisitGoesOnThroughAFailure(t *testing.T) {
	ada, cy := stay(1, "ada", 61, 100), stay(3, "cy", 61, 100)
	ada.Arrival.Incarnation, cy.Arrival.Incarnation, cy.Arrival.Joined = 2, 2, at(57)
	r := Make(of(written("east", 55, stay(1, "ada", 0, 0), stay(2, "bo", 0, 0)), written("west", 100, ada, cy)))
	if r.Visits != 3 || r.All.Seconds != 100+55+43 || r.All.RelaysLost != 1 || len(r.Lacks) != 2 || !strings.Contains(r.Lacks[0], "east-1 at 10:00:55 UTC (2 connected)") {
		t.Errorf("got %+v", r)
	}
	if rows := string(r.CSV()); strings.Count(rows, ",false,,\n") != 3 {
		t.Errorf("some are called complete:\n%s", rows)
	}
}

func TestAMeetingThatRecursHasAReportForEachTime(t *testing.T) {
	const day = 24 * 3600
	in := of(written("east", 2*day, stay(1, "first", 0, 100), stay(2, "second", day, day+100)))
	for when, want := range map[time.Time]string{{}: "second", at(-600): "first", at(50): "first", at(day - 600): "second"} {
		in.At = when
		if r := Make(in); len(r.Occurrences) != 2 || len(r.People) != 1 || r.People[0].Participant != want {
			t.Errorf("at %v: %+v", when, r)
		}
	}
}

func TestNamesStayText(t *testing.T) {
	e := stay(1, "@id", 0, 10)
	e.Arrival.Name, e.Trouble = `=1+1 "<img src=x>" Zoë`, frozen(2)
	r := Make(of(written("east", 10, e)))
	rows, err := csv.NewReader(strings.NewReader(string(r.CSV()))).ReadAll()
	if err != nil || !slices.Equal(rows[1][:2], []string{"'@id", "'" + e.Arrival.Name}) {
		t.Errorf("got %q, %v", rows, err)
	}
	var page strings.Builder
	if err := r.WritePage(&page); err != nil || strings.Contains(page.String(), "<img") || !strings.Contains(page.String(), "&lt;img") {
		t.Errorf("got %s, %v", &page, err)
	}
}

func BenchmarkReport(b *testing.B) {
	for _, visits := range []int{50, 100_000} {
		var in Input
		for first := 0; first < visits; first += 25 {
			var entries []visitlog.Entry
			for i := first; i < first+25; i++ {
				e := stay(i, fmt.Sprint("person-", i), i%600, 3000+i%600)
				e.Trouble = frozen(float64(i % 50))
				entries = append(entries, e)
			}
			in.Streams = append(in.Streams, written(fmt.Sprint("region-", first%7), 3600, entries...))
		}
		b.Run(fmt.Sprint(visits), func(b *testing.B) {
			for b.Loop() {
				r := Make(in)
				if err := r.WritePage(io.Discard); err != nil || len(r.CSV()) < visits {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestEveryKnownLackIsStated(t *testing.T) {
	batch := visitlog.Batch{At: at(10), Relay: "east-1", Span: 10 * time.Second, Stood: 6 * time.Second, Refused: 1, Entries: []visitlog.Entry{stay(1, "ada", 0, 10), {Serial: 2, To: at(5)}}}
	in := of(visitlog.Stream{Records: [][]byte{batch.Encode(), {99}}})
	in.Short, in.Older, in.Unreached = true, []string{"old-1"}, []string{"far-1"}
	lacks := strings.Join(Make(in).Lacks, "\n")
	for _, want := range []string{"east-1 (6.0 s", "no room", "been deleted: at least 1", "cannot read: 1", "Ask again", "old-1", "far-1"} {
		if !strings.Contains(lacks, want) {
			t.Errorf("%q is not in:\n%s", want, lacks)
		}
	}
}

func TestAVisitLacksNothingForAConnectionThatWasErased(t *testing.T) {
	moved := stay(1, "ada", 100, 300)
	moved.Arrival.Incarnation, moved.Arrival.Joined = 2, at(0)
	for cutoff, want := range map[int]bool{50: true, 200: false} {
		in := of(written("east", 300, moved))
		in.Cutoff = at(cutoff)
		if r := Make(in); r.People[0].Incomplete != want || (len(r.Lacks) > 0) != want {
			t.Errorf("after an erasure at %d s, the report lacks %v", cutoff, r.Lacks)
		}
	}
}

func TestTheSpreadsheetSaysThatPeopleMayBeMissing(t *testing.T) {
	in := of(written("east", 300, stay(1, "ada", 0, 100)))
	in.Unreached = []string{"west-1", "west-2"}
	rows, err := csv.NewReader(strings.NewReader(string(Make(in).CSV()))).ReadAll()
	if err != nil || len(rows) != 3 || rows[2][2] != "missing" || !strings.Contains(rows[2][1], "west-2") {
		t.Errorf("got %q, %v", rows, err)
	}
}

func TestAProgramHasARowButIsNoPerson(t *testing.T) {
	feed := stay(1, "ada", 0, 100)
	feed.Arrival.Role = inspect.Program
	r := Make(of(written("east", 100, feed, stay(2, "ada", 10, 30))))
	if r.All.People != 1 || r.Visits != 1 || r.Peak != 1 || r.All.Seconds != 20 || !strings.Contains(string(r.CSV()), "\nada,,program,east,") {
		t.Errorf("got %+v and\n%s", r, r.CSV())
	}
	var page strings.Builder
	if err := Make(of(written("east", 100, feed))).WritePage(&page); err != nil || strings.Contains(page.String(), "NaN") {
		t.Errorf("with no people the page gives %v:\n%s", err, &page)
	}
}

// A backup from the middle of a meeting has its first minute, and then what has happened since the restore.
func TestTheSpreadsheetSaysThatAllRecordsBreakOff(t *testing.T) {
	for next, want := range map[int]bool{0: true, 65: false, 600: true} {
		in := of(written("east", 60, stay(1, "ada", 0, 0)), written("west", 58, stay(2, "bo", 0, 0)))
		if next > 0 {
			in.Streams = append(in.Streams, written("east", next, stay(3, "cy", next-1, next)))
		}
		if sheet := string(Make(in).CSV()); strings.Contains(sheet, ",missing,") != want {
			t.Errorf("with the next record at %d s:\n%s", next, sheet)
		}
	}
}

func TestWhoNeverGotMediaIsToldApartAndComesFirst(t *testing.T) {
	blocked := func(e visitlog.Entry, seconds float64) visitlog.Entry {
		e.Trouble = trouble.Sum{Frozen: seconds, Causes: []trouble.Cause{{Kind: trouble.Freeze, Reason: inspect.MediaBlocked, Seconds: seconds}}}
		return e
	}
	r := Make(of(written("east", 50, blocked(stay(1, "proxied", 0, 3), 3), stay(2, "proxied", 3, 40), blocked(stay(3, "walled", 0, 2), 2))))
	walled, proxied := r.People[0], r.People[1]
	if r.NoMedia != 1 || walled.Participant != "walled" || !walled.NoMedia || proxied.NoMedia || proxied.Causes[0].Reason != inspect.Connecting {
		t.Errorf("got %+v and %+v", walled, proxied)
	}
	var page strings.Builder
	if err := r.WritePage(&page); err != nil || strings.Count(page.String(), "They never got sound or picture") != 1 {
		t.Errorf("got %v, and the page %s", err, page.String())
	}
}

func TestStragglersDoNotDisplaceAMeetingsReport(t *testing.T) {
	const hour = 3600
	as := func(role protocol.Role, e visitlog.Entry) visitlog.Entry {
		e.Arrival.Role = role
		return e
	}
	r := Make(of(written("east", 4*hour,
		as(protocol.Host, stay(1, "hana", 0, 100)), as(protocol.Audience, stay(2, "ada", 0, 100)),
		as(protocol.Audience, stay(3, "bo", hour, hour+9)), as(protocol.Audience, stay(4, "cy", hour, hour+9)),
		as(protocol.Host, stay(5, "hana", 2*hour, 2*hour+9)))))
	if !r.From.Equal(at(0)) || r.All.People != 2 || len(r.Occurrences) != 3 {
		t.Errorf("got %+v", r)
	}
}
