package admin

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"

	"trunkline/internal/auth/access"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// Phase says whether a meeting is backstage or live.
type Phase struct {
	Backstage bool `json:"backstage"`
	// Unreached may have a later ruling.
	Unreached []string `json:"unreached,omitempty"`
}

func (s *Service) getPhase(r *http.Request) any {
	reading, unreached, problem := s.readDecided(r, protocol.GoBackstage)
	if problem != nil {
		return problem
	}
	return versioned{reading.Version, &Phase{reading.Yes, unreached}}
}

// foldBackstage lists the sources of each backstage with its meeting, where their senders are counted already.
func foldBackstage(rooms []inspect.Presence) []inspect.Presence {
	rehearsing := map[string][]inspect.Source{}
	rooms = slices.DeleteFunc(rooms, func(room inspect.Presence) bool {
		meeting, backstage := media.MeetingOf(room.Meeting)
		if backstage {
			rehearsing[meeting] = room.Sources
		}
		return backstage
	})
	for i, room := range rooms {
		for _, source := range rehearsing[room.Meeting] {
			source.Backstage = true
			rooms[i].Sources = append(rooms[i].Sources, source)
		}
	}
	return rooms
}

// SetHeader says whether a document has been set. The body cannot, since one may say just what holds without it.
const SetHeader = "Trunkline-Set"

// document is a part of a meeting's set-up.
type document struct {
	name  string
	kind  protocol.Type
	unset string // what a meeting without one behaves as
	blank func() interface{ Check() error }
}

var (
	eventDocument  = document{"event", protocol.SetEvent, `{"open": true}`, func() interface{ Check() error } { return new(protocol.Event) }}
	accessDocument = document{"access list", moderation.SetAccess, `{}`, func() interface{ Check() error } { return new(access.List) }}
)

func (d document) read(s *Service, r *http.Request, body any) (version uint64, set bool, _ *Problem) {
	if _, _, problem := s.readDecided(r, d.kind); problem != nil {
		return 0, false, problem
	}
	text, version, err := s.Moderation.Document(r.PathValue("meeting"), d.kind)
	set = len(text) > 0
	if !set {
		text = []byte(d.unset)
	}
	if err == nil {
		err = json.Unmarshal(text, body)
	}
	if err != nil {
		return 0, false, &Problem{code: http.StatusServiceUnavailable, Message: err.Error()}
	}
	return version, set, nil
}

func (d document) get(s *Service, r *http.Request) any {
	body := d.blank()
	version, set, problem := d.read(s, r, body)
	if problem != nil {
		return problem
	}
	return versioned{version, func(w http.ResponseWriter) {
		w.Header().Set(SetHeader, strconv.FormatBool(set))
		reply(w, body)
	}}
}

// readBody takes JSON that a type can check.
func readBody(r *http.Request, name string, body interface{ Check() error }) *Problem {
	text, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxBody))
	if err == nil {
		err = json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), body, json.RejectUnknownMembers(true))
	}
	if err == nil {
		err = body.Check()
	}
	if err != nil {
		return &Problem{code: http.StatusBadRequest, Message: "the " + name + " is not valid: " + err.Error()}
	}
	return nil
}

func (d document) put(s *Service, r *http.Request) any {
	body := d.blank()
	if problem := readBody(r, d.name, body); problem != nil {
		return problem
	}
	return fresh(func(s *Service, r *http.Request, change moderation.Request) any {
		if list, is := body.(*access.List); is && list.Screens == nil {
			if problem := s.keepScreens(r, list, &change); problem != nil {
				return problem
			}
		}
		change.Message = &protocol.Message{Type: d.kind}
		change.Event, _ = body.(*protocol.Event)
		change.Scene, _ = body.(*protocol.Scene)
		change.Document, _ = json.Marshal(body) // it has just been read
		reply, _ := s.rule("set the "+d.name, change)
		return reply
	})(s, r)
}

// keepScreens gives a list the screens of the last. The change then depends on that one, or it could undo a revocation.
func (s *Service) keepScreens(r *http.Request, list *access.List, change *moderation.Request) *Problem {
	var last access.List
	version, _, problem := accessDocument.read(s, r, &last)
	if len(last.Screens) > 0 {
		list.Screens = last.Screens
		if !change.IfSeen {
			change.Seen, change.IfSeen = version, true
		}
	}
	return problem
}
