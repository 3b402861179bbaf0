package consensus

import (
	"cmp"
	"errors"
	"hash/crc32"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
)

var errMalformed = errors.New("a malformed copy of the cluster's log")

// Version orders snapshots.
type Version struct {
	// Generation counts the foundings, and Log is drawn at each.
	Generation, Log uint64
	Index, Term     uint64
	Sum             uint32 // of the state, which differs at one index only after too many disks were lost
}

// After reports whether v is the newer.
func (v Version) After(other Version) bool {
	return cmp.Or(cmp.Compare(v.Generation, other.Generation), cmp.Compare(v.Index, other.Index), cmp.Compare(v.Term, other.Term),
		cmp.Compare(v.Log, other.Log), cmp.Compare(v.Sum, other.Sum)) > 0
}

func (v Version) sameLog(other Version) bool {
	return v.Generation == other.Generation && v.Log == other.Log
}

func (v Version) append(w pack.Writer) pack.Writer {
	return w.Uint(v.Generation).Uint(v.Log).Uint(v.Index).Uint(v.Term).Uint32(v.Sum)
}

func readVersion(r *pack.Reader) Version {
	return Version{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint32()}
}

// Snapshot is the outcome of a log up to a committed index. It is not changed once made.
type Snapshot struct {
	Version
	Voters []cluster.RelayID
	State  []byte
}

func newSnapshot(version Version, voters []cluster.RelayID, state []byte) Snapshot {
	s := Snapshot{Voters: slices.Sorted(slices.Values(voters)), State: state}
	version.Sum = crc32.ChecksumIEEE(s.append(nil))
	s.Version = version
	return s
}

func (s Snapshot) append(w pack.Writer) pack.Writer {
	w = s.Version.append(w).Uint(uint64(len(s.Voters)))
	for _, voter := range s.Voters {
		w = w.Uint32(uint32(voter))
	}
	return w.Bytes(s.State)
}

func readSnapshot(r *pack.Reader) Snapshot {
	s := Snapshot{Version: readVersion(r)}
	for range r.Count() {
		s.Voters = append(s.Voters, cluster.RelayID(r.Uint32()))
	}
	s.State = slices.Clone(r.Bytes())
	return s
}

// Successor begins a log with the same voters, which comes before any that Found has begun, or that has a commit.
func (s Snapshot) Successor(state []byte) Snapshot {
	return newSnapshot(Version{Generation: 1, Log: s.Generation<<24 + s.Index, Index: 1, Term: 1}, s.Voters, state)
}

// Marshal encodes it for a relay that has no link yet.
func (s Snapshot) Marshal() []byte { return s.append(nil) }

// ParseSnapshot undoes Marshal.
func ParseSnapshot(data []byte) (Snapshot, error) {
	r := pack.NewReader(data)
	if s := readSnapshot(&r); r.OK() {
		return s, nil
	}
	return Snapshot{}, errMalformed
}
