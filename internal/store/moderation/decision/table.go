package decision

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/rpc"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// A voter that has missed rulings below the floor pulls a table from one that has them. If none has, the log is new, or
// disks were lost or restored. The leader then gathers every voter's table, once each has caught up with the replicas.

const (
	// floorLag lets a ruling's pushes end, and a voter that lags catch up, while the log still has it.
	floorLag = time.Second
	// remembered is how long the log knows that a request was done.
	remembered = 2 * MaxPatience
	// pullPatience is how long a voter may be silent at first.
	pullPatience = time.Second
)

// table is how much of the log this relay's ledger has.
type table struct {
	kept bool // it votes, or is to
	// The ledger has learnt the batches above from, up to seen, since this relay last missed one.
	from, seen uint64
	pulling    bool
	pullAt     mono.Time
	turn       int
}

// follow gives the ledger what has been committed.
func (n *Node) follow(now mono.Time) {
	snapshot, t := n.log.Snapshot(), &n.table
	kept := slices.Contains(snapshot.Voters, n.config.Self) || slices.Contains(n.view.Voters, n.config.Self)
	if n.lookedAt == 0 {
		return // it may not know that it is to vote
	}
	if snapshot.Log != n.version.Log || !kept {
		t.from, t.seen = 0, 0
	}
	if snapshot.Version != n.version {
		n.version, n.state = snapshot.Version, parseState(snapshot.State)
	}
	t.kept = kept
	n.config.Ledger.KeepAll(kept)
	if kept && t.seen < n.state.last {
		if t.seen < n.state.floor {
			t.from = n.state.floor
		}
		for _, r := range n.state.records {
			if r.serial > t.seen {
				n.config.Ledger.Learn(now, rulingsIn(r.rulings))
			}
		}
		t.seen = n.state.last
		n.raiseMark(n.config.Ledger.Mark())
	}
	n.followOffice(now)
}

// raiseMark takes a mark that is true of the ledger, and reports whether it reaches what has been seen since.
func (n *Node) raiseMark(m ledger.Mark) bool {
	reaches := n.table.kept && n.serialOf(m) >= max(1, n.table.from)
	if reaches {
		m.Serial = max(m.Serial, n.table.seen, n.serialOf(n.config.Ledger.Mark()))
		n.config.Ledger.SetMark(m)
	}
	return reaches
}

// serialOf is zero for a mark of another log.
func (n *Node) serialOf(m ledger.Mark) uint64 {
	if m.Log != n.version.Log {
		return 0
	}
	return m.Serial
}

// complete reports whether the ledger has every ruling of this relay's snapshot.
func (n *Node) complete() bool { return n.serialOf(n.config.Ledger.Mark()) >= max(1, n.state.last) }

// MissesNothing reports whether the ledger has every decision so far, as one of two voters can tell by itself.
func (n *Node) MissesNothing() bool {
	utmost, known := n.log.Utmost()
	return known && n.complete() && parseState(utmost).last == n.state.last
}

// pull asks the other voters in turn, the leader first.
func (n *Node) pull(now mono.Time) {
	t, l, voters := &n.table, n.leader, n.log.Snapshot().Voters
	if !t.kept || t.pulling || now < t.pullAt || len(voters) == 0 || n.complete() {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(voters), func(id cluster.RelayID) bool {
		return id == n.config.Self || !n.isMember(id) || l != nil && l.gathered[id]
	})
	awaited := len(sources)
	sources = slices.DeleteFunc(sources, func(id cluster.RelayID) bool { return !n.reaches(id) })
	if l != nil && n.config.Ledger.HasAll() && (awaited == 0 || n.state.floor == 0 && len(sources) == 0) { // a new log has nothing of its own yet
		n.raiseMark(ledger.Mark{Log: n.version.Log, Serial: n.state.last})
		return
	}
	if len(sources) == 0 {
		return
	}
	t.turn++
	from := sources[t.turn%len(sources)]
	if leader := n.log.Leader(); t.turn%2 == 1 && slices.Contains(sources, leader) {
		from = leader
	}
	question := pack.Writer{askTable}.Uint64(n.version.Log).Uint(max(1, t.from)).Bool(l != nil).Bytes(n.config.Ledger.Summary(""))
	t.pulling = true
	n.endpoint.Ask(now, rpc.Call{Peer: from, ID: n.config.Random.Uint64()}, rpc.Question{
		Text: func() []byte { return question }, Patience: pullPatience, Stretches: true,
		Done: func(now mono.Time, packed rpc.Packed, _ error) { n.takeTable(now, from, l, packed) },
	})
}

// giveTable is empty unless this relay's is of use.
func (n *Node) giveTable(r *pack.Reader) []byte {
	log, least, gathers, summary := r.Uint64(), r.Uint(), r.Bool(), r.Bytes()
	m := n.config.Ledger.Mark()
	if !r.OK() || (m.Log != log || m.Serial < least) && (!gathers || log != n.version.Log || !n.config.Ledger.HasAll()) { // an earlier log could still add to it
		return nil
	}
	return ledger.AppendRulings(pack.Writer{}.Uint64(m.Log).Uint(m.Serial), n.config.Ledger.Differences("", summary))
}

func (n *Node) takeTable(now mono.Time, from cluster.RelayID, asker *leader, packed rpc.Packed) {
	t := &n.table
	text, err := packed.Unpack()
	r := pack.NewReader(text)
	m, rulings := ledger.Mark{Log: r.Uint64(), Serial: r.Uint()}, ledger.ReadRulings(&r)
	t.pulling = false
	if err != nil || !r.OK() || !t.kept {
		t.pullAt = now.Add(busyLook)
		return
	}
	n.config.Ledger.Learn(now, rulings)
	if !n.raiseMark(m) && asker != nil {
		asker.gathered[from] = true
	}
}

// stamp is when a leader first saw a batch committed.
type stamp struct {
	serial uint64
	at     mono.Time
}

func (l *leader) stamp(now mono.Time, serial uint64) {
	if len(l.stamps) == 0 || l.stamps[len(l.stamps)-1].serial < serial {
		l.stamps = append(l.stamps, stamp{serial, now})
	}
	for len(l.stamps) > 1 && now.Sub(l.stamps[1].at) >= 2*remembered {
		l.stamps = l.stamps[1:]
	}
}

// serialBefore is that of the last batch of some age. It moves in steps of floorLag, since each step may take an entry of its own.
func (l *leader) serialBefore(now mono.Time, age time.Duration) (serial uint64) {
	for _, s := range l.stamps {
		if s.at.Add(age).Ceil(floorLag) <= now {
			serial = s.serial
		}
	}
	return serial
}

// nextBatch has no rulings yet.
func (n *Node) nextBatch(now mono.Time) batch {
	l, voters := n.leader, n.log.Snapshot().Voters
	saved := make([]uint64, len(voters))
	for i, id := range voters {
		saved[i] = n.serialOf(n.reportOf(id).saved)
	}
	slices.Sort(saved)
	b := batch{floor: min(saved[(len(saved)-1)/2], 1)}
	if l.decides {
		b.era, b.floor, b.forget = n.view.Era, min(saved[(len(saved)-1)/2], l.serialBefore(now, floorLag)), l.serialBefore(now, remembered)
	}
	return b
}

func (n *Node) changesState(b batch) bool {
	s := &n.state
	return b.era > s.era || b.floor > s.floor || len(s.records) > 0 && s.records[0].serial <= min(b.forget, s.floor)
}
