// Package web serves the meeting page as one bundle, and the client library under it as it is written.
package web

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// maxOriginBytes keeps the policy within what proxies allow for all of a response's headers.
const maxOriginBytes = 3000

// Site says where the page runs.
type Site struct {
	// Relays gives the http or https URLs of the cluster's relays. The page may connect to no others.
	Relays func() []string
	// Grows, if set, reports whether relays join by themselves. The page may then connect to any host.
	Grows func() bool
	// FrameAncestors, if set, gives the origins that may frame the page.
	FrameAncestors func() []string
	// Demo has the page ask its server for a token. No relay sets it.
	Demo *Demo
}

// Demo is what the demo offers in its lobby.
type Demo struct {
	Rooms  []Room `json:"rooms"`
	Status string `json:"status"` // the path of its live page
}

// Room is a meeting that anybody may enter.
type Room struct {
	Name      string `json:"name"`
	Title     string `json:"title"`
	Meeting   string `json:"-"` // if that is not the name
	WatchOnly bool   `json:"watch_only,omitempty"`
	Language  string `json:"language,omitempty"` // into which its guest interprets
}

// Register adds the page at /, and its files under /page/ and /src/.
func (s Site) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /site.json", func(w http.ResponseWriter, r *http.Request) {
		description := s.describe()
		s.protect(w.Header())
		asset{plain: description}.serve(w, r, "site.json", fmt.Sprintf("%.12x", sha256.Sum256(description)))
	})
	for _, name := range append(fileNames(), scriptName, scriptName+".map", stylesName, stylesName+".map") {
		mux.HandleFunc("GET /"+cmp.Or(atTheRoot[name], name), func(w http.ResponseWriter, r *http.Request) {
			release, err := built()
			if err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
				return
			}
			s.protect(w.Header())
			release.assets[name].serve(w, r, name, release.version)
		})
	}
	mux.HandleFunc("GET /organise", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "./?organise") // the page's own address is the one that a provider knows
		w.WriteHeader(http.StatusFound)
	})
	mux.HandleFunc("/{link}", mendLink)
	mux.HandleFunc("GET /m/{meeting...}", openMeeting)
	mux.HandleFunc("GET /check", openCheck)
	mux.HandleFunc("GET /check/{meeting...}", openCheck)
}

// openMeeting leads from a meeting's one link to the page, which signs the person in.
func openMeeting(w http.ResponseWriter, r *http.Request) { openPage(w, r, "?m=") }

// openCheck leads to the page's test of the connection. Without a meeting, that takes the link's token.
func openCheck(w http.ResponseWriter, r *http.Request) { openPage(w, r, "?check&m=") }

func openPage(w http.ResponseWriter, r *http.Request, query string) {
	root := cmp.Or(strings.Repeat("../", strings.Count(r.URL.EscapedPath(), "/")-1), "./") // relative, since a proxy may add a folder
	w.Header().Set("Location", root+query+url.QueryEscape(strings.TrimSuffix(r.PathValue("meeting"), "/")))
	w.WriteHeader(http.StatusFound)
}

// atTheRoot has the page, and the service worker, which serves only its own folder.
var atTheRoot = map[string]string{indexName: "{$}", "page/worker.js": "worker.js"}

// mendLink follows an invitation whose # a mail program has escaped, once or more.
func mendLink(w http.ResponseWriter, r *http.Request) {
	link := r.PathValue("link")
	for strings.HasPrefix(link, "%") {
		link, _ = url.PathUnescape(link) // an error leaves it empty
	}
	if !strings.HasPrefix(link, "#token") {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Location", "./#"+url.PathEscape(link[1:])) // relative, since a proxy may add a folder
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusFound)
}

func (s Site) protect(header http.Header) {
	header.Set("Content-Security-Policy", s.policy())
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
}

// describe names the relays too, so that a page whose own relay dies before it has said hello can still join.
func (s Site) describe() []byte {
	description := struct {
		Demo   *Demo    `json:"demo,omitempty"`
		Relays []string `json:"relays,omitempty"`
	}{Demo: s.Demo}
	if s.Relays != nil {
		description.Relays = s.Relays()
	}
	text, _ := json.Marshal(description) // of plain data
	return text
}

func (s Site) policy() string {
	relays, framers := s.sources("ws", "http"), ""
	if s.FrameAncestors != nil {
		framers = strings.Join(s.FrameAncestors(), " ")
	}
	return "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' https: http:; media-src blob:; connect-src 'self' " + relays +
		"; base-uri 'none'; form-action 'none'; frame-ancestors " + cmp.Or(framers, "'none'") + "; require-trusted-types-for 'script'"
}

// sources names the relays under some schemes or their secure forms, or only those schemes where the list would be too long
// or has an IPv6 address, which a policy cannot express.
func (s Site) sources(kinds ...string) string {
	if s.Relays == nil {
		return ""
	}
	var origins, schemes []string
	for _, relay := range s.Relays() {
		parsed, err := url.Parse(relay)
		if err != nil {
			continue
		}
		for _, kind := range kinds {
			scheme := kind + strings.TrimPrefix(parsed.Scheme, "http") + ":"
			origins, schemes = append(origins, scheme+"//"+parsed.Host), append(schemes, scheme)
		}
	}
	list := func(sources []string) string {
		slices.Sort(sources)
		return strings.Join(slices.Compact(sources), " ")
	}
	if exact := list(origins); len(exact) <= maxOriginBytes && !strings.ContainsAny(exact, "[_;,'") && (s.Grows == nil || !s.Grows()) {
		return exact
	}
	return list(schemes)
}
