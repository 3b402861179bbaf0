// Package browser puts real headless browsers into a run of the lab, and measures what they show.
package browser

import (
	"errors"
	"os"
	"os/exec"
)

// ErrNoChromium says that there is none to run.
var ErrNoChromium = errors.New("no chromium, chromium-browser or google-chrome on the PATH")

// FindChromium returns the path of one.
func FindChromium() (string, error) {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", ErrNoChromium
}

// ChromiumFlags are those of a headless Chromium that has a fake camera and microphone, plays sound
// unasked, works on loopback and resolves no names. Each value is a string, or whether to give the flag.
func ChromiumFlags() map[string]any {
	flags := map[string]any{
		"no-sandbox":                       os.Geteuid() == 0, // it refuses to start as root otherwise
		"disable-features":                 "WebRtcHideLocalIpsWithMdns,MediaRouter",
		"host-resolver-rules":              "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"use-fake-device-for-media-stream": "fps=30",
		"autoplay-policy":                  "no-user-gesture-required",
	}
	for _, name := range []string{
		"headless", "disable-gpu", "disable-quic", "disable-dev-shm-usage", "no-first-run", "disable-background-networking",
		"disable-component-update", "disable-sync", "use-fake-ui-for-media-stream", "allow-loopback-in-peer-connection", "mute-audio",
	} {
		flags[name] = true
	}
	return flags
}
