package protocol

import (
	"cmp"
	"fmt"
	"strconv"
)

// What a client that has joined with Follows may send. docs/activity.md describes the exchange.
const (
	Post       Type = "post"      // Key, Item, maybe After and Acked; the Ack's Item has ID, At and State
	Vote       Type = "vote"      // Target, Choice, Version
	React      Type = "react"     // Reaction
	GetHistory Type = "history"   // Before; the Ack's Activity has chat lines, and Earlier
	SetState   Type = "set_state" // for hosts: Target, State, Version
	SetRules   Type = "set_rules" // for hosts: Rules, Version, maybe Was
)

// NewActivity is what the relay sends such a client: Activity.
const NewActivity Type = "activity"

// Captioner is a role that only a token has. Its holder stands in the audience, and may post captions.
const Captioner Role = "captioner"

// Limits of an Item, in bytes and options.
const (
	MaxItemText   = 900
	MaxOptionText = 100
	MaxOptions    = 10
)

// Interaction is the part of a Message that is about questions, polls, chat, captions and reactions.
type Interaction struct {
	// Follows, in a Join, asks for all that.
	Follows bool `json:"follows,omitempty"`
	// Key is drawn at random for each Post. A repeat has the same, and is then shown once.
	Key  string `json:"key,omitempty"`
	Item *Item  `json:"item,omitempty"`
	// After is the client's last Post that a relay may have taken, leaving anonymous ones out. Nobody is shown this one before that.
	After *Place `json:"after,omitempty"`
	// Acked is the last that was acknowledged, or zero, and only that one is waited for. If it is nil, that is After.
	Acked  *Place `json:"acked,omitempty"`
	Before *Place `json:"before,omitempty"`
	Target ItemID `json:"target,omitzero"`
	// Choice counts a poll's options from 1, and is 1 for an upvote. Zero takes a vote back.
	Choice   int       `json:"choice,omitempty"`
	State    ItemState `json:"state,omitempty"`
	Rules    *Rules    `json:"rules,omitempty"`
	Reaction Reaction  `json:"reaction,omitempty"`
	Activity *Activity `json:"activity,omitempty"`
	// Later, in a refusal, says that nothing was done, and that the relay will judge the request once it is in touch and has caught up.
	Later bool `json:"later,omitempty"`
	// Was has the Rules as their sender knew them. Only those that differ are then replaced.
	Was *Rules `json:"was,omitempty"`
}

// ItemID names an Item within its meeting. In JSON it is 16 hexadecimal digits.
type ItemID uint64

func (id ItemID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ItemID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ItemID) UnmarshalText(text []byte) error {
	number, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("%.20q is not the id of an item", text)
	}
	*id = ItemID(number)
	return nil
}

// Place is where an Item stands in its list.
type Place struct {
	ID ItemID `json:"id,omitzero"`
	// At is when it was posted, in Unix milliseconds.
	At uint64 `json:"at,omitempty"`
}

// Compare gives the order of a list, which is the same for everybody.
func (p Place) Compare(q Place) int { return cmp.Or(cmp.Compare(p.At, q.At), cmp.Compare(p.ID, q.ID)) }

// ItemKind says what an Item is.
type ItemKind string

// The kinds of item.
const (
	Chat     ItemKind = "chat"
	Question ItemKind = "question"
	Poll     ItemKind = "poll"
	Caption  ItemKind = "caption"
)

// ItemState is what hosts have made of an Item.
type ItemState string

// The states of an item. An Item that is ItemOpen has no State.
const (
	ItemOpen     ItemState = "open"
	ItemPending  ItemState = "pending" // a question that only hosts see, until one opens it
	ItemAnswered ItemState = "answered"
	ItemClosed   ItemState = "closed"  // a poll that takes no more votes
	ItemDeleted  ItemState = "deleted" // for good
)

// Item is a chat line, a question, a poll or a caption.
type Item struct {
	Place
	Kind ItemKind `json:"kind,omitempty"`
	// The relay fills in its author, unless it is an Anonymous question.
	Participant string   `json:"participant,omitempty"`
	Name        string   `json:"name,omitempty"`
	Anonymous   bool     `json:"anonymous,omitempty"`
	Text        string   `json:"text,omitempty"`
	Options     []string `json:"options,omitempty"`  // of a poll
	Language    string   `json:"language,omitempty"` // of a caption, as in BCP 47
	// Of is the caption that this one translates. It is deleted with that.
	Of ItemID `json:"of,omitzero"`
	// OfAt is that one's date, within a relay.
	OfAt uint64 `json:"-"`
	// Backstage keeps it from the audience for good.
	Backstage bool      `json:"backstage,omitempty"`
	State     ItemState `json:"state,omitempty"`
	// Votes has the total of each option, or a question's upvotes.
	Votes []int `json:"votes,omitempty"`
}

// Rules are what a host has set for a meeting's activity.
type Rules struct {
	// StageChat lets only hosts and speakers write in the chat.
	StageChat bool `json:"stage_chat,omitempty"`
	// SlowSeconds is the least time between two chat lines of somebody in the audience.
	SlowSeconds int `json:"slow_seconds,omitempty"`
	// Approval holds the audience's new questions until a host opens them.
	Approval bool `json:"approval,omitempty"`
	// NamedOnly refuses anonymous questions.
	NamedOnly bool `json:"named_only,omitempty"`
}

// Reaction is one of Reactions.
type Reaction string

// Reactions are all that there are. Relays count them by their places here.
var Reactions = [...]Reaction{"like", "love", "clap", "laugh", "wow", "celebrate"}

// Activity is news, or a page of what a meeting held when the client joined.
type Activity struct {
	// Begins marks the first of a connection, and Complete the last page. What has not come in between is no longer there.
	Begins   bool `json:"begins,omitempty"`
	Complete bool `json:"complete,omitempty"`
	// Older marks items from before those that the client has been sent: a page of questions,
	// or unacknowledged posts that their authors' next have overtaken.
	Older bool `json:"older,omitempty"`
	// Earlier is what to give a GetHistory as Before, if there are earlier chat lines.
	Earlier *Place `json:"earlier,omitempty"`
	// Items are new, or replace those with their ids.
	Items []Item   `json:"items,omitempty"`
	Gone  []ItemID `json:"gone,omitempty"`
	// Totals replace the Votes of items.
	Totals map[ItemID][]int `json:"totals,omitempty"`
	// Mine are the participant's own choices, on whichever connection they were made.
	Mine map[ItemID]int `json:"mine,omitempty"`
	// Reactions counts those since the last count.
	Reactions map[Reaction]int `json:"reactions,omitempty"`
	Rules     *Rules           `json:"rules,omitempty"`
	// Version is a date. The client adds the milliseconds since for its next Vote, SetState or SetRules, and goes above that.
	Version uint64 `json:"version,omitempty"`
}
