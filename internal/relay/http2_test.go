package relay_test

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"path/filepath"
	"testing"

	"trunkline/client"
	"trunkline/internal/config"
)

func TestThePageComesOverOneConnectionAndAWebSocketHasItsOwn(t *testing.T) {
	c, dir := lone(t), t.TempDir()
	files := config.TLS{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	c.Amend(func(file *config.File) { file.Regions[0].Relays[0].HTTP.TLS = files })
	trusting := c.WriteCertificate(files).Transport.(*http.Transport).TLSClientConfig
	c.StartAll()
	for _, version := range []int{1, 2} {
		asker, dials := &http.Client{Transport: &http.Transport{TLSClientConfig: trusting.Clone(), ForceAttemptHTTP2: version == 2}}, 0
		counted := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectStart: func(string, string) { dials++ }})
		for _, path := range []string{"/", "/page/bundle.js", "/site.json"} {
			request, _ := http.NewRequestWithContext(counted, http.MethodGet, c.HTTP("east-1")+path, nil)
			response, err := asker.Do(request)
			ok(t, err)
			_, _ = io.Copy(io.Discard, response.Body)
			ok(t, response.Body.Close())
			if response.StatusCode != http.StatusOK || response.ProtoMajor != version || dials != 1 {
				t.Errorf("%s: %s by %s, after %d dials", path, response.Status, response.Proto, dials)
			}
		}
		speakInEast(t, c, client.Config{HTTPClient: asker})
	}
}
