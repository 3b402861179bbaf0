package activity

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"trunkline/internal/activity/board"
	"trunkline/protocol"
)

// A key is long enough that nobody can guess it from its item's id.
const leastKey, mostKey = 16, 64

var languageTag = regexp.MustCompile(`^[A-Za-z]{2,3}(-[A-Za-z0-9]{1,8}){0,3}$`)

// IsLanguage reports whether a caption may have a tag.
func IsLanguage(tag string) bool { return languageTag.MatchString(tag) }

// clean makes a text valid UTF-8 whose only control character is the newline, with no space around it.
func clean(text string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		switch {
		case r == '\t':
			return ' '
		case r != '\n' && unicode.IsControl(r):
			return -1
		}
		return r
	}, text))
}

// draft takes from a request only what its author may decide.
func draft(q *request) (item protocol.Item, why *refusal) {
	if q.Item == nil || len(q.Key) < leastKey || len(q.Key) > mostKey {
		return item, refuse(protocol.BadRequest, "a post needs an item, and a random key of %d to %d bytes", leastKey, mostKey)
	}
	given := q.Item
	item = protocol.Item{Kind: given.Kind, Text: clean(given.Text), Anonymous: given.Anonymous, Backstage: given.Backstage || q.who.Backstage}
	switch item.Kind {
	case protocol.Chat, protocol.Question:
	case protocol.Poll:
		item.Options, why = options(given.Options)
	case protocol.Caption:
		item.Language, item.Of, item.Backstage = strings.ToLower(given.Language), given.Of, item.Backstage || q.who.Held
		if !IsLanguage(given.Language) {
			why = refuse(protocol.BadRequest, "a caption needs a language, such as en or pt-BR")
		}
	default:
		why = refuse(protocol.BadRequest, "an item's kind is chat, question, poll or caption")
	}
	switch {
	case why != nil:
	case item.Text == "" || len(item.Text) > protocol.MaxItemText:
		why = refuse(protocol.BadRequest, "the text has %d bytes, and must have 1 to %d", len(item.Text), protocol.MaxItemText)
	case item.Anonymous && item.Kind != protocol.Question:
		why = refuse(protocol.BadRequest, "only a question can be anonymous")
	case !item.Anonymous:
		item.Participant, item.Name = q.who.Participant, q.who.Name
	}
	return item, why
}

// idOf is the same for each repeat of a post, also if that has been carried here.
func (r *room) idOf(q *request, item *protocol.Item) (id protocol.ItemID) {
	for _, generation := range append(slices.Clip(r.board.Births()), q.who.Meeting.Generation) {
		topic := Meeting{q.who.Meeting.Name, generation}.topic()
		parts := []string{topic, q.Key, item.Participant, strconv.FormatBool(item.Anonymous), string(item.Kind), item.Text, item.Language}
		id = protocol.ItemID(hash(append(parts, item.Options...)...))
		if _, _, found := r.board.Find(id); found {
			break
		}
	}
	return id
}

func options(given []string) (cleaned []string, why *refusal) {
	for _, option := range given {
		cleaned = append(cleaned, clean(option))
	}
	unfit := func(option string) bool { return option == "" || len(option) > protocol.MaxOptionText }
	if len(cleaned) < 2 || len(cleaned) > protocol.MaxOptions || slices.ContainsFunc(cleaned, unfit) {
		return nil, refuse(protocol.BadRequest, "a poll needs 2 to %d options, of 1 to %d bytes", protocol.MaxOptions, protocol.MaxOptionText)
	}
	return cleaned, nil
}

func mayPost(who *Who, item *protocol.Item) *refusal {
	switch role := who.Role; {
	case item.Kind == protocol.Poll && role != protocol.Host:
		return refuse(protocol.Forbidden, "only a host may open a poll")
	case item.Kind == protocol.Caption && role != protocol.Host && !who.Captioner:
		return refuse(protocol.Forbidden, "only a captioner or a host may post captions")
	case item.Backstage && !role.IsCrew() && item.Kind != protocol.Caption:
		return refuse(protocol.Forbidden, "only hosts and speakers may post backstage")
	}
	return nil
}

