package runner

import (
	"runtime"
	"testing"
	"time"
	"unsafe"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

func TestALoopShowsOnlyInTheSightingsOfAllHosts(t *testing.T) {
	s, err := scenario.Parse("test.yaml", []byte(`{regions: {a: 3}, meetings: [{name: m, senders: {a: 1}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	const launch = mono.Time(time.Hour)
	header := media.Header{Seq: media.FirstCycle, First: true, Last: true}
	sent := linkaudit.Facts{Frames: []linkaudit.SentFrame{{At: launch, Packets: 1}}}
	// Each host has one relay, and sees it pass the packet to the next.
	hop := func(host int) sightings {
		at := launch.Add(time.Duration(host+1) * time.Millisecond)
		return sightings{Until: launch.Add(time.Second), Crossings: []linkaudit.Crossing{
			{At: at, Arrives: at, Header: header, From: uint16(host), To: uint16((host + 1) % 3), Class: linkaudit.Media},
		}}
	}
	for silent, loops := range map[int]int64{-1: 1, 0: 0, 1: 0, 2: 0} {
		auditor, box := linkaudit.New(s, launch), newInbox(3, launch)
		box.add(0, sightings{Facts: sent})
		for _, host := range []int{2, 1, 0} { // the audit must wait for the host that saw the beginning
			seen := hop(host)
			if host == silent {
				seen.Crossings = nil
			}
			box.add(host, seen)
			box.feed(auditor, mono.Never)
		}
		if got := auditor.Promises()[audit.NoLoops]; got.Violations != loops || got.Checked != 2+loops {
			t.Errorf("without host %d: %+v", silent, got)
		}
	}
}

func TestABacklogIsJudgedWholeAndNeverCopied(t *testing.T) {
	s, err := scenario.Parse("test.yaml", []byte(`{regions: {a: 1, b: 1}, trunks: [{between: [a, b]}], meetings: [{name: m, senders: {a: 1}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	const launch, batches, each, gap = mono.Time(time.Hour), 200, 1000, 50 * time.Microsecond
	auditor, box, batch := linkaudit.New(s, launch), newInbox(1, launch), make([]linkaudit.Crossing, each)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	at := launch
	for range batches {
		for i := range batch {
			batch[i], at = linkaudit.Crossing{At: at, To: 1}, at.Add(gap)
		}
		box.add(0, sightings{Crossings: batch, Until: mono.Never})
	}
	box.feed(auditor, at.Add(-gap))
	runtime.ReadMemStats(&after)
	if packets := auditor.Ways()[0].Packets; packets != batches*each-1 {
		t.Errorf("%d packets were judged", packets)
	}
	if times := (after.TotalAlloc - before.TotalAlloc) / uint64(batches*each*unsafe.Sizeof(batch[0])); times >= 4 {
		t.Errorf("the backlog took %d times its size", times)
	}
}
