package admin

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

// Prefix is where the API is served.
const Prefix = "/api/v1"

// How many participants a page has.
const (
	usualPage = 100
	maxPage   = 1000
)

//go:embed openapi.yaml
var openAPI []byte

// Problem is the body of every reply that is not a success.
type Problem struct {
	Message string `json:"error"`
	// Unreached are relays that may have what was not found.
	Unreached []string `json:"unreached,omitempty"`
	// Applied says that a change is in force on every relay in reach, though it is not saved yet.
	Applied bool `json:"applied,omitempty"`
	// Held says that it is so as a hold, and Lifted that the change has lifted one and done nothing else.
	Held   bool `json:"held,omitempty"`
	Lifted bool `json:"lifted,omitempty"`

	code      int
	overtaken bool // by a ruling that may be later
}

func notFound(message string, unreached []string) *Problem {
	return &Problem{code: http.StatusNotFound, Message: message, Unreached: unreached}
}

// route is one operation of the API. Its handler returns a reply, a *Problem, or nil for no content, and may wrap that in versioned.
type route struct {
	method, path string
	handle       func(*Service, *http.Request) any
}

var routes = []route{
	{"GET", "/status", shared(func(s *Service, r *http.Request) any { return s.status(r.Context(), aboutHealth|aboutMeetings) })},
	{"GET", "/relays", (*Service).getRelays},
	{"POST", "/relays/{relay}/drain", func(s *Service, r *http.Request) any { return s.stop(r, false) }},
	{"POST", "/relays/{relay}/leave", (*Service).leave},
	{"POST", "/recover", whileFresh((*Service).recoverMembers)},
	{"GET", "/trunks", (*Service).getTrunks},
	{"GET", "/lines", (*Service).getLines},
	{"GET", "/offices", (*Service).getOffices},
	{"GET", "/checks", (*Service).getChecks},
	{"DELETE", "/checks", whileFresh((*Service).eraseChecks)},
	{"POST", "/load/{meeting}/tokens/{role}/{count}", (*Service).issueLoadTokens},
	{"GET", "/people", shared((*Service).getEverybody)},
	{"GET", "/organisers/{participant}/events", (*Service).getEvents},
	{"POST", "/organisers/{participant}/events", (*Service).createEvent},
	{"PUT", filingPath, filing("give an organiser an event", moderation.FileEvent)},
	{"DELETE", filingPath, filing("take an event from an organiser", moderation.UnfileEvent)},
	{"GET", "/meetings", (*Service).getMeetings},
	{"GET", "/meetings/{meeting}", shared((*Service).getMeeting)},
	{"GET", "/meetings/{meeting}/attendees", shared((*Service).getAttendees)},
	{"GET", "/meetings/{meeting}/attendees/{participant}", (*Service).getParticipant},
	{"GET", "/meetings/{meeting}/trouble", shared((*Service).getTrouble)},
	{"GET", "/meetings/{meeting}/report", reportAs(reportJSON)},
	{"GET", "/meetings/{meeting}/report.html", reportAs(reportPage)},
	{"GET", "/meetings/{meeting}/report.csv", reportAs(reportCSV)},
	{"DELETE", "/meetings/{meeting}/report", whileFresh((*Service).eraseReport)},
	{"GET", "/meetings/{meeting}/people", (*Service).getPeople},
	{"GET", "/meetings/{meeting}/generation", (*Service).getGeneration},
	{"GET", "/meetings/{meeting}/attendees/{participant}/removed", register(protocol.Remove)},
	{"GET", "/meetings/{meeting}/attendees/{participant}/role", register(protocol.SetRole)},
	{"GET", "/meetings/{meeting}/attendees/{participant}/muted/{kind}", register(protocol.Mute)},
	{"DELETE", "/meetings/{meeting}", ruling("end a meeting", protocol.EndMeeting)},
	{"DELETE", "/meetings/{meeting}/attendees/{participant}", ruling("remove", protocol.Remove)},
	{"POST", "/meetings/{meeting}/attendees/{participant}/readmit", ruling("readmit", protocol.Readmit)},
	{"PUT", "/meetings/{meeting}/attendees/{participant}/role/{role}", ruling("set a role", protocol.SetRole)},
	{"PUT", "/meetings/{meeting}/attendees/{participant}/muted/{kind}", ruling("mute", protocol.Mute)},
	{"DELETE", "/meetings/{meeting}/attendees/{participant}/muted/{kind}", ruling("unmute", protocol.Unmute)},
	{"GET", "/meetings/{meeting}/scene", (*Service).getScene},
	{"PUT", "/meetings/{meeting}/scene", sceneDocument.put},
	{"DELETE", "/meetings/{meeting}/scene", ruling("clear the scene", protocol.ClearScene)},
	{"GET", "/meetings/{meeting}/pin", register(protocol.PinFloor)},
	{"PUT", "/meetings/{meeting}/pin/{source}", fresh((*Service).pin)},
	{"DELETE", "/meetings/{meeting}/pin", fresh((*Service).unpin)},
	{"GET", "/meetings/{meeting}/backstage", (*Service).getPhase},
	{"PUT", "/meetings/{meeting}/backstage", ruling("go backstage", protocol.GoBackstage)},
	{"DELETE", "/meetings/{meeting}/backstage", ruling("go live", protocol.GoLive)},
	{"GET", "/meetings/{meeting}/event", eventDocument.get},
	{"PUT", "/meetings/{meeting}/event", eventDocument.put},
	{"DELETE", "/meetings/{meeting}/event", ruling("delete the event", protocol.SetEvent)},
	{"POST", "/meetings/{meeting}/reset", fresh((*Service).reset)},
	{"POST", "/meetings/{meeting}/ticket", (*Service).issueTicket},
	{"GET", "/meetings/{meeting}/access", accessDocument.get},
	{"PUT", "/meetings/{meeting}/access", accessDocument.put},
	{"DELETE", "/meetings/{meeting}/access", ruling("delete the access list", accessDocument.kind)},
	{"GET", "/meetings/{meeting}/recording", (*Service).getRecorded},
	{"PUT", "/meetings/{meeting}/recording", ruling("start recording", protocol.StartRecording)},
	{"DELETE", "/meetings/{meeting}/recording", ruling("stop recording", protocol.StopRecording)},
	{"GET", "/meetings/{meeting}/recordings", (*Service).getRecordings},
	{"GET", "/meetings/{meeting}/recordings/{recording}", (*Service).getContents},
	{"GET", "/meetings/{meeting}/recordings/{recording}/pieces/{piece}", (*Service).getPiece},
	{"GET", "/meetings/{meeting}/recordings/{recording}/export", (*Service).getExport},
	{"GET", "/meetings/{meeting}/recordings/{recording}/export/progress", (*Service).getProgress},
	{"DELETE", "/meetings/{meeting}/recordings/{recording}", fresh((*Service).deleteRecording)},
	{"PUT", "/meetings/{meeting}/recordings/{recording}/published", publication("publish a recording", moderation.PublishRecording)},
	{"DELETE", "/meetings/{meeting}/recordings/{recording}/published", publication("hide a recording", moderation.HideRecording)},
	{"GET", "/meetings/{meeting}/recordings/{recording}/cuts", (*Service).getCuts},
	{"PUT", "/meetings/{meeting}/recordings/{recording}/cuts", (*Service).putCuts},
	{"GET", "/meetings/{meeting}/activity", (*Service).getActivity},
	{"GET", "/meetings/{meeting}/activity.csv", (*Service).getActivityCSV},
	{"POST", "/meetings/{meeting}/activity", (*Service).postActivity},
	{"DELETE", "/meetings/{meeting}/activity", whileFresh((*Service).eraseActivity)},
}