// byRules judges a new item by what hosts have set.
func (r *room) byRules(who *Who, item *protocol.Item) *refusal {
	rules := r.board.Rules()
	wait := int64(r.board.Spoke(who.Participant)) + 1000*int64(rules.SlowSeconds) - int64(r.dateAbove(0))
	switch {
	case item.Anonymous && rules.NamedOnly:
		return refuse(protocol.Forbidden, "a host has turned anonymous questions off")
	case who.Role.IsCrew():
	case item.Kind == protocol.Question && rules.Approval:
		item.State = protocol.ItemPending
	case item.Kind == protocol.Chat && rules.StageChat && !who.Role.MaySend():
		return refuse(protocol.Forbidden, "a host has limited the chat to the stage")
	case item.Kind == protocol.Chat && wait > 0:
		return refuse(protocol.RateLimited, "a host has slowed the chat: wait %d s", (wait+999)/1000)
	}
	if item.Anonymous && rules.Approval { // or it would show that the stage has asked
		item.State = protocol.ItemPending
	}
	return nil
}

// post writes a repeat again, whatever the rules are by now, since the copy that this relay has may not be committed.
func (r *room) post(q *request) *refusal {
	item, why := draft(q)
	if why != nil {
		return why
	}
	item.ID = r.idOf(q, &item)
	p, _, repeat := r.board.Find(item.ID)
	if first := q.Version; !repeat && q.ofMember && first != 0 && first <= r.board.Erased() { // it repeats one that has been erased
		q.ack.Item = &protocol.Item{Place: protocol.Place{ID: item.ID, At: first}}
		return nil
	}
	if !repeat && item.Kind != protocol.Caption {
		if why := r.gateRunning(); why != nil {
			return why
		}
	}
	if repeat {
		why = cmp.Or(r.hasRoom(useRepeat), r.spend(q, useRepeat))
	} else {
		why = cmp.Or(mayPost(&q.who, &item), r.byRules(&q.who, &item))
		if why == nil {
			why = r.admit(q, item.Kind)
		}
		p = r.dated(q, item)
	}
	q.ack.Item = &protocol.Item{Place: p.Place, State: p.State} // a refusal names it too, since another relay may have taken it
	if why != nil {
		return why
	}
	record := &board.Record{At: p.At, Posts: []board.Post{p}}
	if p.Anonymous {
		q.proxy = r.newProxy(record)
	} else {
		r.write(q, record)
	}
	return nil
}

// dated gives an anonymous question nothing that would tie it to its author's other posts, or to this relay.
func (r *room) dated(q *request, item protocol.Item) board.Post {
	p := board.Post{Item: item}
	if p.Choices() > 0 && p.State != protocol.ItemPending {
		p.Key = r.node.keyForVotes()
	}
	if item.Anonymous {
		p.At = max(r.node.date()/1000*1000, r.board.Erased()+1)
		return p
	}
	named := *cmp.Or(q.After, new(protocol.Place))
	// An unacknowledged post that is not here may be lost, and to wait for it would hide one that is acknowledged.
	p.Overtakes = q.Acked != nil && (r.lacks(named) || r.lacks(*q.Acked))
	if p.Overtakes {
		p.At, named = named.At, *q.Acked
	}
	p.After = r.predecessor(q, named)
	p.At = r.dateAbove(max(p.At, p.After.At, q.who.Meeting.began())) + 1
	return p
}

func (r *room) lacks(post protocol.Place) bool {
	_, _, found := r.board.Find(post.ID)
	return post.ID != 0 && !found
}

// predecessor is the post that a new one must follow. A client may have kept the one that it names for days, or have missed a reply.
func (r *room) predecessor(q *request, named protocol.Place) (after protocol.Place) {
	at, n := named.At, r.node
	_, _, found := r.board.Find(named.ID)
	if found || at > q.who.Meeting.began() && at+uint64(Retention.Milliseconds()) > n.date() && at+uint64(holdForOne.Milliseconds()) > n.overdue {
		after = named
	}
	if last := r.board.LastShown(q.who.Participant); last != nil && (after.ID == 0 || after.ID == last.After.ID) {
		return last.Place
	}
	return after
}

// target finds the item that a request is about, with its state. What its asker may not see is unknown.
func (r *room) target(q *request) (board.Post, board.Mark, *refusal) {
	p, mark, found := r.board.Find(q.Target)
	p.State = cmp.Or(mark.State, p.State)
	switch {
	case q.Target == 0:
		return p, mark, refuse(protocol.BadRequest, "name the item as target")
	case !found, p.Backstage && q.who.sight() < board.Stage, p.State == protocol.ItemPending && q.who.sight() < board.Hosts:
		return p, mark, refusedUnknown
	}
	return p, mark, nil
}

