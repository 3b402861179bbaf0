// Package whip serves WHIP (RFC 9725) for encoders and WHEP for players. docs/whip.md describes both.
package whip

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"trunkline/internal/signal/server"
	"trunkline/internal/signal/signalling"
	"trunkline/protocol"
)

const (
	sdpType      = "application/sdp"
	fragmentType = "application/trickle-ice-sdpfrag"
)

// sessions holds a relay's WHIP and WHEP sessions.
type sessions struct {
	relay   *server.Server
	maxBody int64
	stalled sync.Map // the tokens of players whose last handshake stalled

	mu     sync.Mutex
	guests map[string]*server.Guest // by the random last part of the session's URL
	closed map[string]*server.Guest // those that their clients have ended, and may yet DELETE
}

// Register serves /whip/MEETING, /whep/MEETING and the sessions under them.
func Register(mux *http.ServeMux, relay *server.Server, maxBody int) {
	s := &sessions{relay: relay, maxBody: int64(maxBody), guests: map[string]*server.Guest{}, closed: map[string]*server.Guest{}}
	for _, root := range []string{"/whip", "/whep"} {
		mux.Handle(root+"/{meeting}", resource("POST", func(w http.ResponseWriter, r *http.Request) { s.create(w, r, root == "/whep") }))
		mux.Handle(root+"/{meeting}/{session}", resource("PATCH, DELETE", s.change))
	}
}

// resource answers what all of them have in common. Any origin may ask: entry depends on a token, never on a cookie.
func resource(methods string, serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "Location, Link, Accept-Post, Accept-Patch, Retry-After")
		header.Set("Cache-Control", "no-store")
		header.Set("Allow", "OPTIONS, GET, HEAD, "+methods)
		if methods == http.MethodPost {
			header.Set("Accept-Post", sdpType)
		} else {
			header.Set("Accept-Patch", fragmentType)
		}
		switch r.Method {
		case http.MethodOptions:
			header.Set("Access-Control-Allow-Methods", header.Get("Allow"))
			header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
			header.Set("Access-Control-Max-Age", "7200")
		case http.MethodGet, http.MethodHead:
			w.WriteHeader(http.StatusNoContent)
		default:
			for method := range strings.SplitSeq(methods, ", ") {
				if method == r.Method {
					serve(w, r)
					return
				}
			}
			problem(w, http.StatusMethodNotAllowed, "use "+methods)
		}
	}
}

func (s *sessions) create(w http.ResponseWriter, r *http.Request, watches bool) {
	id := rand.Text()
	request := signalling.GuestRequest{Meeting: r.PathValue("meeting"), Token: bearer(r), Closed: func(why protocol.Reason) { s.noteEnd(id, why) }}
	if request.Token == "" {
		refuse(w, protocol.BadToken, "send a token, as Authorization: Bearer TOKEN")
		return
	}
	var err error
	if watches {
		var languageErr error
		request.Stage, err = stageOf(r.URL.Query())
		request.Language, languageErr = protocol.ParseLanguage(r.URL.Query().Get("language"))
		err = errors.Join(err, languageErr)
		if err != nil {
			problem(w, http.StatusBadRequest, err.Error())
			return
		}
		request.Stalled = func() { s.noteStall(request.Token) }
		_, request.PreferTCP = s.stalled.LoadAndDelete(request.Token)
	}
	var ok bool
	request.Offer, ok = s.body(w, r, sdpType)
	if !ok {
		return
	}
	s.mu.Lock()
	s.guests[id] = nil // so that it is noticed if the guest ends before Admit returns
	s.mu.Unlock()
	guest, err := s.relay.Admit(request)
	if err != nil {
		s.forget(id)
		refuse(w, signalling.Reason(err), err.Error())
		return
	}
	s.mu.Lock()
	if _, live := s.guests[id]; live {
		s.guests[id] = guest
	}
	s.mu.Unlock()

	for _, ice := range guest.ICEServers {
		for _, address := range ice.URLs {
			w.Header().Add("Link", link(address, ice))
		}
	}
	// It names this relay, since a load balancer may have chosen it, and ffmpeg needs a whole URL.
	root, _, _ := strings.Cut(r.URL.Path[1:], "/")
	w.Header().Set("Location", fmt.Sprintf("%s/%s/%s/%s", s.relay.URL(), root, url.PathEscape(request.Meeting), id))
	w.Header().Set("Content-Type", sdpType)
	w.Header().Set("Content-Length", strconv.Itoa(len(guest.Answer)))
	w.WriteHeader(http.StatusCreated)
	_, _ = io.WriteString(w, guest.Answer)
}

func (s *sessions) forget(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.guests, id)
	delete(s.closed, id)
}

// noteEnd keeps a session for the DELETE that many clients send just after they have closed their connection.
func (s *sessions) noteEnd(id string, why protocol.Reason) {
	const deleteWithin = 10 * time.Second
	s.mu.Lock()
	defer s.mu.Unlock()
	if why == protocol.Ended {
		s.closed[id] = s.guests[id]
		time.AfterFunc(deleteWithin, func() { s.forget(id) })
	}
	delete(s.guests, id)
}