// Register adds the API, /metrics and /debug/pprof/. All of them need an admin token.
func (s *Service) Register(mux *http.ServeMux) {
	for _, route := range routes {
		needed := token.Admin
		if route.method == http.MethodGet {
			needed = token.Read
		}
		mux.Handle(route.method+" "+Prefix+route.path, s.guardFor(needed, route.openToOrganisers(), func(w http.ResponseWriter, r *http.Request) {
			if r.PathValue("relay") != "" { // a leave takes as long as its data needs
				_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
			}
			if problem := takeNames(r); problem != nil {
				reply(w, problem)
			} else if problem := s.checkOwner(r); problem != nil {
				reply(w, problem)
			} else {
				reply(w, route.handle(s, r))
			}
		}))
	}
	mux.HandleFunc("OPTIONS "+Prefix+"/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization, If-Match, "+SequenceHeader)
		w.Header().Set("Access-Control-Allow-Methods", "POST, PUT, DELETE")
		w.WriteHeader(http.StatusNoContent)
	})
	mux.Handle("GET "+Prefix+"/openapi.yaml", s.guard(token.Read, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/yaml")
		_, _ = w.Write(openAPI) // fails only when the reader has gone
	}))
	mux.Handle(Prefix+"/", s.guard(token.Read, func(w http.ResponseWriter, _ *http.Request) {
		reply(w, &Problem{code: http.StatusNotFound, Message: "no such method and path: see " + Prefix + "/openapi.yaml"})
	}))
	mux.Handle("GET /metrics", s.guard(token.Read, s.metricsHandler()))
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+name, s.guard(token.Admin, handler))
	}
}

