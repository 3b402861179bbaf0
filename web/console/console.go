// Package console serves the operator's live page. Its files hold nothing of any cluster: the page
// asks for an admin token, and reads all that it shows from the API.
package console

import (
	"embed"
	"fmt"
	"net/http"
	"path"
)

// Path is where the console is served.
const Path = "/console/"

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed *.html *.css *.js
var files embed.FS

// Register adds the console. With demo, the page asks for no token, and has the demo's panels and buttons.
func Register(mux *http.ServeMux, demo bool) {
	pages := http.StripPrefix(Path, http.FileServerFS(files))
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		pages.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET "+path.Clean(Path), func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "."+Path) // relative, unlike http.Redirect's, since a proxy may add a folder
		w.WriteHeader(http.StatusFound)
	})
	mux.HandleFunc("GET "+Path+"site.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = fmt.Fprintf(w, `{"demo": %t}`, demo) // fails only when the reader has gone
	})
}
