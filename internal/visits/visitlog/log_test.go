package visitlog

import (
	"bytes"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/lab/known"
	"trunkline/internal/visits"
	"trunkline/internal/visits/trouble"
	"trunkline/protocol"
)

func example() Batch {
	at := time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)
	sum := trouble.Sum{Frozen: 1.5, Downgraded: 2, Causes: []trouble.Cause{
		{Kind: trouble.Freeze, Reason: inspect.Reconnecting, Seconds: 1.5}, {Kind: trouble.Downgrade, Reason: protocol.Overloaded, Seconds: 2},
	}}
	return Batch{At: at, Relay: "west-1", Region: "west", Span: WriteEvery, Stood: time.Second, Trouble: sum, Last: true, Refused: 2, Entries: []Entry{
		{Serial: 1, Arrival: &Arrival{7, 2, "u1", "Zoë", "oslo", protocol.Audience, at.Add(-time.Minute), at.Add(-time.Hour)}, To: at.Add(-time.Second), Trouble: sum},
		{Serial: 2, Void: true},
	}}
}

func TestFormatOneStaysAsItIs(t *testing.T) {
	saved, err := os.ReadFile("testdata/batch-1")
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Decode(saved); err != nil || !reflect.DeepEqual(got, example()) || !bytes.Equal(got.Encode(), saved) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := Decode(saved[:len(saved)-1]); err == nil {
		t.Error("a record that is cut short is read")
	}
}

// lone is a cluster of one relay, on virtual time.
type lone struct {
	*Log
	t       *testing.T
	tracker *visits.Tracker
	ahead   atomic.Int64
}

func runLone(t *testing.T, test func(*lone)) {
	today := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(today)) // or package mono would read below zero
		layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: cluster.IDOf("a"), Name: "a"}}}}}
		quiet, nowhere := slog.New(slog.DiscardHandler), func(cluster.RelayID, []byte) {}
		l := &lone{t: t, tracker: visits.Start(visits.Config{Name: "a", Layout: func() *cluster.Layout { return layout }, ResumeSpan: time.Minute, Send: nowhere, Log: quiet, Swept: true})}
		defer l.tracker.Close()
		date := func() time.Time { return time.Now().Add(time.Duration(l.ahead.Load())) }
		var err error
		l.Log, err = Open(Config{
			Name: "a", Dir: t.TempDir(), Sweep: l.tracker.Sweep, Holds: l.tracker.Holds, Send: nowhere, Log: quiet,
			Date: date, SteadyDate: date,
			Reach: func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) { return layout, nil, nil },
		})
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		test(l)
	})
}

func (l *lone) arrive(incarnation uint32, previous cluster.RelayID) inspect.Diary {
	diary := l.tracker.Begin(inspect.Arrival{Meeting: "m", Incarnation: incarnation, Previous: previous, Began: time.Now()})
	diary.Connected()
	return diary
}

// read gives the trouble by the batches' sums, and by each connection's last entry.
func (l *lone) read() (entries int, summed, own trouble.Sum) {
	contents, err := l.Read(l.t.Context(), "m", map[cluster.RelayID]Mark{l.self.Relay: l.Flush("m")})
	if err != nil {
		l.t.Fatal(err)
	}
	last := map[uint64]trouble.Sum{}
	for _, record := range contents.Streams[0].Records {
		batch, _ := Decode(record)
		summed.Add(batch.Trouble)
		for _, e := range batch.Entries {
			entries, last[e.Serial] = entries+1, e.Trouble
		}
	}
	for _, sum := range last {
		own.Add(sum)
	}
	return entries, summed, own
}

var frozen = []inspect.Trouble{{Symptom: inspect.Symptom{Frozen: true, Stage: true, Reason: protocol.Overloaded}}}

func TestABadHourTakesFewEntriesAndAMoveCountsNothingTwice(t *testing.T) {
	runLone(t, func(l *lone) {
		diary := l.arrive(1, 0)
		for range 180 {
			diary.Troubled(frozen)
			time.Sleep(7 * time.Second)
			diary.Troubled(nil)
			time.Sleep(13 * time.Second)
		}
		diary.Closed("", true)
		l.arrive(2, cluster.IDOf("a")).Troubled(frozen)
		time.Sleep(12 * time.Second)
		const want = 180*7 + 12
		if entries, summed, own := l.read(); entries > 16 || own.Frozen != want || own.Causes[0].Seconds != want || !reflect.DeepEqual(summed, own) {
			l.t.Errorf("%d entries have %+v, and the batches %+v", entries, own, summed)
		}
	})
}

