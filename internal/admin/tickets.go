package admin

import (
	"crypto/rand"
	"net/http"
	"strings"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/protocol"
)

// An organiser's ticket lasts as long as a sign-in's token. A guest's counts from the event's start, and has guestWait if there is none yet.
const (
	ticketLife = 12 * time.Hour
	guestWait  = 30 * 24 * time.Hour
)

// Ticket is an entry token.
type Ticket struct {
	Token   string    `json:"token"`
	Expires time.Time `json:"expires"`
}

// guest is somebody who cannot sign in. The relay chooses their id, so that they can pass for nobody else.
type guest struct {
	Name string        `json:"name"`
	Role protocol.Role `json:"role"`
	// Language is an interpreter's.
	Language string `json:"language"`
}

// Check leaves the role and the language to token.Issue.
func (g *guest) Check() error { return token.CheckText("name", g.Name) }

// issueTicket makes a guest's, or with no body the organiser's own.
func (s *Service) issueTicket(r *http.Request) any {
	meeting, invited := r.PathValue("meeting"), guest{Role: protocol.Audience}
	organiser, is := organiserOf(r)
	own := is && r.ContentLength == 0
	if !own {
		if problem := readBody(r, "guest", &invited); problem != nil {
			return problem
		}
	}
	if err := s.Moderation.Sync(r.Context(), meeting); err != nil {
		return unavailable(err)
	}
	claims := token.Claims{Meeting: meeting, Issued: s.Moderation.Date(), Generation: s.Moderation.Generation(meeting)}
	from := claims.Issued
	if own {
		claims.Subject, claims.Name, claims.Role, claims.Traits = organiser.Subject, organiser.Name, token.Host, organiser.Traits
	} else {
		claims.Subject, claims.Name, claims.Role = "guest-"+strings.ToLower(rand.Text()), invited.Name, invited.Role
		claims.Language = invited.Language
		if event := s.Moderation.Overview(meeting).Event; event != nil && event.Starts.After(from) {
			from = event.Starts
		} else {
			from = from.Add(guestWait)
		}
	}
	claims.Expires = from.Add(ticketLife).Truncate(time.Second)
	signed, err := token.Issue(s.Cluster().Key, claims)
	if err != nil {
		return &Problem{code: http.StatusBadRequest, Message: err.Error()}
	}
	return &Ticket{signed, claims.Expires}
}
