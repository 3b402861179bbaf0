package visitlog

import (
	"maps"
	"math"
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits"
)

const (
	// debtsTopic says which visits' records each process has yet to write, so that they outlast its memory.
	// A record is a date, a meeting, and serials. Each is followed by its session, or with no meeting is paid.
	debtsTopic = "d"
	// PaidAfter is the time that the webhook's disks get to save a record. A crash within it repeats the record.
	PaidAfter = 3 * time.Second
	// debtsAtOnce fit a record.
	debtsAtOnce = 1024
)

// Debt is a connection whose visit's record a process must write, unless the client goes on elsewhere.
type Debt struct {
	Meeting     string
	Session     [16]byte
	Incarnation uint32
}

// Debtor is a process that has debts, up to End.
type Debtor struct {
	stream.ID
	End   stream.Cursor
	Debts map[uint64]Debt // by serial
}

type ownDebt struct {
	Debt
	listed, closed bool
	paidAt         mono.Time
}

func (l *Log) noteDebt(s *visits.Sample) {
	if l.debts[s.Serial] == nil && len(s.Stays) > 0 {
		l.debts[s.Serial] = &ownDebt{Debt: Debt{s.Meeting, s.Session, s.Incarnation}}
	}
	if d := l.debts[s.Serial]; d != nil {
		d.closed = s.Closed
	}
}

// writeDebts lists what is new and what is paid. A relay that stops pays all.
func (l *Log) writeDebts(now mono.Time, stops bool) {
	byMeeting := map[string][]uint64{}
	for serial, d := range l.debts {
		if d.closed && d.paidAt == 0 && !l.config.Holds(d.Session, serial) {
			d.paidAt = now
		}
		if stops || d.paidAt != 0 && now.Sub(d.paidAt) >= PaidAfter {
			byMeeting[""] = append(byMeeting[""], serial)
		} else if !d.listed {
			byMeeting[d.Meeting] = append(byMeeting[d.Meeting], serial)
		}
	}
	for meeting, serials := range byMeeting {
		for some := range slices.Chunk(serials, debtsAtOnce) {
			l.listDebts(meeting, some)
		}
	}
}

func (l *Log) listDebts(meeting string, serials []uint64) {
	record := dated(l.config.Date()).Text(meeting)
	for _, serial := range serials {
		record = record.Uint(serial)
		if d := l.debts[serial]; meeting != "" {
			record = record.Fixed(d.Session[:]).Uint(uint64(d.Incarnation))
		}
	}
	_, full := l.streams.Commit(debtsTopic, record)
	for _, serial := range serials {
		if d := l.debts[serial]; meeting != "" {
			d.listed = full == nil
		} else if full == nil || !d.listed {
			delete(l.debts, serial)
		}
	}
}

func (d *Debtor) read(record []byte) {
	r := pack.NewReader(record)
	if r.Byte() != format {
		return
	}
	r.Int()
	for meeting := r.Text(); r.More() && r.OK(); {
		if serial := r.Uint(); meeting == "" {
			delete(d.Debts, serial)
		} else {
			d.Debts[serial] = Debt{meeting, [16]byte(r.Fixed(16)), uint32(r.UintUpTo(math.MaxUint32))}
		}
	}
}

// Debtors lists the other processes that have debts. It is empty but on a region's first replica.
func (l *Log) Debtors() (debtors []Debtor) {
	l.do(func() {
		known := l.debtors
		l.debtors = map[stream.ID]*Debtor{}
		if first, _, _ := l.streams.Tree(); first != l.self.Relay || !l.streams.Keeps() {
			return
		}
		for _, head := range l.streams.Heads(debtsTopic) {
			d := known[head.ID]
			if d == nil || d.End <= head.First {
				d = &Debtor{head.ID, head.First, map[uint64]Debt{}}
			}
			for end, record := range l.streams.Read(head.ID, d.End) {
				d.read(record)
				d.End = end
			}
			l.debtors[head.ID] = d
			if len(d.Debts) > 0 && !head.Behind && (head.Relay != l.self.Relay || head.Boot != l.self.Boot) {
				debtors = append(debtors, Debtor{d.ID, d.End, maps.Clone(d.Debts)})
			}
		}
	})
	return debtors
}

// Settle forgets a Debtor's debts, on every relay.
func (l *Log) Settle(d Debtor) { l.do(func() { l.streams.Trim(d.ID, d.End) }) }
