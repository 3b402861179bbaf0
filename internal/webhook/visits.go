package webhook

import (
	"crypto/rand"
	"encoding/json"
	"slices"
	"time"

	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits"
	"trunkline/internal/webhook/facts"
	"trunkline/internal/webhook/reporter"
)

const (
	// visitsTopic is that of the streams in which batches wait. A record is an Event, in JSON.
	visitsTopic = "visits"
	batchEvery  = time.Second
	batchSize   = 100
	// maxUnsaved bounds the records that wait for room in the streams. Later ones are only in the log.
	maxUnsaved = 20_000
)

// batches takes visits to the receiver. They wait in the relay's stream, so they outlast the relay and its disk.
type batches struct {
	courier reporter.Courier
	unsaved []visits.Record
	saveAt  mono.Time
	posting bool
	turn    int // counts the requests, so that each stream gets its share
	moving  *move
}

// move is of a batch that has failed to the end of this relay's stream, so that it holds up no other.
type move struct {
	from stream.ID
	// Its old place, which ends at trim, is given up once the stream is committed up to until.
	trim, until stream.Cursor
}

// AddVisit does not wait for the receiver.
func (r *Reporter) AddVisit(record visits.Record) {
	r.later(func(now mono.Time) {
		b := &r.visits
		if len(b.unsaved) == 0 {
			b.saveAt = now.Add(batchEvery)
		}
		if len(b.unsaved) < maxUnsaved {
			b.unsaved = append(b.unsaved, record)
		} else {
			b.courier.Log.Error("a visit is not sent to the webhook, since too many wait", "visit", record.ID)
		}
	})
}

// save makes events of the unsaved records, as far as the streams have room.
func (b *batches) save(streams *stream.Node) {
	for size := batchSize; len(b.unsaved) > 0; {
		some := b.unsaved[:min(len(b.unsaved), size)]
		event := facts.Event{ID: "evt_" + rand.Text(), Type: VisitsEnded, Time: time.Now().UTC().Truncate(time.Millisecond)}
		record, _ := json.Marshal(Event{Event: event, Visits: some}) // it is plain data
		switch {
		case len(record) <= stream.MaxRecord:
			if _, err := streams.Commit(visitsTopic, record); err != nil {
				return
			}
			b.unsaved = b.unsaved[len(some):]
		case len(some) > 1:
			size = len(some) / 2
		default: // only senders' ids that are long and full of escapes do this
			some[0].Spells = some[0].Spells[:len(some[0].Spells)/2]
		}
	}
}

// tendVisits is part of each turn.
func (r *Reporter) tendVisits(now mono.Time) {
	b, streams := &r.visits, r.node.Streams
	if now >= b.saveAt {
		b.saveAt = now.Add(batchEvery)
		b.save(streams)
	}
	streams.Follow(visitsTopic, r.node.Reports())
	if m := b.moving; m != nil && streams.Committed(visitsTopic, m.until) {
		streams.Trim(m.from, m.trim)
		b.moving = nil
	}
	if b.posting || !b.courier.Due(now) {
		return
	}
	var waiting []stream.Head
	for _, h := range streams.Heads(visitsTopic) {
		if h.End > h.First && r.node.Tends(h.ID) {
			waiting = append(waiting, h)
		}
	}
	if len(waiting) > 0 {
		b.turn++
		r.postBatch(waiting[b.turn%len(waiting)])
	}
}

// postBatch tries a stream's first record, and trims it once the receiver has it.
func (r *Reporter) postBatch(h stream.Head) {
	for next, record := range r.node.Streams.Read(h.ID, h.First) {
		var batch Event
		_ = json.Unmarshal(record, &batch) // save wrote it
		r.visits.posting, record = true, slices.Clone(record)
		r.post(batch, func(now mono.Time, outcome reporter.Outcome) {
			r.visits.posting = false
			if r.visits.courier.Settle(now, batch.Event, outcome) {
				r.node.Streams.Trim(h.ID, next)
			} else if next < h.End && r.visits.moving == nil {
				if until, err := r.node.Streams.Commit(visitsTopic, record); err == nil {
					r.visits.moving = &move{h.ID, next, until}
				}
			}
		})
		break
	}
}
