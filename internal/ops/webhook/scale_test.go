package webhook

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/inspect"
	"trunkline/protocol"
)

func manyMeetings(count int) (meetings []*admin.Meeting) {
	for i := range count {
		m := &admin.Meeting{Name: fmt.Sprintf("%08x-0000-4000-8000-000000000000", i)}
		for camera := range 3 {
			m.Sources = append(m.Sources, inspect.Source{ID: protocol.SourceID(3*i + camera), Kind: protocol.Camera, Participant: fmt.Sprint("user-", 3*i+camera)})
		}
		meetings = append(meetings, m)
	}
	return meetings
}

func newBook(seed string) *book {
	return &book{edition: edition{Last: seed}, Meetings: map[string]*meeting{}}
}

// copyTo brings a deputy up to date, and returns the bytes that it was sent.
func (b *book) copyTo(t testing.TB, deputy *book) int {
	text, _ := json.Marshal(receipt{b.Version, b.updateFor(deputy.edition)})
	var sent receipt
	if err := json.Unmarshal(text, &sent); err != nil {
		t.Fatal(err)
	}
	deputy.take(sent.Version, sent.Update)
	return len(text)
}

// busyBooks has a reporter with 5,000 meetings and its deputy. step is a second in which one source is replaced.
func busyBooks(t testing.TB) (step func() (sent int)) {
	meetings, now := manyMeetings(5000), time.Unix(1e9, 0)
	reporter, deputy := newBook("a"), newBook("b")
	step = func() int {
		now = now.Add(time.Second)
		meetings[0].Sources[0].ID += 1 << 16
		reporter.Queue = nil
		reporter.observe(now, meetings, admin.Coverage{})
		return reporter.copyTo(t, deputy)
	}
	step()
	return step
}

func TestADeputyIsSentOnlyWhatHasChanged(t *testing.T) {
	step := busyBooks(t)
	for range 5 {
		if sent := step(); sent > 1000 {
			t.Fatalf("it was sent %d bytes", sent)
		}
	}
}

// Three relays report in turn at random, and miss copies. After each copy the older book must say what the newer does.
func TestAnUpdateGivesWhatTheWholeBookWould(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 1)), time.Unix(1e9, 0)
	books, all := []*book{newBook("a"), newBook("b"), newBook("c")}, manyMeetings(200)
	reporter := books[0]
	for range 1000 {
		if now = now.Add(time.Second); random.IntN(20) == 0 {
			ballot := ballotAbove(max(books[0].Version, books[1].Version, books[2].Version))
			reporter = books[random.IntN(len(books))]
			reporter.Version = ballot
		}
		reporter.observe(now, all[random.IntN(100):][:random.IntN(100)], admin.Coverage{})
		if delivered := random.IntN(len(reporter.Queue) + 1); delivered > 0 {
			reporter.sent(delivered)
		}
		deputy := books[random.IntN(len(books))]
		if deputy.Version >= reporter.Version {
			continue
		}
		reporter.copyTo(t, deputy)
		if got, want := said(deputy), said(reporter); got != want {
			t.Fatalf("the copy says %.300s, and the book %.300s", got, want)
		}
	}
}

func said(b *book) string {
	text, _ := json.Marshal([]any{b.edition, append([]Event{}, b.Queue...), b.Meetings})
	return string(text)
}

func TestAFormerReporterTimesAnAbsenceAfresh(t *testing.T) {
	now, first, second := time.Unix(1e9, 0), newBook("a"), newBook("b")
	first.observe(now, onRelay("a"), admin.Coverage{})
	first.copyTo(t, second)
	first.observe(now, onRelay("a", inspect.Source{ID: 7}), admin.Coverage{})
	first.copyTo(t, second)
	second.observe(now.Add(time.Minute), onRelay("a", inspect.Source{ID: 7}, inspect.Source{ID: 8}), admin.Coverage{})
	second.copyTo(t, first)
	if first.observe(now.Add(time.Minute+time.Second), nil, admin.Coverage{}); len(first.Meetings["m"].Sources) != 2 {
		t.Error("a source that was seen a second ago has ended")
	}
}

// BenchmarkBook is the work of the reporter and one deputy in a second in which one of 5,000 meetings has changed.
func BenchmarkBook(b *testing.B) {
	step := busyBooks(b)
	for b.Loop() {
		b.ReportMetric(float64(step()), "B/copy")
	}
}
