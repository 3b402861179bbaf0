package link

import (
	"bytes"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// A relay that tells or asks all others sends a trunk hundreds of datagrams that differ in four bytes, and their answers are as
// alike. In such a rush they share packets. Each is written as its difference from the one before: how many bytes it has in
// common with that one's start, how many with its end, and those between.
const (
	// A rush is more than loneDatagrams in one rushSpan. A bundle waits no longer than bundleWait.
	loneDatagrams = 16
	rushSpan      = 20 * time.Millisecond
	bundleWait    = 5 * time.Millisecond
	// inviteFor outlasts a few lost control packets.
	inviteFor = 3 * trunkHeartbeat
	// mostBundled is the longest datagram that is worth it.
	mostBundled = maxBody / 2
)

// rushMeter counts datagrams since an instant.
type rushMeter struct {
	since     mono.Time
	datagrams int
}

// count reports whether one more is part of a rush.
func (m *rushMeter) count(now mono.Time) bool {
	if passed := now.Sub(m.since); passed >= rushSpan {
		lasts := m.datagrams > 2*loneDatagrams && passed < 2*rushSpan
		*m = rushMeter{since: now}
		if lasts {
			m.datagrams = loneDatagrams
		}
	}
	m.datagrams++
	return m.datagrams > loneDatagrams
}

type bundler struct {
	invited        bool // by the peer, as an older relay never does
	inviteUntil    mono.Time
	sent, received rushMeter
	body           pack.Writer
	last           []byte // the latest datagram in body
	due            mono.Time
}

// add reports false if the bundle is full. So it does for a datagram that is sent twice against loss.
func (b *bundler) add(datagram []byte) bool {
	var start, end int
	most := min(len(datagram), len(b.last))
	for start < most && datagram[start] == b.last[start] {
		start++
	}
	for start+end < most && datagram[len(datagram)-1-end] == b.last[len(b.last)-1-end] {
		end++
	}
	more := b.body.Uint(uint64(start)).Uint(uint64(end)).Bytes(datagram[start : len(datagram)-end])
	if len(b.body) > 0 && (len(more) > maxBody || bytes.Equal(datagram, b.last)) {
		return false
	}
	b.body, b.last = more, append(b.last[:0], datagram...)
	return true
}

// bundles reports whether a datagram that is to be sent now had better wait for others.
func (l *Link) bundles(now mono.Time, datagram []byte) bool {
	return l.bundler.invited && len(datagram) <= mostBundled && l.bundler.sent.count(now)
}

// noteLone takes a datagram that has come by itself. After a rush of those, the next control packets ask for bundles.
func (l *Link) noteLone(now mono.Time, datagram []byte) {
	if b := &l.bundler; l.trunk && len(datagram) <= mostBundled && b.received.count(now) {
		b.inviteUntil = now.Add(inviteFor)
	}
}

func (l *Link) bundle(now mono.Time, datagram []byte) {
	b := &l.bundler
	if len(b.body) > 0 && b.add(datagram) {
		return
	}
	l.sendBundle(now)
	b.add(datagram)
	b.due = now.Add(bundleWait)
	l.wakeAt(b.due)
}

func (l *Link) flushBundle(now mono.Time) {
	if now >= l.bundler.due {
		l.sendBundle(now)
	} else if len(l.bundler.body) > 0 {
		l.wakeAt(l.bundler.due)
	}
}

func (l *Link) sendBundle(now mono.Time) {
	if b := &l.bundler; len(b.body) > 0 {
		l.transmit(now, l.begin(wire.Bundle), b.body)
		b.body, b.last = b.body[:0], b.last[:0]
	}
}

func (l *Link) receiveBundle(now mono.Time, body []byte) {
	var last, next []byte
	for r := pack.NewReader(body); r.More(); last, next = next, last {
		start := r.UintUpTo(uint64(len(last)))
		end, between := r.UintUpTo(uint64(len(last))-start), r.Bytes()
		if !r.OK() {
			return
		}
		next = append(append(append(next[:0], last[:start]...), between...), last[uint64(len(last))-end:]...)
		l.handler.Datagram(now, bytes.Clone(next))
	}
}