func TestRecordsExpire(t *testing.T) {
	runLone(t, func(l *lone) {
		l.arrive(1, 0).Closed("", false)
		time.Sleep(2 * WriteEvery)
		for left, ahead := range []time.Duration{Retention - time.Hour, Retention + 25*time.Hour} {
			l.ahead.Store(int64(ahead))
			time.Sleep(2 * expireEvery)
			if entries, _, _ := l.read(); entries != 1-left {
				l.t.Errorf("%d entries after %v", entries, ahead)
			}
		}
		l.do(func() {
			if l.streams.Size() > 0 {
				l.t.Error("it still holds them")
			}
		})
	})
}

func TestAReportLacksNoStoppedRelaysRecordsUnawares(t *testing.T) {
	runLone(t, func(l *lone) {
		l.arrive(1, 0)
		time.Sleep(WriteEvery)
		own := l.Flush("m")
		far := Mark{Region: slices.Clone(own.Region)}
		far.Region[0].Relay++ // a replica beyond a trunk has these, and their writer has crashed
		if contents, err := l.Read(l.t.Context(), "m", map[cluster.RelayID]Mark{l.self.Relay: own, 2: far}); err != nil || !contents.Short {
			t.Errorf("the records count as whole: %v", err)
		}
	})
}

// expectWrittenWithin checks how much of their stay a crash would take from so many people.
func expectWrittenWithin(t *testing.T, limit time.Duration, people int) {
	runLone(t, func(l *lone) {
		for range people {
			defer l.arrive(1, 0).Closed("", true)
		}
		time.Sleep(heartbeat - time.Second)
		contents, err := l.Read(l.t.Context(), "m", nil)
		if err != nil {
			l.t.Fatal(err)
		}
		records := contents.Streams[0].Records
		if age := time.Since(dateOf(records[len(records)-1])); age > limit {
			l.t.Errorf("a crash would lose %v", age)
		}
	})
}

func TestACrashLosesOnlyTheLastSweepOfACrowdsStay(t *testing.T) {
	expectWrittenWithin(t, WriteEvery, crowd)
}

func TestACrashLosesOnlyTheLastSweepOfOnePersonsStay(t *testing.T) {
	expectWrittenWithin(t, WriteEvery, 1)
}

func TestWhoComesOrGoesIsWrittenWithinASecond(t *testing.T) {
	runLone(t, func(l *lone) {
		written := func() (last Entry) {
			time.Sleep(lookEvery + time.Millisecond)
			contents, err := l.Read(l.t.Context(), "m", nil)
			if err != nil || len(contents.Streams) == 0 {
				l.t.Fatalf("a crash would lose the whole visit: %v", err)
			}
			for _, record := range contents.Streams[0].Records {
				if batch, _ := Decode(record); len(batch.Entries) > 0 {
					last = batch.Entries[0]
				}
			}
			return last
		}
		time.Sleep(2*WriteEvery + time.Millisecond)
		diary := l.arrive(1, 0)
		came := written()
		diary.Closed("", false)
		if went := written(); came.Arrival == nil || went.To.IsZero() {
			l.t.Errorf("it was written as %+v, and then as %+v", came, went)
		}
	})
}

func TestACrashTakesNothingFromAStay(t *testing.T) {
	known.Bug(t, "bug-what-a-report-miscounts", "a crash would lose", func(t *testing.T) { expectWrittenWithin(t, 0, 1) })
}

func TestARelayWarnsOfABriefVisitForWhichThereIsNoRoom(t *testing.T) {
	runLone(t, func(l *lone) {
		var said bytes.Buffer
		l.do(func() {
			l.config.Log = slog.New(slog.NewTextHandler(&said, nil))
			for record, i := new(example()).Encode(), 0; l.streams.Append(visitsOf+strconv.Itoa(i), record) == nil; {
				i++
			}
		})
		l.arrive(1, 0).Closed("", false)
		l.Flush("m")
		l.do(func() {
			if !strings.Contains(said.String(), "delete some reports") {
				t.Errorf("the log has %q", &said)
			}
		})
	})
}
