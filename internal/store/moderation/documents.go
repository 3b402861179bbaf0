package moderation

import (
	"encoding/json"
	"fmt"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// SetAccess is the type of a Request that replaces a meeting's access list with its Document. Only the API makes one.
const SetAccess protocol.Type = "set_access"

// MaxDocument is in bytes.
const MaxDocument = ledger.MaxDocument

// maxParsed is how many documents of a kind the store keeps parsed.
const maxParsed = 1024

var documentTopics = map[protocol.Type]ledger.Topic{protocol.SetEvent: ledger.Event, SetAccess: ledger.Access}

// Document gives what a request of a type has last written in a meeting that the store Knows. It is empty if there is none.
func (s *Store) Document(meeting string, kind protocol.Type) (text []byte, version uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ruling, at := s.ledger.Register(ledger.Question{Meeting: meeting, Topic: documentTopics[kind]}, nil)
	text, err = s.ledger.Document(ruling)
	return text, uint64(at), err
}

// parsed has documents by their registers' values.
type parsed[T any] map[string]*T

// of is shared, and nil unless the relay has all of the document that a ruling names.
func (p parsed[T]) of(n *ledger.Node, ruling ledger.Ruling) *T {
	document := p[ruling.Value]
	if document != nil || ruling.Value == "" {
		return document
	}
	if text, err := n.Document(ruling); err != nil || json.Unmarshal(text, &document) != nil {
		return nil
	}
	if len(p) >= maxParsed {
		clear(p)
	}
	p[ruling.Value] = document
	return document
}

// eventOf needs the lock.
func (s *Store) eventOf(meeting string) *protocol.Event {
	return s.events.of(s.ledger, s.ledger.Lookup(ledger.Question{Meeting: meeting, Topic: ledger.Event}))
}

// listingOf says whether the access list still gives what a sign-in's token says. The caller holds the lock.
func (s *Store) listingOf(claims token.Claims) access.Verdict {
	if claims.Grounds == "" {
		return access.Upheld
	}
	ruling := s.ledger.Lookup(ledger.Question{Meeting: claims.Meeting, Topic: ledger.Access})
	list := s.lists.of(s.ledger, ruling)
	if ruling.Value == "" {
		list = new(access.List)
	}
	if list == nil { // its parts are on their way
		return access.Upheld
	}
	return list.Judge(access.Recall(claims.Subject, claims.Traits), claims.Grounds, uint64(ruling.At))
}

// partChanged tells of a document whose parts have come after it. The caller holds the lock.
func (s *Store) partChanged(part ledger.Ruling) {
	for _, topic := range documentTopics {
		if document := s.ledger.Lookup(ledger.Question{Meeting: part.Meeting, Topic: topic}); document.HasPart(part.Question) {
			s.tell(func(w Watcher) { w.Ruled(part.Meeting, "") })
		}
	}
}

func (r Request) setsUp() bool {
	return r.Message != nil && documentTopics[r.Type] != 0
}

func (r Request) document() ([]byte, error) {
	switch {
	case len(r.Document) > MaxDocument:
		return nil, fmt.Errorf("it has %d bytes, and the limit is %d: name groups or domains in place of people", len(r.Document), MaxDocument)
	case r.Type != protocol.SetEvent || r.Event == nil:
		return r.Document, nil
	}
	if err := r.Event.Check(); err != nil {
		return nil, err
	}
	return json.Marshal(r.Event)
}
