package link

import "trunkline/internal/sys/mono"

// ReadOn has a link whose lease has run out while this end stood still deliver the media that came meanwhile.
// Its tickets are spent, so nobody can send it again.
func (l *Link) ReadOn(now mono.Time) {
	if l.heard != 0 {
		l.lingers = now.Add(Lease)
	}
}
