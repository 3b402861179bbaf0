package visitlog

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
)

const (
	// Retention is how long a record is kept, and then until midnight in UTC.
	Retention   = 30 * 24 * time.Hour
	expireEvery = time.Minute
	// A reader gives up after stallPatience without a byte, or fetchPatience in all.
	stallPatience, fetchPatience = 5 * time.Second, 40 * time.Second
)

var (
	errBehind = errors.New("this relay is still fetching the records of visits: ask again, or ask another")
	// ErrUnsaved says that an erasure has taken effect, but a crash could undo it.
	ErrUnsaved = errors.New("too few relays have saved the deletion: ask again")
)

// Stream is what one boot of one relay wrote.
type Stream struct {
	Records [][]byte
	// Running says that its writer has just been heard, and that all it wrote is here.
	Running bool
}

// Contents is all that is kept of a meeting.
type Contents struct {
	Streams []Stream
	// Short says that some records exist and did not come, and Full that there is no room for more.
	Short, Full bool
	// Rewriting says that a relay has yet to write its open connections anew, after an erasure.
	Rewriting bool
	// Cutoff is the date up to which records have been erased, or have expired.
	Cutoff time.Time
}

// Read fetches a meeting's records, up to the marks of the relays that run.
func (l *Log) Read(ctx context.Context, meeting string, marks map[cluster.RelayID]Mark) (contents Contents, err error) {
	err = l.fetch(ctx, meeting, marks, func() {
		topic, cutoff := visitsOf+meeting, l.cutoff(meeting)
		contents.Cutoff = cutoff
		contents.Short, contents.Full = !l.hasAll(meeting, marks) || l.streams.Partial(topic), l.streams.Fullness(topic) >= 1
		for _, mark := range marks {
			contents.Full = contents.Full || mark.Stuck
			contents.Rewriting = contents.Rewriting || !mark.Stuck && !mark.Open.IsZero() && !mark.Open.After(cutoff)
		}
		for _, head := range l.streams.Heads(topic) {
			mark := marks[head.Relay]
			s := Stream{Running: mark.Boot == head.Boot && head.End >= mark.Visits && !mark.Stuck}
			for _, record := range l.streams.Read(head.ID, 0) {
				if dateOf(record).After(cutoff) {
					s.Records = append(s.Records, slices.Clone(record))
				}
			}
			contents.Streams = append(contents.Streams, s)
		}
	})
	return contents, err
}

// Erase drops a meeting's records from every relay. Connections that are open are written anew.
func (l *Log) Erase(ctx context.Context, meeting string, marks map[cluster.RelayID]Mark) error {
	var end stream.Cursor
	var refusal error
	err := l.fetch(ctx, meeting, marks, func() {
		for _, head := range l.streams.Heads(visitsOf + meeting) {
			l.streams.Trim(head.ID, head.End)
		}
		end, refusal = l.streams.Commit(erasuresOf+meeting, dated(l.config.Date()))
	})
	err = errors.Join(err, refusal)
	if err == nil && !l.await(stallPatience, func() bool { return l.streams.Committed(erasuresOf+meeting, end) }) {
		return ErrUnsaved
	}
	return err
}

// fetch follows a meeting until the relay has caught up, and then runs a task under the lock.
func (l *Log) fetch(ctx context.Context, meeting string, marks map[cluster.RelayID]Mark, task func()) error {
	select {
	case l.reading <- struct{}{}:
		defer func() { <-l.reading }()
	case <-ctx.Done():
		return ctx.Err()
	}
	follow := func(fetched string) {
		l.do(func() {
			l.fetched = fetched
			l.follow(meeting)
		})
	}
	follow(meeting)
	defer follow("")
	current, held, grewAt := false, stream.Cursor(0), time.Now()
	l.await(fetchPatience, func() bool {
		var holds stream.Cursor
		for _, head := range l.streams.Heads(visitsOf + meeting) {
			if mark := marks[head.Relay]; mark.Boot == head.Boot {
				head.End = min(head.End, mark.Visits) // what comes later is no progress
			}
			holds += head.End
		}
		if holds > held {
			held, grewAt = holds, time.Now()
		}
		current = l.streams.Current(visitsOf+meeting) && l.streams.Current(erasuresOf+meeting)
		return current && l.hasAll(meeting, marks) || time.Since(grewAt) >= stallPatience || ctx.Err() != nil
	})
	if !current || ctx.Err() != nil {
		return errBehind
	}
	l.do(task)
	return nil
}

// follow has the relay fetch what a meeting's reader and writer need, if it has either.
func (l *Log) follow(meeting string) {
	l.streams.Follow(visitsOf+meeting, meeting == l.fetched)
	l.streams.Follow(erasuresOf+meeting, meeting == l.fetched || l.writers[meeting] != nil)
}

func (l *Log) hasAll(meeting string, marks map[cluster.RelayID]Mark) bool {
	ends := map[stream.ID]stream.Cursor{}
	for _, head := range slices.Concat(l.streams.Heads(visitsOf+meeting), l.streams.Heads(erasuresOf+meeting)) {
		ends[head.ID] = head.End
	}
	for relay, mark := range marks {
		if ends[stream.ID{Topic: visitsOf + meeting, Relay: relay, Boot: mark.Boot}] < mark.Visits ||
			ends[stream.ID{Topic: erasuresOf + meeting, Relay: relay, Boot: mark.Boot}] < mark.Erasures ||
			slices.ContainsFunc(mark.Region, func(head stream.Head) bool { return ends[head.ID] < head.End }) {
			return false
		}
	}
	return true
}

// latest is the date of a stream's newest erasure, or a given one if that is later. One that was made while the clocks
// had leapt ahead has trimmed what there was, and must not take all that is yet to come.
func (l *Log) latest(id stream.ID, date time.Time) time.Time {
	credible := l.config.Date().Add(expireEvery)
	for _, record := range l.streams.Read(id, 0) {
		if at := dateOf(record); at.After(date) && at.Before(credible) {
			date = at
		}
	}
	return date
}

// expired moves once a day, since each trim has the disk's log rewritten.
func (l *Log) expired() time.Time {
	return l.config.SteadyDate().Add(-Retention).Truncate(24 * time.Hour)
}

// cutoff is the date up to which a meeting's records must go.
func (l *Log) cutoff(meeting string) time.Time {
	date := l.expired()
	for _, head := range l.streams.Heads(erasuresOf + meeting) {
		date = l.latest(head.ID, date)
	}
	return date
}

// expire has a replica trim what is too old, or was erased and has come back from an old disk.
func (l *Log) expire(now mono.Time) {
	if now < l.expireAt || !l.streams.Keeps() {
		return
	}
	l.expireAt = now.Add(expireEvery)
	for _, topic := range l.streams.Topics() {
		cutoff := l.expired()
		if meeting, is := strings.CutPrefix(topic, visitsOf); is {
			cutoff = l.cutoff(meeting)
		}
		for _, head := range l.streams.Heads(topic) {
			for end, record := range l.streams.Read(head.ID, 0) {
				if dateOf(record).After(cutoff) {
					break
				}
				head.First = end
			}
			l.streams.Trim(head.ID, head.First)
		}
	}
}
