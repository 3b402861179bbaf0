package activity

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"trunkline/internal/activity/board"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/protocol"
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

// blank is a person's vote with nothing but their names.
func (l roll) blank(who *Who) board.Vote {
	v := board.Vote{Voter: l.voter(who)}
	if l.key != (cluster.Key{}) {
		v.Alias = uint64(roll{generation: l.generation}.voter(who)) ^ pad(l.key, v.Voter)
	}
	return v
}

// pad encrypts one voter's alias, which never changes.
func pad(key cluster.Key, voter board.Voter) uint64 {
	return keyed(key, "an alias", string(pack.Writer{}.Uint64(uint64(voter))))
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

func (r *room) votesOf(who *Who) []board.Vote {
	var names []board.Voter
	for _, l := range r.rolls() {
		names = append(names, l.voter(who))
	}
	return r.votesUnder(slices.Values(names))
}

// votesUnder gives one person's newest vote on each item.
func (r *room) votesUnder(names iter.Seq[board.Voter]) (votes []board.Vote) {
	for name := range names {
		votes = append(votes, r.board.Votes(name)...)
	}
	slices.SortFunc(votes, newestFirst)
	return slices.CompactFunc(votes, func(a, b board.Vote) bool { return a.Target == b.Target })
}

func newestFirst(a, b board.Vote) int { return cmp.Or(cmp.Compare(a.Target, b.Target), b.Compare(a)) }

// mergeVoters takes back the older vote of whoever has voted under two names, on relays that had opened an item unknown to each other.
// It writes that down, so the total is right in every release, and after the key is retired. The newer goes along, since it may be unsaved.
func (r *room) mergeVoters() {
	votes := r.board.TakeDisputed()
	if len(votes) == 0 || r.hasRoom(useHosting) != nil {
		return
	}
	slices.SortFunc(votes, newestFirst)
	type ballot struct {
		item  protocol.ItemID
		plain board.Voter
	}
	rolls, newest := r.rolls(), map[ballot]board.Vote{}
	for _, v := range votes {
		for _, plain := range plainNames(v, rolls) {
			stands, found := newest[ballot{v.Target, plain}]
			if !found {
				newest[ballot{v.Target, plain}] = v
			} else if v.Choice != 0 && v.Voter != stands.Voter {
				stands.At++
				v.Stamp, v.Choice = stands.Stamp, 0
				r.write(new(request), &board.Record{At: v.At, Votes: []board.Vote{stands, v}})
			}
		}
	}
}

// plainNames has the plain name of a vote's person, and nonsense for each key that the vote is not under.
func plainNames(v board.Vote, rolls []roll) (names []board.Voter) {
	if v.Alias == 0 {
		return []board.Voter{v.Voter}
	}
	for _, l := range rolls {
		if l.key != (cluster.Key{}) {
			names = append(names, board.Voter(v.Alias^pad(l.key, v.Voter)))
		}
	}
	return names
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
