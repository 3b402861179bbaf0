package activity

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"trunkline/internal/activity/board"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
)

// A vote is saved under a keyed hash of its meeting and participant, so that a disk does not show whose it is.
// Each item names its key, or a change of keys would give everybody a second vote. Stored items may name none.

// roll is one way of naming a meeting's voters.
type roll struct {
	generation uint64
	key        cluster.Key // zero for a plain hash
}

func keyed(key cluster.Key, parts ...string) uint64 {
	var w pack.Writer
	for _, part := range parts {
		w = w.Text(part)
	}
	mac := hmac.New(sha256.New, key[:])
	mac.Write(w)
	return max(1, binary.BigEndian.Uint64(mac.Sum(nil)))
}

func idOfKey(key cluster.Key) board.KeyID {
	return board.KeyID(keyed(key, "the id of a key for votes"))
}

func (l roll) voter(who *Who) board.Voter {
	topic := Meeting{who.Meeting.Name, l.generation}.topic()
	if l.key == (cluster.Key{}) {
		return board.Voter(hash(topic, who.Participant))
	}
	return board.Voter(keyed(l.key, "a voter", topic, who.Participant))
}

// keyForVotes is the one that a new item names. It is none while a relay would go by the plain hash all the same.
func (n *Node) keyForVotes() board.KeyID {
	if n.config.Keys == nil || n.config.Older != nil && n.config.Older() {
		return 0
	}
	return idOfKey(n.config.Keys()[0])
}

// findKey reports false for one that has been retired.
func (n *Node) findKey(id board.KeyID) (_ cluster.Key, found bool) {
	if id != 0 && n.config.Keys != nil {
		for _, key := range n.config.Keys() {
			if idOfKey(key) == id {
				return key, true
			}
		}
	}
	return cluster.Key{}, id == 0
}

// rolls are all under which the room's people may have voted.
func (r *room) rolls() []roll {
	own := meetingOf(r.topic).Generation
	rolls := []roll{{generation: own}}
	for _, generation := range r.board.Births() {
		rolls = append(rolls, roll{generation: generation})
	}
	for _, id := range r.board.Keys() {
		if key, found := r.node.findKey(id); found {
			rolls = append(rolls, roll{own, key})
		}
	}
	return rolls
}

func (r *room) votesOf(who *Who) (votes []board.Vote) {
	for _, l := range r.rolls() {
		votes = slices.Concat(votes, r.board.Votes(l.voter(who)))
	}
	return votes
}

// voters has the room's people under all their names.
func (r *room) voters() map[board.Voter]*person {
	rolls, voters := r.rolls(), map[board.Voter]*person{}
	for _, p := range r.people {
		for _, l := range rolls {
			if p.voters[l] == 0 {
				p.voters[l] = l.voter(&p.members[0].Who)
			}
			voters[p.voters[l]] = p
		}
	}
	return voters
}