// RefuseUnclean goes in front of a ServeMux, which would redirect a path with a dot or an empty name to another request.
func RefuseUnclean(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given := r.URL.EscapedPath()
		split := strings.Count(given, "/") != strings.Count(cmp.Or(r.URL.RawPath, given), "/") // at a %2F beside a character that is not encoded
		if clean := path.Clean(given); strings.HasPrefix(clean, Prefix+"/") && (split || clean != strings.TrimSuffix(given, "/")) {
			reply(w, &Problem{code: http.StatusBadRequest, Message: "a name in the path is empty, . or .., or has a /: put - there, and the name in the query"})
			return
		}
		next.ServeHTTP(w, r)
	})
}

// guard admits only operators.
func (s *Service) guard(needed token.Scope, next http.HandlerFunc) http.HandlerFunc {
	return s.guardFor(needed, false, next)
}

// guardFor takes the token from a header alone. No browser adds that by itself, and no log has it. So any page may ask.
func (s *Service) guardFor(needed token.Scope, organisers bool, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", "ETag, "+SetHeader)
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		scheme, given, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		bearer, err := token.UnderAny(token.VerifyAdmin, s.Cluster().Keys(), given, time.Now())
		if !strings.EqualFold(scheme, "Bearer") {
			err = errors.New("send \"Authorization: Bearer TOKEN\", with a token from `trunkline token --admin`")
		} else if err == nil {
			err = s.checkOrganiser(bearer)
		}
		switch {
		case err != nil:
			w.Header().Set("WWW-Authenticate", "Bearer")
			reply(w, &Problem{code: http.StatusUnauthorized, Message: err.Error()})
		case bearer.Scope == token.Organise && organisers:
			next(w, r.WithContext(context.WithValue(r.Context(), organiserKey{}, bearer)))
		case bearer.Scope == token.Organise:
			reply(w, &Problem{code: http.StatusForbidden, Message: "an organiser's token opens only their own events"})
		case !bearer.Scope.Allows(needed):
			reply(w, &Problem{code: http.StatusForbidden, Message: "this token may only read"})
		default:
			next(w, r)
		}
	}
}

// stop wants the relay's own name, so that a load balancer or a wrong URL cannot stop another.
func (s *Service) stop(r *http.Request, forGood bool) any {
	if r.PathValue("relay") != s.Name {
		return &Problem{code: http.StatusNotFound, Message: "this is " + s.Name + ": a relay drains only itself"}
	}
	s.Drain(forGood)
	return nil
}

