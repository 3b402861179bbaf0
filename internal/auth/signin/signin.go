// Package signin turns a sign-in at an OpenID Connect provider into an entry token, by a meeting's access list.
//
// It is the code flow with PKCE. The browser keeps the verifier, and the provider sends it back to the meeting page, which
// shows the code and the verifier to any relay. So a relay keeps nothing between the two, and a code is of no use to
// anybody else. The provider checks the page's address against those that are registered with it.
package signin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/oauth2"

	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/outbound"
)

// The requests, each a form by POST. An organiser's have organise in place of meeting.
const (
	StartPath  = "/v1/sign-in/start"  // meeting, redirect_uri, state; maybe choose
	FinishPath = "/v1/sign-in/finish" // meeting, redirect_uri, code, verifier
)

const (
	// tokenLife is for reloads. A session outlasts its token.
	tokenLife = 12 * time.Hour
	// patience covers all that one request asks of the provider.
	patience = 8 * time.Second
	maxForm  = 16 << 10
)

// Reply answers either request.
type Reply struct {
	// URL is where to send the browser. Verifier is for it to keep.
	URL      string `json:"url,omitempty"`
	Verifier string `json:"verifier,omitempty"`
	Token    string `json:"token,omitempty"`
	// Error is for the person to read. After a status of 500 or more, another relay may do better.
	Error string `json:"error,omitempty"`
}

// refusal is an error that the person is shown.
type refusal struct {
	status int
	words  string
}

func (r refusal) Error() string { return r.words }

var (
	errNoMeeting    = refusal{http.StatusNotFound, "No meeting of this name is open for signing in. Check the link."}
	errUnavailable  = refusal{http.StatusServiceUnavailable, "Signing in does not work just now. Try again in a moment."}
	errNotAccepted  = refusal{http.StatusUnauthorized, "The sign-in was not accepted, or took too long. Try again."}
	errNoOrganisers = refusal{http.StatusNotFound, "Nobody can organise events here yet. Ask whoever runs this service to name organisers."}
	// errUnanswered has no status of 500 or more, since the code is spent.
	errUnanswered = refusal{http.StatusFailedDependency, "Your organisation's sign-in service did not say who you are. Try again in a moment."}
)

// Service answers for one relay.
type Service struct {
	Cluster func() *config.Cluster
	Rulings *moderation.Store
	Log     *slog.Logger

	client    *http.Client
	discovery discovery
}

// Register adds both requests. Any page may make them, since they carry no cookie.
func (s *Service) Register(mux *http.ServeMux) {
	s.client = outbound.Client(patience)
	s.client.CheckRedirect = nil // the provider names its endpoints itself
	mux.HandleFunc("POST "+StartPath, s.handler(s.start))
	mux.HandleFunc("POST "+FinishPath, s.handler(s.finish))
}

// attempt is a request about a meeting that has an access list. An organiser's has no meeting, and the organisers as its hosts.
type attempt struct {
	meeting  string
	list     access.List
	version  uint64 // of the list
	provider *provider
	field    func(string) string
}

func (s *Service) handler(step func(context.Context, attempt) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(context.WithValue(r.Context(), oauth2.HTTPClient, s.client), patience)
		defer cancel()
		r.Body = http.MaxBytesReader(w, r.Body, maxForm)
		var reply Reply
		a, err := s.open(ctx, r.PostFormValue)
		if err == nil {
			reply, err = step(ctx, a)
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if err != nil {
			shown := errUnavailable
			errors.As(err, &shown)
			if err.Error() != shown.words {
				s.Log.Warn("a sign-in failed", "meeting", a.meeting, "cause", err)
			}
			reply = Reply{Error: shown.words}
			w.WriteHeader(shown.status)
		}
		_ = json.NewEncoder(w).Encode(reply) // fails only when the reader has gone
	}
}

