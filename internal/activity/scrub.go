package activity

import (
	"slices"
	"time"

	"trunkline/internal/activity/board"
)

// scrubBytes is how much of its log a relay rewrites for deletions in each expireEvery, on average. Acknowledgements wait meanwhile.
const scrubBytes = 16 << 20

// scrub takes the words of deleted items off the disk. An item that was carried is in several generations, and deleted in one.
func (n *Node) scrub(topics []string) {
	for _, topic := range topics {
		n.fetchDeletions(topic)
	}
	if n.now < n.scrubAt {
		return
	}
	changed, version := n.streams.Changes(n.scrubbed)
	n.scrubbed = version
	deleted := map[string]board.Deletions{}
	for _, id := range changed {
		deleted[meetingOf(id.Topic).Name] = board.Deletions{}
	}
	topics = slices.DeleteFunc(slices.Clone(topics), func(topic string) bool { return deleted[meetingOf(topic).Name] == nil })
	for _, topic := range topics {
		ofName := deleted[meetingOf(topic).Name]
		for _, head := range n.streams.Heads(topic) {
			for _, record := range n.streams.Read(head.ID, 0) {
				ofName.Note(record)
			}
		}
	}
	for _, topic := range topics {
		if ofName := deleted[meetingOf(topic).Name]; len(ofName) > 0 && n.streams.Blank(topic, ofName.Blank) {
			n.scrubAt = n.now.Add(expireEvery * time.Duration(n.streams.Size()/scrubBytes))
		}
	}
}

// fetchDeletions follows a meeting again that the relay has served and still holds some of, if that has been written to since.
func (n *Node) fetchDeletions(topic string) {
	if n.streams.Keeps() {
		return
	}
	holds, behind := false, false
	for _, head := range n.streams.Heads(topic) {
		holds, behind = holds || head.End > head.First, behind || head.Behind
	}
	if holds && behind {
		n.room(n.now, topic)
	}
}