func reply(w http.ResponseWriter, body any) {
	if v, is := body.(versioned); is {
		w.Header().Set("ETag", `"`+strconv.FormatUint(v.version, 10)+`"`)
		body = v.body
	}
	if body == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	if data, is := body.(octets); is {
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(data) // fails only when the reader has gone
		return
	}
	if write, is := body.(func(http.ResponseWriter)); is {
		write(w)
		return
	}
	if sheet, is := body.(spreadsheet); is {
		w.Header().Set("Content-Type", "text/csv; charset=utf-8")
		_, _ = w.Write(sheet) // fails only when the reader has gone
		return
	}
	w.Header().Set("Content-Type", "application/json")
	switch body := body.(type) {
	case *Problem:
		w.WriteHeader(body.code)
	case *Spreading:
		w.WriteHeader(http.StatusAccepted)
	}
	_ = json.NewEncoder(w).Encode(body) // fails only when the reader has gone
}

// takeNames replaces a "-" in the path from the query, for names that no path can hold. It then checks all names.
func takeNames(r *http.Request) *Problem {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return &Problem{code: http.StatusBadRequest, Message: "percent-encode the query: " + err.Error()}
	}
	unnamed := false
	for _, name := range []string{"meeting", "participant"} {
		switch {
		case r.PathValue(name) != "-":
		case !query.Has(name):
			unnamed = true
		case query.Get(name) == "" || len(query[name]) > 1:
			return &Problem{code: http.StatusBadRequest, Message: "the query's " + name + " is empty or repeated"}
		default:
			r.SetPathValue(name, query.Get(name))
			query.Del(name)
		}
	}
	if r.Method != http.MethodGet && r.URL.RawQuery != "" && (unnamed || len(query) > 0) { // it would change the wrong thing
		return &Problem{code: http.StatusBadRequest, Message: "the query must have a name for each - in the path, and nothing else"}
	}
	return checkNames(r, query)
}

// checkNames refuses what no token could say, which also keeps every question within one datagram.
func checkNames(r *http.Request, query url.Values) *Problem {
	for _, name := range []string{"meeting", "participant", "prefix", "after"} {
		if err := token.CheckText(name, cmp.Or(r.PathValue(name), query.Get(name))); err != nil {
			return &Problem{code: http.StatusBadRequest, Message: err.Error()}
		}
	}
	return nil
}

func (s *Service) getRelays(r *http.Request) any {
	status := s.status(r.Context(), aboutHealth)
	return struct {
		Coverage
		Relays []Relay `json:"relays"`
	}{status.Coverage, status.Relays}
}

func (s *Service) getTrunks(r *http.Request) any {
	status := s.status(r.Context(), aboutHealth)
	return struct {
		Coverage
		Trunks []Trunk `json:"trunks"`
	}{status.Coverage, status.Trunks}
}

func (s *Service) getMeetings(r *http.Request) any {
	status := s.status(r.Context(), aboutMeetings)
	return struct {
		Coverage
		Meetings []Summary `json:"meetings"`
	}{status.Coverage, status.Meetings}
}

func (s *Service) getMeeting(r *http.Request) any {
	trees := s.trees(r.Context(), r.PathValue("meeting"))
	if trees.Name == "" {
		return notFound("nobody is in this meeting", trees.Unreached)
	}
	return trees
}

func limitOf(query url.Values, usual int) (int, *Problem) {
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(usual)))
	if err != nil || limit < 1 || limit > maxPage {
		return 0, &Problem{code: http.StatusBadRequest, Message: fmt.Sprintf("the limit is a number from 1 to %d", maxPage)}
	}
	return limit, nil
}

func (s *Service) getAttendees(r *http.Request) any {
	query := r.URL.Query()
	limit, problem := limitOf(query, usualPage)
	if problem != nil {
		return problem
	}
	return s.attendees(r.Context(), r.PathValue("meeting"), query.Get("prefix"), query.Get("behind"), query.Get("after"), limit)
}

func (s *Service) getParticipant(r *http.Request) any {
	found := s.participant(r.Context(), r.PathValue("meeting"), r.PathValue("participant"))
	if len(found.Connections) == 0 {
		return notFound("this participant is not in this meeting", found.Unreached)
	}
	return found
}
