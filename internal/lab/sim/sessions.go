package sim

import (
	"io"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/quorum"
	"trunkline/internal/store/session"
)

func (p *process) startSessions(random io.Reader) {
	h := p.host
	config := session.Config{
		Layout: p.cluster.Layout, Self: h.ID, Keys: []cluster.Key{{}},
		Send: p.sender(sessionChannel), Reaches: func(id cluster.RelayID) bool { return p.cascade.Mesh.Reaches(id) },
	}
	p.sessions = must(session.New(config, session.Driver{
		Now: p.now, Random: random, Wake: p.wakeSoon,
		Save: func(commit quorum.Commit) {
			p.save(quorum.Commit{Data: slices.Clone(commit.Data), Snapshot: commit.Snapshot})
		},
		Malformed: func(_ cluster.RelayID, err error) {
			h.violate(KeepsRunning, "%s got a bad session datagram: %v", h.Name, err)
		},
	}, h.disk))
}

func (p *process) sessionsReady() bool {
	select {
	case <-p.sessions.Ready():
		return true
	default:
		return false
	}
}

type sessionStore struct{ *session.Store }

func (s sessionStore) Create(meeting string, events session.Events) signalling.Session {
	return s.Store.Create(meeting, events)
}

func (s sessionStore) Resume(token, meeting string, events session.Events, done func(session.State, error)) (signalling.Session, error) {
	return s.Store.Resume(token, meeting, events, done)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
