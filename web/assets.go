package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"maps"
	"mime"
	"net/http"
	"path"
	"regexp"
	"sync"
	"time"
)

//go:embed page src
var files embed.FS

func fileNames() (names []string) {
	_ = fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, _ error) error { // they are in the binary
		if !entry.IsDir() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// release is all that is served but site.json.
type release struct {
	// version covers every file, so the service worker knows from the page's tag alone that its copy is of another release.
	version string
	assets  map[string]asset
}

type asset struct {
	plain   []byte
	gzipped func() []byte // may be nil
}

// built is made at the first request, so a relay whose page nobody loads never pays for it.
var built = sync.OnceValues(func() (release, error) {
	contents, hash := map[string][]byte{}, sha256.New()
	for _, name := range fileNames() {
		contents[name], _ = files.ReadFile(name) // it is in the binary
		hash.Write(contents[name])
	}
	r := release{version: fmt.Sprintf("%.12x", hash.Sum(nil)), assets: map[string]asset{}}
	bundled, err := bundle(files, r.version)
	maps.Copy(contents, bundled)
	for name, content := range contents {
		r.assets[name] = asset{content, sync.OnceValue(func() []byte { return compress(content) })}
	}
	return r, err
})

func compress(content []byte) []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestCompression)
	_, _ = w.Write(content) // to memory
	_ = w.Close()
	return packed.Bytes()
}

var takesGzip = regexp.MustCompile(`(?i)\bgzip\s*($|,|;\s*q=(1|0\.0*[1-9]))`)

// serve lets a file be kept for good only at an address that names its version, so a new release never runs beside old files.
func (a asset) serve(w http.ResponseWriter, r *http.Request, name, version string) {
	header, content := w.Header(), a.plain
	header.Set("Cache-Control", "no-cache")
	if r.URL.RawQuery == "v="+version {
		header.Set("Cache-Control", "max-age=31536000, immutable")
	}
	header.Set("ETag", `W/"`+version+`"`)
	header.Set("Vary", "Accept-Encoding")
	if kind := mime.TypeByExtension(path.Ext(name)); kind != "" && a.gzipped != nil && takesGzip.MatchString(r.Header.Get("Accept-Encoding")) {
		header.Set("Content-Type", kind)
		header.Set("Content-Encoding", "gzip")
		content = a.gzipped()
	}
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}
