package rig

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"trunkline/internal/lab/needs"
)

// Firefox is the program to test in, if not Chromium.
var Firefox = flag.String("firefox", "", "run the tests in this Firefox `program` instead of Chromium")

// firefoxPreferences give it a fake camera and microphone, let it work on loopback, and resolve no names.
// Only a page with a lasting camera permission gets the loopback address.
const firefoxPreferences = `
user_pref("media.navigator.streams.fake", true);
user_pref("media.navigator.permission.disabled", true);
user_pref("media.peerconnection.ice.loopback", true);
user_pref("permissions.default.camera", 1);
user_pref("media.peerconnection.ice.obfuscate_host_addresses", false);
user_pref("media.autoplay.default", 0);
user_pref("media.cubeb.force_null_context", true);
user_pref("network.dns.disabled", true);
`

// bidi speaks enough of WebDriver BiDi to open windows and run scripts, one call at a time.
type bidi struct {
	socket *websocket.Conn
	lastID int
}

type fields = map[string]any

type bidiResult struct {
	Context          string
	Result           struct{ Value string }
	ExceptionDetails *struct{ Text string }
}

func (b *bidi) call(ctx context.Context, method string, params fields) (result bidiResult, err error) {
	b.lastID++
	if err := wsjson.Write(ctx, b.socket, fields{"id": b.lastID, "method": method, "params": params}); err != nil {
		return result, err
	}
	var reply struct {
		Error, Message string
		Result         json.RawMessage
	}
	if err := wsjson.Read(ctx, b.socket, &reply); err != nil {
		return result, err
	} else if reply.Error != "" {
		return result, fmt.Errorf("%s: %s: %s", method, reply.Error, reply.Message)
	}
	err = json.Unmarshal(reply.Result, &result)
	if result.ExceptionDetails != nil {
		err = errors.New(result.ExceptionDetails.Text)
	}
	return result, err
}

// StartFirefox starts the one that -firefox names, or else Debian's, with some more preferences turned on, or after a "!" off.
func StartFirefox(t *testing.T, turnedOn ...string) Opener {
	program, err := exec.LookPath(cmp.Or(*Firefox, "firefox-esr"))
	needs.Program(t, err)
	profile, preferences := t.TempDir(), []byte(firefoxPreferences)
	for _, name := range turnedOn {
		name, off := strings.CutPrefix(name, "!")
		preferences = fmt.Appendf(preferences, "user_pref(%q, %v);\n", name, !off)
	}
	if err := os.WriteFile(filepath.Join(profile, "user.js"), preferences, 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.Command(program, "--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0")
	command.Env, command.SysProcAttr = append(os.Environ(), "HOME="+profile), &syscall.SysProcAttr{Setpgid: true}
	output := Must(command.StderrPipe())(t)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	kill := func() { _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	t.Cleanup(func() {
		kill()
		_ = command.Wait()
	})
	defer time.AfterFunc(Patience, kill).Stop()
	var address string
	for lines := bufio.NewScanner(output); address == "" && lines.Scan(); {
		_, address, _ = strings.Cut(lines.Text(), "WebDriver BiDi listening on ")
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()

	socket, _, err := websocket.Dial(t.Context(), address+"/session", nil) //nolint:bodyclose // the library does
	if err != nil {
		t.Fatal(err)
	}
	socket.SetReadLimit(-1)
	driver := &bidi{socket: socket}
	Must(driver.call(t.Context(), "session.new", fields{"capabilities": fields{"alwaysMatch": fields{"acceptInsecureCerts": true}}}))(t)
	return func(url string) *Tab {
		window := Must(driver.call(t.Context(), "browsingContext.create", fields{"type": "window"}))(t).Context
		Must(driver.call(t.Context(), "browsingContext.navigate", fields{"context": window, "url": url, "wait": "complete"}))(t)
		return &Tab{T: t, Ctx: t.Context(), Describe: "document.body.innerText", run: func(ctx context.Context, expression string) (string, error) {
			result, err := driver.call(ctx, "script.evaluate", fields{
				"expression": expression, "target": fields{"context": window}, "awaitPromise": true, "userActivation": true,
			})
			return result.Result.Value, err
		}}
	}
}
