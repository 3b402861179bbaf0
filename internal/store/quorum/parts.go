package quorum

import "trunkline/internal/sys/mono"

// common is what all parts of a Node use.
type common struct {
	config  *Config
	tickets ticketSource
	timer   timer
	roster  roster
	peers   peerSet
	disk    disk
}

// timer says when requests and deadlines are looked at.
type timer struct{ lastDrive, nextDrive mono.Time }

// driveBy has requests and deadlines looked at by then, or as soon after as batching allows.
func (t *timer) driveBy(then mono.Time) {
	t.nextDrive = min(t.nextDrive, max(then, t.lastDrive.Add(sendInterval)))
}
