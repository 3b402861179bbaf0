package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

func TestFilesAreServedWithTheirTypeAndThePolicy(t *testing.T) {
	mux := http.NewServeMux()
	Site{Relays: func() []string { return []string{"https://east.example"} }}.Register(mux)
	get := func(path, tag string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("If-None-Match", tag)
		mux.ServeHTTP(response, request)
		return response
	}
	for path, want := range map[string]string{"/": "text/html", "/src/index.js": "text/javascript", "/page/icon.svg": "image/svg", "/site.json": "application/json"} {
		header := get(path, "").Header()
		if !strings.HasPrefix(header.Get("Content-Type"), want) || !strings.Contains(header.Get("Content-Security-Policy"), "'self' https://east.example wss://east.example;") {
			t.Errorf("%s: %v", path, header)
		}
		if code := get(path, header.Get("ETag")).Code; code != http.StatusNotModified {
			t.Errorf("%s is sent again: %d", path, code)
		}
	}
	for _, path := range []string{"/page/", "/package.json", "/tickets"} {
		if code := get(path, "").Code; code != http.StatusNotFound {
			t.Errorf("%s: %d", path, code)
		}
	}
}

func TestThePolicyNamesRelaysWhereItCan(t *testing.T) {
	var many []string
	for i := range 400 {
		many = append(many, fmt.Sprintf("https://relay-%d.example", i))
	}
	for want, relays := range map[string][]string{
		"ws://127.0.0.1:80 wss://b.example": {"https://b.example/path", "http://127.0.0.1:80", "https://b.example"},
		"ws:":                               {"http://[::1]:80"},
		"wss:":                              many,
	} {
		if got := (Site{Relays: func() []string { return relays }}).sources("ws"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheLockFileNamesNoRegistry(t *testing.T) {
	if lock, err := os.ReadFile("package-lock.json"); err != nil || strings.Contains(string(lock), `"resolved"`) {
		t.Errorf("package-lock.json has download addresses, or cannot be read (%v)", err)
	}
}
