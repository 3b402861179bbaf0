package admin

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// An organiser's token opens the requests about their own events. The relay names those, so nobody can claim a meeting that exists.

const (
	filingPath = "/organisers/{participant}/events/{meeting}"
	// maxEvents bounds what one organiser can make every relay keep.
	maxEvents = 200
)

// Events are an organiser's, the newest first.
type Events struct {
	Events []Organised `json:"events"`
	// SignIn says that the cluster has a provider, so that an access list lets people in.
	SignIn bool `json:"sign_in"`
}

// Organised is one of them.
type Organised struct {
	Meeting string          `json:"meeting"`
	Event   *protocol.Event `json:"event,omitempty"`
	Live    bool            `json:"live"`
	Over    bool            `json:"over"`
}

// organiserKey has the token.Bearer in the context of an organiser's request.
type organiserKey struct{}

func organiserOf(r *http.Request) (token.Bearer, bool) {
	bearer, is := r.Context().Value(organiserKey{}).(token.Bearer)
	return bearer, is
}

func (r route) openToOrganisers() bool {
	return strings.HasPrefix(r.path, "/meetings/") || strings.HasPrefix(r.path, "/organisers/") && r.method != http.MethodPut
}

// checkOrganiser judges a sign-in's token by the rules as they are now.
func (s *Service) checkOrganiser(bearer token.Bearer) error {
	rules := s.Cluster().SignIn
	if bearer.Traits != "" && (rules == nil || (&access.List{Hosts: rules.Organisers}).RoleOf(access.Recall(bearer.Subject, bearer.Traits)) == "") {
		return errors.New("the rules no longer name this organiser: sign in again")
	}
	return nil
}

// checkOwner refuses an organiser alike for another's event, and for one that does not exist.
func (s *Service) checkOwner(r *http.Request) *Problem {
	organiser, is := organiserOf(r)
	folder, meeting := moderation.FolderOf(organiser.Subject), r.PathValue("meeting")
	switch {
	case !is:
		return nil
	case strings.HasPrefix(r.URL.Path, Prefix+"/organisers/") && r.PathValue("participant") != organiser.Subject:
		return &Problem{code: http.StatusForbidden, Message: "these are another organiser's events"}
	case meeting == "" || r.Method == http.MethodDelete && strings.HasPrefix(r.URL.Path, Prefix+"/organisers/"): // which may be a repeat
		return nil
	}
	err := s.Moderation.Assure(r.Context(), folder)
	if err == nil && !s.Moderation.Files(folder, meeting) { // it may have been made just now
		err = s.Moderation.Sync(r.Context(), folder)
	}
	if err != nil {
		return unavailable(err)
	} else if !s.Moderation.Files(folder, meeting) {
		return &Problem{code: http.StatusForbidden, Message: "this is not one of your events"}
	}
	return nil
}

func (s *Service) getEvents(r *http.Request) any {
	const width = 16
	folder := moderation.FolderOf(r.PathValue("participant"))
	if err := s.Moderation.Sync(r.Context(), folder); err != nil {
		return unavailable(err)
	}
	meetings := s.Moderation.Filed(folder)
	list := &Events{make([]Organised, len(meetings)), s.Cluster().SignIn != nil}
	var reads errgroup.Group
	reads.SetLimit(width)
	for i, meeting := range meetings {
		reads.Go(func() error {
			err := s.Moderation.Await(r.Context(), meeting)
			is := s.Moderation.Overview(meeting)
			list.Events[i] = Organised{meeting, is.Event, is.Live, is.Over}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return unavailable(err)
	}
	return list
}

var notInNames = regexp.MustCompile(`[^a-z0-9]+`)

// nameOf gives a repeat of a request the same name. Nobody can make one that is another's.
func nameOf(organiser, sequence, title string) string {
	const mostOfTitle, digestBytes = 32, 10
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", organiser, cmp.Or(sequence, rand.Text())))
	words := notInNames.ReplaceAllString(strings.ToLower(title), "-")
	return cmp.Or(strings.Trim(words[:min(len(words), mostOfTitle)], "-"), "event") + "-" + strings.ToLower(base32.StdEncoding.EncodeToString(sum[:digestBytes]))
}

// createEvent files it last, so that the list never has one that is not set up.
func (s *Service) createEvent(r *http.Request) any {
	event, organiser := new(protocol.Event), r.PathValue("participant")
	if problem := readBody(r, "event", event); problem != nil {
		return problem
	}
	return fresh(func(s *Service, r *http.Request, change moderation.Request) any {
		folder, meeting := moderation.FolderOf(organiser), nameOf(organiser, change.Sequence, event.Title)
		if err := s.Moderation.Sync(r.Context(), folder); err != nil {
			return unavailable(err)
		} else if s.Moderation.Unfiled(folder, meeting) { // it may be somebody else's by now
			return &Problem{code: http.StatusPreconditionFailed, Message: "this request has made its event, which has since left the list: send a new " + SequenceHeader}
		}
		if !s.Moderation.Files(folder, meeting) {
			if len(s.Moderation.Filed(folder)) >= maxEvents {
				return &Problem{code: http.StatusConflict, Message: fmt.Sprintf("an organiser has at most %d events: delete some first", maxEvents)}
			}
			setUp, file := step(change, meeting, &protocol.Message{Type: protocol.SetEvent, Event: event}), step(change, folder, &protocol.Message{Type: moderation.FileEvent, Participant: meeting})
			if reply, done := s.rule("create an event", setUp); !done {
				return reply
			} else if reply, done := s.rule("give an organiser an event", file); !done {
				return reply
			}
		}
		return &Organised{Meeting: meeting, Event: event, Live: event.Open}
	})(s, r)
}

// step is one of the decisions that a request takes. It has no condition or deadline of its own.
func step(whole moderation.Request, meeting string, m *protocol.Message) moderation.Request {
	return moderation.Request{Meeting: meeting, Message: m, Sequence: whole.Sequence}
}

func filing(what string, kind protocol.Type) func(*Service, *http.Request) any {
	return fresh(func(s *Service, r *http.Request, change moderation.Request) any {
		folder := moderation.FolderOf(r.PathValue("participant"))
		if _, is := organiserOf(r); is { // who must not fill the ledger with names that were never theirs
			if err := s.Moderation.Sync(r.Context(), folder); err != nil {
				return unavailable(err)
			} else if !s.Moderation.Files(folder, change.Meeting) {
				return nil
			}
		}
		change.Meeting, change.Message = folder, &protocol.Message{Type: kind, Participant: change.Meeting}
		reply, _ := s.rule(what, change)
		return reply
	})
}
