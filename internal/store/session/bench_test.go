package session

import (
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/internal/sys/schedule"
)

// BenchmarkSwitch has 12,000 attendees on 48 relays, which share a disk, change their views within 30 ms.
func BenchmarkSwitch(b *testing.B) {
	const attendees, spread = 250, 30
	var sessions [][]*Session
	for _, store := range newRig(b, 8, 6).openAll() {
		var own []*Session
		for range attendees {
			own = append(own, store.Create(meeting, Events{}))
		}
		sessions = append(sessions, own)
	}
	var waits []time.Duration
	before := schedule.ProcessTime()
	for b.Loop() {
		time.Sleep(500 * time.Millisecond)
		state, round := stateWith(uint64(len(waits)), 8), make([]time.Duration, len(sessions)*attendees)
		var pending sync.WaitGroup
		pending.Add(len(round))
		for relay, own := range sessions {
			go func() {
				start := time.Now()
				for i, s := range own {
					time.Sleep(time.Until(start.Add(time.Duration(i*spread/attendees) * time.Millisecond)))
					began := time.Now()
					s.Write(state, func(err error) {
						if round[relay*attendees+i] = time.Since(began); err != nil {
							b.Error(err)
						}
						pending.Done()
					})
				}
			}()
		}
		pending.Wait()
		waits = append(waits, round...)
	}
	b.ReportMetric(float64((schedule.ProcessTime()-before).Microseconds())/float64(len(waits)), "cpu-µs/write")
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkRestart times a start with 10,000 saved sessions, up to a resume that needs this relay's vote.
func BenchmarkRestart(b *testing.B) {
	r := newRig(b, 1, 2)
	stores := r.openAll()
	var last *Session
	for range 10000 {
		last = stores[0].Create(meeting, Events{})
		last.Write(stateWith(1, 8), nil)
	}
	must(b, write(last, stateWith(2, 8)))
	for b.Loop() {
		must(b, stores[1].Close())
		stores[1] = r.open(1)
		var err error
		last, _, err = resume(stores[1], last.Token(), Events{})
		must(b, err)
		must(b, write(last, stateWith(2, 8)))
	}
}
