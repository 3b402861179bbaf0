package netcheck

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
)

const (
	maxRequestBytes = 32 << 10
	tokenLife       = 2 * time.Minute
	// A download ends after downloadBytes or downloadTime, and a relay serves maxDownloads at once. So tests cannot crowd a meeting out.
	downloadBytes, downloadTime, maxDownloads = 8 << 20, 5 * time.Second, 8
)

// noise is longer than a compressing proxy's window.
var noise = sync.OnceValue(func() []byte {
	block := make([]byte, 256<<10)
	_, _ = rand.Read(block) // it cannot fail
	return block
})

// ErrBarred marks the error of a token that no relay would take.
var ErrBarred = errors.New("this invitation is not valid")

// Config describes a relay's part.
type Config struct {
	Region string
	Key    func() cluster.Key
	// Verify takes a token for any meeting.
	Verify    func(signed string) (token.Claims, error)
	NetworkOf func(*http.Request) netip.Prefix
	// Save returns once a crash cannot lose the record.
	Save func(record []byte) error
}

type service struct {
	Config
	downloads chan struct{}
}

// Register adds the three steps of a test. Each takes a form with the person's token.
func Register(mux *http.ServeMux, config Config) {
	s := &service{config, make(chan struct{}, maxDownloads)}
	mux.Handle("POST /v1/check/start", s.admit(s.start))
	mux.Handle("POST /v1/check/download", s.admit(s.download))
	mux.Handle("POST /v1/check/result", s.admit(s.result))
}

func (s *service) admit(next func(http.ResponseWriter, *http.Request, token.Claims)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Cache-Control", "no-store, no-transform")
		r.Body = http.MaxBytesReader(w, r.Body, maxRequestBytes)
		claims, err := s.Verify(r.PostFormValue("token"))
		switch {
		case errors.Is(err, ErrBarred):
			http.Error(w, err.Error(), http.StatusForbidden)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case claims.Meeting == Meeting: // or it could be renewed for ever
			http.Error(w, "a test needs an invitation", http.StatusForbidden)
		default:
			next(w, r, claims)
		}
	}
}

func (s *service) start(w http.ResponseWriter, _ *http.Request, _ token.Claims) {
	signed, err := token.Issue(s.Key(), token.Claims{Meeting: Meeting, Subject: rand.Text(), Role: token.Audience, Expires: time.Now().Add(tokenLife)})
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	_, _ = w.Write([]byte(signed)) // fails only when the reader has gone
}

func (s *service) download(w http.ResponseWriter, _ *http.Request, _ token.Claims) {
	select {
	case s.downloads <- struct{}{}:
		defer func() { <-s.downloads }()
	default:
		http.Error(w, "too many tests are running", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(downloadTime)) // the server's own then applies
	for range downloadBytes / len(noise()) {
		if _, err := w.Write(noise()); err != nil {
			return
		}
	}
}

func (s *service) result(w http.ResponseWriter, r *http.Request, claims token.Claims) {
	result := Result{At: time.Now().UTC(), Participant: claims.Subject, Name: claims.Name, Network: s.NetworkOf(r), Region: s.Region, Way: Way(r.PostFormValue("way"))}
	var err error
	result.Rate, err = strconv.ParseInt(r.PostFormValue("rate_bps"), 10, 64)
	if err != nil {
		result.Rate = -1
	}
	if err := result.check(); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	record, _ := json.Marshal(result) // of plain data
	if err := s.Save(record); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