// noteStall has a player's next session use TCP. Behind a firewall that passes only STUN it would choose UDP again.
func (s *sessions) noteStall(token string) {
	const retryWithin = 10 * time.Minute
	mark := new(byte)
	s.stalled.Store(token, mark)
	time.AfterFunc(retryWithin, func() { s.stalled.CompareAndDelete(token, mark) })
}

// stageOf reads ?layer= and ?source=. The default is whoever has the floor, at the best layer that fits.
func stageOf(query url.Values) (*protocol.Tile, error) {
	stage := &protocol.Tile{Layer: protocol.High}
	if query.Has("source") {
		id, err := strconv.ParseUint(query.Get("source"), 10, 32)
		stage.Source = protocol.SourceID(id)
		if err != nil {
			return nil, errors.New("source must be a source's id, in decimal")
		}
	}
	if query.Has("layer") && stage.Layer.UnmarshalText([]byte(query.Get("layer"))) != nil {
		return nil, errors.New("layer must be low, medium or high")
	}
	return stage, nil
}

func (s *sessions) find(r *http.Request) *server.Guest {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := r.PathValue("session")
	if r.Method == http.MethodDelete && s.closed[id] != nil {
		return s.closed[id]
	}
	return s.guests[id]
}

func (s *sessions) change(w http.ResponseWriter, r *http.Request) {
	guest := s.find(r)
	held := guest != nil && guest.HeldBy(bearer(r)) // which comes after any ruling that has ended it
	switch {
	case s.find(r) == nil || guest == nil:
		problem(w, http.StatusNotFound, "this session has ended, or is not of this relay")
	case !held:
		refuse(w, protocol.BadToken, "send a token of the participant who started this session")
	case r.Method == http.MethodDelete:
		guest.Close()
		s.forget(r.PathValue("session"))
	default:
		if fragment, ok := s.body(w, r, fragmentType); ok {
			patch(w, r, guest, fragment)
		}
	}
}

// patch takes trickled candidates, which an ICE-lite relay has no use for, and refuses a restart.
func patch(w http.ResponseWriter, r *http.Request, guest *server.Guest, fragment string) {
	restart, err := restarts(fragment, guest.Remote.Ufrag, guest.Remote.Password)
	switch match := r.Header.Get("If-Match"); {
	case err != nil:
		problem(w, http.StatusBadRequest, err.Error())
	case restart:
		problem(w, http.StatusUnprocessableEntity, "ICE restarts are not supported: start a new session")
	case match != "" && match != "*":
		problem(w, http.StatusPreconditionFailed, "this session has no entity tag")
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

// restarts reports whether an SDP fragment (RFC 8840) has other ICE credentials than the session.
func restarts(fragment, ufrag, password string) (restart bool, err error) {
	lines := strings.FieldsFunc(fragment, func(r rune) bool { return r == '\r' || r == '\n' })
	if len(lines) == 0 {
		return false, errors.New("the SDP fragment is empty")
	}
	for _, line := range lines {
		if len(line) < 3 || line[1] != '=' {
			return false, errors.New("the body is not an SDP fragment")
		}
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		restart = restart || name == "a=ice-ufrag" && value != ufrag || name == "a=ice-pwd" && value != password
	}
	return restart, nil
}

func bearer(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}

// body reads a request of one type, or else answers it.
func (s *sessions) body(w http.ResponseWriter, r *http.Request, want string) (string, bool) {
	if given, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); given != want {
		problem(w, http.StatusUnsupportedMediaType, "the Content-Type must be "+want)
		return "", false
	}
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, s.maxBody))
	if _, long := errors.AsType[*http.MaxBytesError](err); long {
		problem(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is longer than %d bytes", s.maxBody))
	} else if err != nil {
		problem(w, http.StatusBadRequest, "the body was cut short")
	}
	return string(text), err == nil
}

var quoted = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func link(address string, server protocol.ICEServer) string {
	value := "<" + address + `>; rel="ice-server"`
	if server.Username != "" {
		value += `; username="` + quoted.Replace(server.Username) + `"; credential="` + quoted.Replace(server.Credential) + `"`
	}
	return value
}

func refuse(w http.ResponseWriter, reason protocol.Reason, detail string) {
	status := http.StatusServiceUnavailable
	switch reason {
	case protocol.BadRequest:
		status = http.StatusBadRequest
	case protocol.BadToken:
		status = http.StatusUnauthorized
		w.Header().Set("WWW-Authenticate", "Bearer")
	case protocol.Forbidden, protocol.Removed, protocol.MeetingEnded:
		status = http.StatusForbidden
	default:
		w.Header().Set("Retry-After", "1")
	}
	problem(w, status, detail)
}

// problem answers as in RFC 9457.
func problem(w http.ResponseWriter, status int, detail string) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]any{"status": status, "title": http.StatusText(status), "detail": detail})
}