func (s *Service) open(ctx context.Context, field func(string) string) (_ attempt, err error) {
	a, settings := attempt{meeting: field("meeting"), field: field}, s.Cluster().SignIn
	if a.meeting == "" && field("organise") != "" {
		if settings == nil || len(settings.Organisers) == 0 {
			return a, errNoOrganisers
		}
		a.list.Hosts = settings.Organisers
		a.provider, err = s.discovery.of(ctx, s.client, settings)
		return a, err
	}
	if settings == nil || a.meeting == "" || token.CheckText("meeting", a.meeting) != nil {
		return a, errNoMeeting
	}
	if err := s.Rulings.Await(ctx, a.meeting); err != nil {
		return a, err
	}
	text, version, err := s.Rulings.Document(a.meeting, moderation.SetAccess)
	if err != nil {
		return a, err
	}
	a.version = version
	if json.Unmarshal(text, &a.list) != nil {
		return a, errNoMeeting
	}
	a.provider, err = s.discovery.of(ctx, s.client, settings)
	return a, err
}

func (s *Service) start(_ context.Context, a attempt) (Reply, error) {
	verifier := oauth2.GenerateVerifier()
	return Reply{URL: a.provider.address(a.field("redirect_uri"), a.field("state"), verifier, a.field("choose") != ""), Verifier: verifier}, nil
}

// identify gives what the provider says of whoever has a code. It does without the userinfo endpoint if that refuses, or could not change the role.
func (s *Service) identify(ctx context.Context, a attempt) (claims, error) {
	p := a.provider
	stated, granted, err := p.redeem(ctx, a.field("redirect_uri"), a.field("code"), a.field("verifier"))
	if err != nil || !stated.thin(p.settings) || p.UserInfoEndpoint() == "" {
		return stated, err
	}
	info, err := p.userInfo(ctx, granted, stated.text("sub"))
	if err == nil {
		return stated.over(info, p.settings), nil
	}
	if who := stated.person(p.settings); !errors.Is(err, errNoUserInfo) && (who.ID == "" || a.list.MayRaise(who)) {
		return nil, fmt.Errorf("%w %w", errUnanswered, err)
	}
	s.Log.Warn("a sign-in goes by its ID token alone", "meeting", a.meeting, "cause", err)
	return stated, nil
}

func (s *Service) finish(ctx context.Context, a attempt) (Reply, error) {
	stated, err := s.identify(ctx, a)
	if err != nil {
		return Reply{}, err
	}
	who := stated.person(a.provider.settings)
	role := a.list.RoleOf(who)
	if claim := a.provider.settings.IDClaim; stated.text(claim) == "" {
		s.Log.Warn("a sign-in lacks the claim that id_claim names", "meeting", a.meeting, "claim", claim)
		return Reply{}, refusal{http.StatusForbidden, fmt.Sprintf("Your organisation's sign-in service gave no %q for your account. Tell the organiser.", claim)}
	}
	if role == "" || who.ID == "" {
		s.Log.Info("a sign-in matches no rule", "meeting", a.meeting, "participant", who.ID, "addresses", who.Addresses, "groups", who.Groups)
		return Reply{}, refusal{http.StatusForbidden, stated.whyNotInvited(who, a.meeting == "")}
	}
	if a.meeting == "" {
		bearer := token.Bearer{Scope: token.Organise, Subject: who.ID, Name: who.Name, Traits: who.Traits() + "\n"} // never empty
		signed, err := bearer.Issue(s.Cluster().Key, s.Rulings.Date().Add(tokenLife))
		return Reply{Token: signed}, err
	}
	signed, err := token.Issue(s.Cluster().Key, token.Claims{
		Meeting: a.meeting, Subject: who.ID, Name: who.Name, Role: role, Language: a.list.LanguageOf(who), Captions: a.list.Captions(who),
		Grounds: a.list.Grounds(who, a.version), Traits: who.Traits(),
		Issued: s.Rulings.Date(), Expires: s.Rulings.Date().Add(tokenLife), Generation: s.Rulings.Generation(a.meeting),
	})
	return Reply{Token: signed}, err
}
