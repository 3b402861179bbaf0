// Package browser puts real headless browsers into a run of the lab, and measures what they show.
package browser

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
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

// omniboxPages are loaded unseen for each window, which takes a second of CPU.
const omniboxPages = "WebUIOmniboxPopup,WebUIOmniboxAimPopup,WebUIOmniboxFullPopup"

// ChromiumFlags are those of a headless Chromium that has a fake camera and microphone, plays sound
// unasked, works on loopback and resolves no names. Each value is a string, or whether to give the flag.
func ChromiumFlags() map[string]any {
	flags := map[string]any{
		"no-sandbox":                       os.Geteuid() == 0, // it refuses to start as root otherwise
		"disable-features":                 "WebRtcHideLocalIpsWithMdns,MediaRouter," + omniboxPages,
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

// launch shows a page in a Chromium of its own. stop ends it, and so does this process's death: it
// watches the pipe that a debugger would speak on.
func launch(program, url string) (stop func(), err error) {
	profile, err := os.MkdirTemp("", "trunkline-browser-")
	if err != nil {
		return nil, err
	}
	args := []string{"--user-data-dir=" + profile, "--remote-debugging-pipe"}
	for name, value := range ChromiumFlags() {
		if text, ok := value.(string); ok {
			args = append(args, "--"+name+"="+text)
		} else if value == true {
			args = append(args, "--"+name)
		}
	}
	commands, lifeline, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(profile))
	}
	defer func() { _ = commands.Close() }()
	command := exec.Command(program, append(args, url)...)
	command.ExtraFiles = []*os.File{commands, os.Stderr} // it replies to nothing
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, lifeline.Close(), os.RemoveAll(profile))
	}
	return func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
		_ = lifeline.Close()
		_ = os.RemoveAll(profile)
	}, nil
}
