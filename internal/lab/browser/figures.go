package browser

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// logDelay covers the time for which a page keeps its records before it sends them.
const logDelay = time.Second

// Figures say how the browsers fared.
type Figures struct {
	Count int `json:"count"`
	// Arrived takes each frame when the browser has it whole, which is comparable with a synthetic
	// client's hand-up. Shown takes it when it is drawn, and Playout is the time in between.
	Arrived witness.OnlookerFigures `json:"arrived"`
	Shown   witness.OnlookerFigures `json:"shown"`
	Playout audit.Summary           `json:"playout_ms"`
	// Each has the same figures for each browser alone, with the View whose last mile it had.
	Each []Figures `json:"each,omitempty"`
	View string    `json:"view,omitempty"`
}

// frameLog is what probe.js sends.
type frameLog struct{ Arrived, Shown []frameRecord }

type frameRecord struct {
	At           float64 // in Unix milliseconds
	RTPTimestamp uint32
	Source       protocol.SourceID // of a frame that was shown
	Tail         []byte            // of one that arrived
	Relay        string
}

// Finish judges what the browsers saw until the end of the run.
func (p *Party) Finish(timeline audit.Timeline, end mono.Time) *Figures {
	time.Sleep(end.Add(logDelay).Sub(audit.Now()))
	figures := p.judge(timeline, end, p.browsers...)
	for _, m := range p.browsers {
		one := p.judge(timeline, end, m)
		one.View = m.view.Name
		figures.Each = append(figures.Each, *one)
	}
	return figures
}

func (p *Party) judge(timeline audit.Timeline, end mono.Time, browsers ...*member) *Figures {
	var arrived, shown []witness.Onlooker
	var playout audit.Distribution
	for _, m := range browsers {
		whole, drawn := m.sightings(&playout)
		arrived = append(arrived, witness.Onlooker{Region: m.region, Access: m.view.Access, Tiles: m.tiles, Frames: whole})
		shown = append(shown, witness.Onlooker{Region: m.region, Access: m.view.Access, Tiles: m.tiles, Frames: drawn})
	}
	return &Figures{
		Count: len(browsers), Playout: playout.Summary(),
		Arrived: witness.JudgeOnlookers(p.cast, timeline, end, arrived), Shown: witness.JudgeOnlookers(p.cast, timeline, end, shown),
	}
}

// sightings gives each frame that was shown the tag that it arrived with.
func (m *member) sightings(playout *audit.Distribution) (arrived, shown []witness.Sighting) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	type key struct {
		source    protocol.SourceID
		timestamp uint32
	}
	offset, frames := audit.WallOffset(), map[key]witness.Sighting{}
	instant := func(record frameRecord) mono.Time {
		return mono.Time(record.At * float64(time.Millisecond)).Add(offset)
	}
	for _, log := range m.logs {
		for _, record := range log.Arrived {
			if frame := (witness.Sighting{At: instant(record), Relay: record.Relay}); frame.ReadEnd(record.Tail) == nil {
				frames[key{frame.Source, record.RTPTimestamp}], arrived = frame, append(arrived, frame)
			}
		}
	}
	for _, log := range m.logs {
		for _, record := range log.Shown {
			if frame, ok := frames[key{record.Source, record.RTPTimestamp}]; ok {
				playout.AddDuration(instant(record).Sub(frame.At))
				frame.At = instant(record)
				shown = append(shown, frame)
			}
		}
	}
	slices.SortStableFunc(arrived, func(a, b witness.Sighting) int { return cmp.Compare(a.At, b.At) })
	return arrived, shown
}
