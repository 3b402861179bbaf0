package ledger

import (
	"slices"
	"strconv"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// saveRetry is the wait after a commit has failed.
	saveRetry = 500 * time.Millisecond
	// rewriteSlack is how far the log may grow beyond twice its last snapshot.
	rewriteSlack = 1 << 20
	// maxOwed bounds the receipts that wait for a failing disk. Their issuers ask again.
	maxOwed = 4096
)

// receipt is a promise to tell an issuer that its ruling is on disk, or to send a leaver the last page of its proof.
type receipt struct {
	to          cluster.RelayID
	hash        uint64
	conditional Question // of that ruling, if it was
	page        *message
}

type disk struct {
	unsaved       pack.Writer
	owed, saving  []receipt
	busy          bool
	room          int // bytes that may be appended; with none, the next commit is a snapshot
	retryAt       mono.Time
	failure       error // of the last commit
	stale, scrubs bool  // the log has parts that have been emptied; the commit on its way takes those off
	date          Date  // that was believed at the last snapshot, or zero
	proving       proving
	// The marks of the commit on its way, and of the last.
	savingMark, savedMark Mark
}

func (d *disk) owe(r receipt) {
	if r.page != nil {
		d.owed = slices.DeleteFunc(d.owed, func(old receipt) bool { return old.page != nil && old.to == r.to })
	}
	if len(d.owed) < maxOwed && !slices.Contains(d.owed, r) && !slices.Contains(d.saving, r) {
		d.owed = append(d.owed, r)
	}
}

// appendSaved writes a ruling for the log. Format 1 has no field for a value or a stamp, so each follows as a ruling of its own
// that decides nothing: an ending, which has no participant, with the bytes in that place. A value's has the ruling's date, and a stamp's pieces none.
func appendSaved(w pack.Writer, r *Ruling) pack.Writer {
	w = r.append(w)
	if r.Value != "" {
		w = (&Ruling{Question: Question{Meeting: r.Meeting, Participant: r.Value, Topic: Ended}, At: r.At}).append(w)
	}
	for piece := range slices.Chunk([]byte(r.Stamp.encode()), MaxText) {
		w = (&Ruling{Question: Question{Meeting: r.Meeting, Participant: string(piece), Topic: Ended}}).append(w)
	}
	return w
}

// appendPartitions states which partitions the log has whole, and the date, in the same way as a value. A log that does not say has all.
func appendPartitions(w pack.Writer, whole partitions, date Date) pack.Writer {
	return (&Ruling{Question: Question{Participant: strconv.FormatUint(uint64(whole), 16), Topic: Ended}, At: date}).append(w)
}

// appendProvenAt comes before appendPartitions, since earlier releases take it for such a statement, and go by the last.
func appendProvenAt(w pack.Writer, date Date) pack.Writer {
	return (&Ruling{Question: Question{Participant: "0", Topic: Ended}, Yes: true, At: date}).append(w)
}

// The participants of the statements of a proving. They come before appendProvenAt, for the same reason.
const statesLeap, statesProven = "00", "000"

func (p proving) append(w pack.Writer) pack.Writer {
	if p == (proving{}) {
		return w
	}
	w = (&Ruling{Question: Question{Participant: statesLeap, Topic: Ended}, At: p.leap}).append(w)
	return (&Ruling{Question: Question{Participant: statesProven, Topic: Ended}, At: p.proven}).append(w)
}

func (n *Node) readCommit(data []byte) (rulings []Ruling, err error) {
	r := pack.NewReader(data)
	for r.More() {
		ruling, last := readRuling(&r), len(rulings)-1
		switch {
		case ruling.Topic != Ended || ruling.Participant == "":
			rulings = append(rulings, ruling)
		case ruling.Meeting == marked && ruling.Yes:
			n.mark.Log, _ = strconv.ParseUint(ruling.Participant, 16, 64) // only a relay writes it
			n.mark.Serial = uint64(ruling.At)
		case ruling.Meeting == "" && ruling.Participant == statesLeap:
			n.disk.proving.leap = ruling.At
		case ruling.Meeting == "" && ruling.Participant == statesProven:
			n.disk.proving.proven = ruling.At
		case ruling.Meeting == "" && ruling.Yes:
			n.provenAt = ruling.At
		case ruling.Meeting == "":
			stated, _ := strconv.ParseUint(ruling.Participant, 16, 64) // or none
			n.start.kept, n.disk.date = partitions(stated), ruling.At
		case last < 0 || rulings[last].Meeting != ruling.Meeting:
		case rulings[last].At == ruling.At:
			rulings[last].Value = ruling.Participant
		case ruling.At == 0:
			rulings[last].Stamp = decodeStamp(rulings[last].Stamp.encode() + ruling.Participant)
		}
	}
	return rulings, r.Err()
}

func (d *disk) idle() bool { return !d.busy && len(d.unsaved)+len(d.owed) == 0 }

// rewrite has a snapshot written, even an empty one, and even if one is on its way.
func (n *Node) rewrite() {
	own := receipt{to: n.config.Self}
	n.disk.room, n.disk.saving = 0, slices.DeleteFunc(n.disk.saving, func(r receipt) bool { return r == own })
	n.disk.owe(own)
}

// commit leaves a log that is Lost or Blank as it is until the relay has caught up, so that a restart finds the same Past.
func (n *Node) commit(now mono.Time) mono.Time {
	d := &n.disk
	switch {
	case d.busy || n.start.past < Kept || len(d.unsaved)+len(d.owed) == 0:
		return mono.Never
	case now < d.retryAt:
		return d.retryAt
	}
	n.makeRoom()
	d.stale, d.scrubs, d.savingMark = false, d.stale, n.mark
	commit := quorum.Commit{Data: d.unsaved, Snapshot: d.room <= 0}
	d.saving, d.owed, d.unsaved, d.room = d.owed, nil, nil, d.room-len(d.unsaved)
	if commit.Snapshot {
		d.date = n.believed(now)
		commit.Data = appendPartitions(appendProvenAt(d.proving.append(n.mark.append(nil)), n.provenAt), n.word().of, d.date)
		for _, l := range n.table.lines {
			if n.held.has(l.partition) || n.leaving {
				commit.Data = appendSaved(commit.Data, &l.Ruling)
			}
		}
		for _, l := range n.table.lapsed.All() {
			if n.held.has(partitionOf(l.Meeting)) {
				commit.Data = appendSaved(commit.Data, &l.Ruling)
			}
		}
		for _, l := range n.lodged {
			commit.Data = appendSaved(commit.Data, &l.ruling)
		}
		d.room = len(commit.Data) + rewriteSlack
	} else if len(commit.Data) == 0 {
		n.Saved(now, nil)
		return mono.Never
	}
	d.busy = true
	n.config.Save(commit)
	return mono.Never
}

// Saved reports on the commit that Config.Save was given.
func (n *Node) Saved(now mono.Time, err error) {
	d := &n.disk
	receipts := d.saving
	if err != nil && d.failure == nil && !n.leaving {
		clear(n.taken)
	}
	d.busy, d.saving, d.failure = false, nil, err
	if err != nil {
		d.retryAt, d.stale = now.Add(saveRetry), d.stale || d.scrubs
		n.rewrite()
		for _, r := range receipts {
			d.owe(r)
		}
		return
	}
	d.savedMark = d.savingMark
	for _, r := range receipts {
		n.confirm(r, false)
	}
}
