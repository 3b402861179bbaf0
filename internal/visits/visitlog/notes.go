package visitlog

import (
	"maps"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A Note is stored as the Arrival of a void entry with no serial, which earlier releases pass over.

const (
	noteRole protocol.Role = "note"
	// notedFor is how long a relay leaves it at one note for a viewer of a recording.
	notedFor = time.Hour
	// maxAddress is in bytes, as for an office's name, whose place it takes.
	maxAddress = 128
)

// Note says whose address that is, or that they have watched a recording.
type Note struct {
	Participant, Name, Address string
	// Recording is when the one began that they have watched At a time, or else zero.
	Recording, At time.Time
}

func (n Note) entry() Entry {
	a := &Arrival{Participant: n.Participant, Name: n.Name, Role: noteRole, From: n.At, Joined: n.At}
	if len(n.Address) <= maxAddress {
		a.Office = n.Address
	}
	if !n.Recording.IsZero() {
		a.Incarnation, a.Joined = 1, n.Recording
	}
	return Entry{Void: true, Arrival: a}
}

// Note gives the one that an entry has, if any.
func (e *Entry) Note() (n Note, is bool) {
	a := e.Arrival
	if !e.Void || a == nil || a.Role != noteRole {
		return n, false
	}
	n = Note{Participant: a.Participant, Name: a.Name, Address: a.Office, At: a.From}
	if a.Incarnation > 0 {
		n.Recording = a.Joined
	}
	return n, true
}

// viewing is of one recording, by one person.
type viewing struct {
	meeting, participant string
	recording            int64
}

// Watched notes that somebody is sent some of a recording. A repeat costs little.
func (l *Log) Watched(meeting string, n Note) {
	key := viewing{meeting, n.Participant, n.Recording.UnixMilli()}
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, noted := l.viewings[key]; noted {
		return
	}
	l.viewings[key], n.At = mono.Now(), l.config.Date()
	if l.writers[meeting] == nil {
		l.writers[meeting] = &writer{open: map[uint64]*connection{}}
		l.follow(meeting)
	}
	w := l.writers[meeting]
	w.entries = append(w.entries, n.entry())
}

func (l *Log) forgetViewings(now mono.Time) {
	maps.DeleteFunc(l.viewings, func(_ viewing, at mono.Time) bool { return now.Sub(at) >= notedFor })
}
