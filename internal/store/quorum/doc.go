// Package quorum replicates small records, each with one writer at a time, with no leader. It is a
// state machine: it has no clock, socket, disk, goroutine or lock.
//
// Each record is a Paxos register in a Cell. Its holder writes under an epoch, and a write is done
// when a majority has it on disk. A new holder first has a majority promise a higher epoch, which
// fences the old one and reveals the newest write. A Node plays both parts: its proposer has the holders (holder.go),
// and its acceptor is the member (member.go). The acceptor knows nothing of the proposer.
//
// Disks are not trusted to be current, so a member counts only once it has merged from others
// (recovery.go), or from the last other one in the file (pledge.go). If too many are lost, their records can only end (loss.go).
// Records whose holder stops renewing them expire, and are then forgotten (forget.go). An end is not (ended.go).
// So a holder whose client has stayed is stopped only by an end or a later holder (verdict.go).
// While its cell is out of reach it waits, and new records go to another (outage.go). Members that leave hand their last copies off (handoff.go).
//
// # The log
//
// Package disklog frames the log, which is rewritten at each start and when it has grown. In format 1, fields with no width
// in bits are unsigned varints, and times are milliseconds of age.
//
//	a frame's data  the relay's age, then records
//	record          key:128, cell, promised epoch, keep until, epoch, version, expires, ended:8, rank, value length, value
//	cell            membership epoch, or 2³² − 1 for a stand-in, or 2³² − 2 for a copy; size:8, a relay id:32 for each member
//	epoch           counter, bid
//
// A session's rank is its view's version. A record whose key is zero marks the log of a relay that has not been refilled yet.
// A record with the highest epoch was lost. An ended record with a value was moved, and the value is the key and cell of its
// copy. After 18 zero bytes, those are only for a client that restates its session, which it must do within 4.6 s.
// With nothing after the zeros, a resume could not go on.
//
// A record with a value and version 0 is a note. Its rank says what the value is:
//
//  1. A counter that orders changes, and 256 ended bits. Bit N, lowest first, is for the key that has N as its first byte,
//     and then the note's first 15. With its last bit flipped, that key says that a record was copied away from its cell. With an
//     incarnation XORed into bytes 8 to 11, it says that a later incarnation is in use; with the last bit but one flipped
//     as well, that this incarnation made the copy.
//  2. The age before which records may have been forgotten. Without this note, that is the frame's age.
//  3. Relay ids:32 whose records this log has had in full.
//  4. Those of them that it has on the word of others.
//  5. The last copy of a member that has left, whose id is the cell's epoch: its boot:32, and the record with no value.
//     With a boot of zero, it is what a member had when the record was lost.
//  6. That copy's value.
package quorum
