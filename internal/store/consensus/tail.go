package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// maxTail is some seconds of a busy log.
const maxTail = 512

// tailed is a replica with the last entries of its snapshot, which are only in memory. Without them a follower that
// has lost one needs a snapshot, and is behind again by the time that it has that.
type tailed struct {
	*replica
	tail []*raftpb.Entry // the first gives only its term
}

func (t *tailed) add(committed []*raftpb.Entry) {
	t.tail = append(t.tail, committed...)
	t.tail = t.tail[max(0, len(t.tail)-maxTail):]
}

func (t *tailed) FirstIndex() (uint64, error) {
	if len(t.tail) == 0 {
		return t.replica.FirstIndex()
	}
	return t.tail[0].GetIndex() + 1, nil
}

func (t *tailed) Term(index uint64) (uint64, error) {
	if first, _ := t.FirstIndex(); index+1 >= first && index < t.snapshot.Index {
		return t.tail[index+1-first].GetTerm(), nil
	}
	return t.replica.Term(index)
}

// Entries gives one of the tail at a time, since only messages need those.
func (t *tailed) Entries(from, to, maxSize uint64) ([]*raftpb.Entry, error) {
	if first, _ := t.FirstIndex(); from >= first && from <= t.snapshot.Index {
		return slices.Clone(t.tail[from+1-first:][:1]), nil
	}
	return t.replica.Entries(from, to, maxSize)
}
