package hosts

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"sync"
)

// board gathers one observation on a topic from every host, and hands each of them all of those.
// The first host does the gathering.
type board struct {
	rounds mailboxes[string, map[int][]byte]

	mutex   sync.Mutex // guards what follows
	peers   map[int]*gob.Encoder
	partial map[string]map[int][]byte
}

// note has observations in JSON, by host: one on its way to the first host, and all on the way back.
type note struct {
	Topic  string
	Bodies map[int][]byte
}

func (g *Group) openBoard(ctx context.Context) error {
	conns, err := g.Spokes(ctx, forNotes)
	g.board.peers, g.board.partial = map[int]*gob.Encoder{}, map[string]map[int][]byte{}
	for host, conn := range conns {
		g.board.peers[host] = gob.NewEncoder(conn)
	}
	for host, conn := range conns {
		go g.readNotes(host, gob.NewDecoder(conn))
	}
	return err
}

func (g *Group) readNotes(host int, decoder *gob.Decoder) {
	for {
		var n note
		switch err := decoder.Decode(&n); {
		case err != nil:
			g.Lose(host, err)
			return
		case host == First:
			g.board.rounds.put(n.Topic, n.Bodies)
		default:
			g.pin(n.Topic, host, n.Bodies[host])
		}
	}
}

// pin adds a host's observation to a topic, and passes on what this host is to pass on.
func (g *Group) pin(topic string, host int, body []byte) {
	b := &g.board
	b.mutex.Lock()
	defer b.mutex.Unlock()
	bodies := b.partial[topic]
	if bodies == nil {
		bodies = map[int][]byte{}
	}
	bodies[host] = body
	if g.Self == First && len(bodies) < g.Count() {
		b.partial[topic] = bodies
		return
	}
	delete(b.partial, topic)
	for peer, encoder := range b.peers {
		if err := encoder.Encode(note{topic, bodies}); err != nil {
			g.Lose(peer, err)
		}
	}
	if g.Self == First {
		b.rounds.put(topic, bodies)
	}
}

// Share tells this host's observation on a topic, and returns every host's once all have told
// theirs. A topic is used once.
func Share[T any](ctx context.Context, g *Group, topic string, mine T) ([]T, error) {
	body, err := json.Marshal(mine)
	if err != nil {
		return nil, err
	}
	g.pin(topic, g.Self, body)
	bodies, err := g.board.rounds.take(ctx, g.life, topic)
	all := make([]T, g.Count())
	for host := 0; host < len(all) && err == nil; host++ {
		err = json.Unmarshal(bodies[host], &all[host])
	}
	if err != nil {
		return nil, fmt.Errorf("wait for the hosts' %s: %w", topic, err)
	}
	return all, nil
}

// Leave waits until every host is about to leave, and closes the group.
func (g *Group) Leave(ctx context.Context) error {
	defer g.Close()
	if _, err := Share(ctx, g, "end", true); err != nil {
		return err
	}
	// A host that left at once could be missed by one that has not yet heard that all are done.
	// This round holds it until all have, and may itself be cut short.
	_, _ = Share(ctx, g, "farewell", true)
	return nil
}