func (r *room) vote(q *request) *refusal {
	p, _, why := r.target(q)
	if why != nil {
		return cmp.Or(r.gateRunning(), why)
	}
	key, held := r.node.findKey(p.Key)
	standing := roll{cmp.Or(p.Born, q.who.Meeting.Generation), key}.blank(&q.who)
	own := r.votesOf(&q.who)
	if i := slices.IndexFunc(own, func(v board.Vote) bool { return v.Target == q.Target }); i >= 0 {
		standing = own[i]
	}
	stamp, why := r.stamp(q, standing.Stamp)
	// With a higher version the same choice is a new vote, since it beats any that this relay has missed.
	switch repeat := standing.Target != 0 && int(standing.Choice) == q.Choice && stamp.Version == standing.Version; {
	case p.Choices() == 0:
		return refuse(protocol.BadRequest, "only a question or a poll takes votes")
	case q.Choice < 0 || q.Choice > p.Choices():
		return refuse(protocol.BadRequest, "the choice is 1 to %d, or 0 to take a vote back", p.Choices())
	case !held:
		return refuse(protocol.Forbidden, "that %s takes no more votes, since the cluster's key has changed", p.Kind)
	case repeat:
	case p.State == protocol.ItemClosed || p.State == protocol.ItemDeleted || p.State == protocol.ItemPending:
		return refuse(protocol.Forbidden, "that %s is %s", p.Kind, p.State)
	case why != nil:
		return why
	default:
		if why := r.gateRunning(); why != nil {
			return why
		}
	}
	if why := cmp.Or(r.hasRoom(useVote), r.spend(q, useVote)); why != nil {
		return why
	}
	r.write(q, &board.Record{At: stamp.At, Votes: []board.Vote{{Stamp: stamp, Target: q.Target, Voter: standing.Voter, Choice: uint8(q.Choice), Alias: standing.Alias}}})
	return nil
}

// states has those that a host can give each kind of item, besides deleted.
var states = map[protocol.ItemKind][]protocol.ItemState{
	protocol.Question: {protocol.ItemOpen, protocol.ItemAnswered},
	protocol.Poll:     {protocol.ItemOpen, protocol.ItemClosed},
}

func (r *room) setState(q *request) *refusal {
	if q.who.Role != protocol.Host {
		return refuse(protocol.Forbidden, "only a host may do that")
	}
	p, mark, why := r.target(q)
	if why := cmp.Or(r.gate(), why); why != nil {
		return why
	}
	stamp, why := r.stamp(q, mark.Stamp)
	switch {
	case q.State == protocol.ItemDeleted:
	case !slices.Contains(states[p.Kind], q.State):
		return refuse(protocol.BadRequest, "a %s cannot be made %.20q", p.Kind, q.State)
	case p.State == protocol.ItemDeleted:
		return refuse(protocol.Superseded, "that %s is deleted", p.Kind)
	case why != nil && q.State != mark.State:
		return why
	}
	if why := r.hasRoom(useHosting); why != nil {
		return why
	}
	if p.State == protocol.ItemPending {
		p.Key = cmp.Or(p.Key, r.node.keyForVotes())
	}
	r.mark(q, p.Kind, board.Mark{Stamp: stamp, Target: q.Target, State: q.State, Key: p.Key})
	if q.State == protocol.ItemClosed {
		r.node.spread(q)
	}
	return nil
}

func (r *room) mark(q *request, kind protocol.ItemKind, m board.Mark) {
	r.write(q, &board.Record{At: m.At, Marks: []board.Mark{m}})
	if tell := r.node.config.CaptionDeleted; tell != nil && kind == protocol.Caption && m.State == protocol.ItemDeleted {
		tell(meetingOf(r.topic).Name, m.Target)
	}
}

// deleteOrphans deletes the translations of deleted captions. Any relay may be the first to have both.
func (r *room) deleteOrphans() {
	for r.hasRoom(useHosting) == nil {
		id, at := r.board.TakeOrphan(), r.dateAbove(0)
		if id == 0 {
			return
		}
		r.mark(new(request), protocol.Caption, board.Mark{Stamp: board.Stamp{Version: at, At: at}, Target: id, State: protocol.ItemDeleted})
	}
}

// maxSlowSeconds is an hour.
const maxSlowSeconds = 3600
