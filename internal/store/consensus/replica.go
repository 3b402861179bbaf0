package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
)

// replica is all that a relay saves. It is the library's raft.Storage.
type replica struct {
	snapshot     Snapshot
	entries      []*raftpb.Entry // those after it
	term, vote   uint64
	incarnations incarnations
}

// incarnations has the highest that each voter is known to have taken.
type incarnations map[cluster.RelayID]uint64

// An incarnation has an index at which its relay was a voter above indexShift. So it rises even though former voters' are forgotten.
const indexShift = 16

func (all incarnations) append(w pack.Writer) pack.Writer {
	w = w.Uint(uint64(len(all)))
	for _, id := range slices.Sorted(maps.Keys(all)) {
		w = w.Uint32(uint32(id)).Uint(all[id])
	}
	return w
}

func readIncarnations(r *pack.Reader) incarnations {
	all := incarnations{}
	for range r.Count() {
		id := cluster.RelayID(r.Uint32())
		all[id] = r.Uint()
	}
	return all
}

// outdated reports whether an incarnation is that of a voter that has since been removed.
func (l *replica) outdated(id cluster.RelayID, incarnation uint64) bool {
	return incarnation>>indexShift <= l.snapshot.Index && !slices.Contains(l.snapshot.Voters, id)
}

// install keeps the entries after a snapshot if they follow from it.
func (l *replica) install(s Snapshot) {
	if term, err := l.Term(s.Index); err == nil && term == s.Term {
		l.entries = l.entries[s.Index-l.snapshot.Index:]
	} else {
		l.entries = nil
	}
	l.snapshot = s
	maps.DeleteFunc(l.incarnations, l.outdated)
}

// raiseTerm counts the vote of a higher term as spent.
func (l *replica) raiseTerm(term uint64, self cluster.RelayID) {
	if term > l.term {
		l.term, l.vote = term, uint64(self)
	}
}

func (l *replica) lastIndex() uint64 { return l.snapshot.Index + uint64(len(l.entries)) }

// compareLogs is Raft's order of being up to date.
func compareLogs(a, b *replica) int {
	aTerm, _ := a.Term(a.lastIndex())
	bTerm, _ := b.Term(b.lastIndex())
	return cmp.Or(cmp.Compare(aTerm, bTerm), cmp.Compare(a.lastIndex(), b.lastIndex()))
}

// configurations lists the voters at the snapshot, and after each later change.
func (l *replica) configurations() [][]cluster.RelayID {
	all := [][]cluster.RelayID{l.snapshot.Voters}
	for _, entry := range l.entries {
		if change := changeIn(entry); change != nil {
			all = append(all, changed(all[len(all)-1], change))
		}
	}
	return all
}

// changeIn is nil for an entry that changes no voter.
func changeIn(entry *raftpb.Entry) *raftpb.ConfChange {
	change := new(raftpb.ConfChange)
	if entry.GetType() != raftpb.EntryConfChange || proto.Unmarshal(entry.GetData(), change) != nil {
		return nil
	}
	return change
}

func changed(voters []cluster.RelayID, change *raftpb.ConfChange) []cluster.RelayID {
	id := cluster.RelayID(change.GetNodeId())
	voters = slices.DeleteFunc(slices.Clone(voters), func(voter cluster.RelayID) bool { return voter == id })
	if change.GetType() == raftpb.ConfChangeAddNode {
		voters = append(voters, id)
	}
	return voters
}

func (l *replica) append(w pack.Writer) pack.Writer {
	w = l.incarnations.append(l.snapshot.append(w).Uint(l.term).Uint(l.vote)).Uint(uint64(len(l.entries)))
	for _, entry := range l.entries {
		w = w.Uint(entry.GetTerm()).Byte(byte(entry.GetType())).Bytes(entry.GetData())
	}
	return w
}

func readReplica(r *pack.Reader) replica {
	l := replica{snapshot: readSnapshot(r), term: r.Uint(), vote: r.Uint(), incarnations: readIncarnations(r)}
	for range r.Count() {
		l.entries = append(l.entries, &raftpb.Entry{
			Index: new(l.lastIndex() + 1), Term: new(r.Uint()), Type: raftpb.EntryType(r.Byte()).Enum(), Data: slices.Clone(r.Bytes()),
		})
	}
	return l
}

func (l *replica) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	voters := new(raftpb.ConfState)
	for _, id := range l.snapshot.Voters {
		voters.Voters = append(voters.Voters, uint64(id))
	}
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.snapshot.Index)}, voters, nil
}

// Entries gives a message only one.
func (l *replica) Entries(from, to, maxSize uint64) ([]*raftpb.Entry, error) {
	first := l.snapshot.Index + 1
	if from < first {
		return nil, raft.ErrCompacted
	}
	if maxSize <= MaxCommand {
		to = min(to, from+1)
	}
	return slices.Clip(l.entries[from-first : to-first]), nil
}

func (l *replica) Term(index uint64) (uint64, error) {
	switch {
	case index < l.snapshot.Index:
		return 0, raft.ErrCompacted
	case index == l.snapshot.Index:
		return l.snapshot.Term, nil
	case index > l.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.snapshot.Index-1].GetTerm(), nil
}

func (l *replica) LastIndex() (uint64, error) { return l.lastIndex(), nil }

func (l *replica) FirstIndex() (uint64, error) { return l.snapshot.Index + 1, nil }

// Snapshot has no data, since it is never sent.
func (l *replica) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.snapshot.Index), Term: new(l.snapshot.Term)}}, nil
}
