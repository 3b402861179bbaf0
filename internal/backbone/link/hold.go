package link

import "trunkline/internal/sys/mono"

// Hold keeps media and its repairs in the queue until the peer is heard again, and a little longer. By then the peer
// has heard this end too, and has dismissed the link or will not.
func (l *Link) Hold() { l.heldUntil = mono.Never }

func (l *Link) release(now mono.Time) {
	if l.heldUntil == mono.Never {
		l.heldUntil = now.Add(l.LeastRTT()/2 + pingEvery)
		l.wakeAt(l.heldUntil)
	}
}

// Dismiss has each control packet ask the peer to close the link, so that the first to get through does. Until then the link still delivers.
func (l *Link) Dismiss() { l.dismissed = true }
