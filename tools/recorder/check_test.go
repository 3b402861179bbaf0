package main

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
)

func always(change func(*Record)) func(*Record) bool {
	return func(r *Record) bool { change(r); return true }
}

func (r *Record) throughTheAPI() {
	for i := range r.Calls {
		r.Calls[i].Register = "/meetings/m/attendees/p/removed"
	}
}

// controlPlants fit only the calls and events of soundRecord.
var controlPlants = []plant{
	{"versions", "a confirmed change is lost", always(func(r *Record) { r.Calls[2].Value = "" })},
	{"versions", "an unreached relay never learns of it", always(func(r *Record) { r.Calls[3].Span = Span{r.End, r.End} })},
	{"versions", "an applied change is never saved", always(func(r *Record) {
		r.Calls[0].Status, r.Calls[0].Applied, r.Calls[3].Span = http.StatusServiceUnavailable, true, Span{r.End, r.End}
	})},
	{"versions", "an unreached relay gives the API an old value", always(func(r *Record) { r.throughTheAPI() })},
	{"versions", "a change that got 503 takes effect", always(func(r *Record) { r.Calls[0].Status, r.Calls[1].Status = http.StatusServiceUnavailable, 0 })},
	{"versions", "a hold is never decided", always(func(r *Record) {
		r.Calls = []Call{{Register: "muted", Value: "yes", Rank: 1, Status: http.StatusServiceUnavailable, Applied: true, Held: true}, {Span: Span{r.End, r.End}, Register: "muted", Status: http.StatusOK}}
	})},
	{"versions", "a read gives an older version", always(func(r *Record) {
		r.throughTheAPI()
		r.Calls[2].ETag, r.Calls[3].ETag, r.Calls[3].Value = `"7"`, `"6"`, "yes"
	})},
	{"versions", "a decision is refused in a calm", always(func(r *Record) {
		r.Calls = []Call{{Register: "role", Rank: 1, How: "ada:1", Status: http.StatusServiceUnavailable}}
	})},
	{"versions", "a region that is cut off decides", always(func(r *Record) {
		f := Fault{Span: Span{r.End, r.End + 9*second}, Kind: "cut"}
		for far := perRegion; far < r.Regions*perRegion; far++ {
			f.Cut = append(f.Cut, [2]int{0, far}, [2]int{1, far}, [2]int{2, far})
		}
		r.Faults, r.Calls = append(r.Faults, f), []Call{{Span: Span{r.End + 3*second, r.End + 4*second}, Register: "role", Rank: 1, Status: http.StatusAccepted}}
	})},
	{"versions", "an overtaken request is taken", always(func(r *Record) { r.Calls[1].Status = http.StatusNoContent })},
	{"versions", "a refused change takes effect", always(func(r *Record) { r.Calls[1].Value, r.Calls[3].Value = "other", "other" })},
	{"versions", "the latest request gets 412", always(func(r *Record) { r.Calls[1].Rank = 3 })},
	{"versions", "a pin does not reach the viewers", always(func(r *Record) {
		r.Calls = append(r.Calls, Call{Register: pin.path(), Value: fmt.Sprint(camera(1)), Rank: 1, Status: http.StatusNoContent})
		r.viewer().Log = append(r.viewer().Log, Logged{At: r.End, Conn: 1, M: Message{Type: "floor", Source: camera(1)}})
	})},
	{"webhooks", "an event comes under two ids", always(func(r *Record) { r.Events[0].ID = "other"; r.Events[0].Taken = true })},
	{"webhooks", "two events have one id", always(func(r *Record) { r.Events[0].Meeting = "other" })},
	{"webhooks", "a signature is wrong", always(func(r *Record) { r.Events[2].Signed = false })},
	{"webhooks", "a refused event is dropped", always(func(r *Record) { r.Events[1].Taken = false })},
	{"webhooks", "a meeting is not reported", always(func(r *Record) { r.Events = nil })},
	{"webhooks", "a source is not reported", always(func(r *Record) { r.Events = slices.Delete(r.Events, 2, 4) })},
	{"webhooks", "a meeting never ends", always(func(r *Record) { r.Events = r.Events[:4] })},
	{"webhooks", "a meeting ends before its source", always(func(r *Record) { r.Events[3], r.Events[4] = r.Events[4], r.Events[3] })},
	{"webhooks", "a source ends while it sends", always(func(r *Record) { r.Events[3].At = 4 * second })},
	{"webhooks", "a meeting starts again", always(func(r *Record) {
		for _, e := range slices.Clone(r.Events[1:]) {
			e.ID += " again"
			r.Events = append(r.Events, e)
		}
	})},
	{"webhooks", "a camera starts again after its sender's microphone is unmuted", always(func(r *Record) {
		r.Rulings = []Ruling{{Span: Span{ms, 2 * ms}, Type: "mute", Kind: "microphone", Reply: "ack", Person: len(r.People) - 1, Lifted: Span{3 * ms, 4 * ms}}}
		again := slices.Clone(r.Events[2:4])
		again[0].ID, again[1].ID = "second start", "second end"
		r.Events = slices.Insert(r.Events, 4, again...)
	})},
	{"survivors", "clients dial on and on", always(func(r *Record) {
		r.Faults = []Fault{{Span: Span{r.Start, r.End}, Kind: "crash", Relays: relaysOf(2)}}
		r.viewer().Dials = slices.Repeat([]T{r.Start + 20*second}, 100)
	})},
}

func TestASoundRecordBreaksNothing(t *testing.T) {
	for _, rec := range []*Record{showRecord(), tapedRecord(), airRecord()} {
		if report, result := check(rec); len(result.Broken) > 0 {
			t.Error(report)
		}
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	catches(t, soundRecord, slices.Concat(plants, controlPlants))
	catches(t, showRecord, showPlants)
	catches(t, tapedRecord, tapedPlants)
	catches(t, airRecord, airPlants)
}

func catches(t *testing.T, sound func() *Record, plants []plant) {
	for _, p := range plants {
		t.Run(p.promise+": "+p.what, func(t *testing.T) {
			rec := sound()
			if !p.into(rec) {
				t.Fatal("the record has no place for it")
			}
			if report, result := check(rec); result.Broken[p.promise] == 0 {
				t.Error("missed:\n" + report)
			}
		})
	}
}

func TestABusyMachineIsBlamedForDelaysAndNotForWrongAnswers(t *testing.T) {
	for _, tc := range []struct {
		sound  func() *Record
		plants []plant
		what   string
		counts bool
	}{
		{soundRecord, controlPlants, "a confirmed change is lost", true},
		{soundRecord, controlPlants, "a refused change takes effect", true},
		{soundRecord, controlPlants, "an unreached relay never learns of it", false},
		{soundRecord, controlPlants, "a decision is refused in a calm", false},
		{airRecord, airPlants, "an outsider opens it", true},
		{airRecord, airPlants, "a revoked link lets in", true},
		{airRecord, airPlants, "somebody on air is not seen", false},
	} {
		rec, p := tc.sound(), tc.plants[slices.IndexFunc(tc.plants, func(p plant) bool { return p.what == tc.what })]
		rec.Untimed = p.into(rec)
		if report, result := check(rec); (len(result.Broken) > 0) != tc.counts {
			t.Errorf("%s: counts is not %t:\n%s", tc.what, tc.counts, report)
		}
	}
}
