package main

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"trunkline/internal/admin"
	"trunkline/internal/config"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
)

// mainVariable makes the test binary the trunkline command.
const mainVariable = "TRUNKLINE_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
	}
	crowd.RunIfWorker()
	m.Run()
}

// command runs trunkline, and checks its exit code and that it prints each of some texts.
func command(t *testing.T, args []string, code int, texts ...string) string {
	t.Helper()
	var output strings.Builder
	if got := run(t.Context(), args, &output, &output); got != code {
		t.Errorf("%q exits %d, not %d:\n%s", args, got, code, &output)
	}
	for _, text := range texts {
		if !strings.Contains(output.String(), text) {
			t.Errorf("%q does not print %q:\n%s", args, text, &output)
		}
	}
	return output.String()
}

func TestInitWritesAGoodFileAndReplacesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	file, key := filepath.Join(dir, "cluster.yaml"), filepath.Join(dir, "cluster.key")
	command(t, []string{"init", dir}, 0, file)
	command(t, []string{"check", "--config", file}, 0, "relay west-1")
	first, _ := os.ReadFile(key)
	command(t, []string{"init", dir}, exitBadInput, "already there")
	second, _ := os.ReadFile(key)
	if info, err := os.Stat(key); err != nil || info.Mode().Perm() != 0o600 || string(first) != string(second) {
		t.Errorf("the key changed, or others can read it: %v, %v", info, err)
	}

	uncommented := regexp.MustCompile(`(?m)^( *)# (- name|  |limits:|webhook:)`).ReplaceAllString(starterFile, "$1$2")
	for name, text := range map[string]string{"cluster.yaml": uncommented, "webhook.secret": "whsec_" + strings.Repeat("A", 32) + "\r\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	command(t, []string{"check", "--config", file}, 0, "https://west-2.example.com")
	if err := os.WriteFile(filepath.Join(dir, "webhook.secret"), []byte("short"), 0o600); err != nil {
		t.Fatal(err)
	}
	command(t, []string{"check", "--config", file}, exitBadInput, "webhook: the secret must be")
}

func TestStatusAndLoadOfARunningCluster(t *testing.T) {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 1})
	command(t, []string{"status", "--config", c.File()}, 0, "east > west", "All is well, says east-1")
	bearer := strings.TrimSpace(command(t, []string{"token", "--config", c.File(), "--admin", "--read-only"}, 0))
	var status admin.Status
	if err := json.Unmarshal([]byte(command(t, []string{"status", "--url", c.HTTP("west-1"), "--token", bearer, "--json"}, 0)), &status); err != nil || status.AnsweredBy != "west-1" {
		t.Errorf("got %+v, %v", status, err)
	}
	command(t, []string{"status", "--url", c.HTTP("west-1"), "--token", bearer + "x"}, exitFailed, "401")
	command(t, []string{"status"}, exitBadInput, "give --config")
	command(t, []string{"token", "--config", c.File(), "--admin", "--role", "audience"}, exitBadInput, "--role")
	command(t, []string{"load", "--config", c.File(), "--attendees", "0"}, exitBadInput, "give 1 to")

	running, _ := os.ReadFile(c.File())
	edited := filepath.Join(filepath.Dir(c.File()), "edited.yaml")
	if err := os.WriteFile(edited, append([]byte("epoch: 7\n"), running...), 0o600); err != nil {
		t.Fatal(err)
	}
	command(t, []string{"status", "--config", edited}, exitFailed, "send them SIGHUP")

	// A busy machine makes the run void, so its exit code is not judged.
	path, output := filepath.Join(t.TempDir(), "load.json"), new(strings.Builder)
	run(t.Context(), []string{"load", "--config", c.File(), "--attendees", "4", "--senders", "3", "--tiles", "1", "--page-every", "50ms", "--for", "2s", "--report", path}, output, output)
	var result struct {
		Attendees, Senders int
		Packets            int                 `json:"delivered_packets"`
		Acks               struct{ Count int } `json:"ack_ms"`
	}
	text, _ := os.ReadFile(path)
	if err := json.Unmarshal(text, &result); err != nil || result.Attendees != 4 || result.Senders != 3 || result.Packets == 0 || result.Acks.Count <= 20 {
		t.Errorf("got %+v, %v:\n%s", result, err, output)
	}

	if err := c.Relays["east-1"].Close(); err != nil {
		t.Fatal(err)
	}
	command(t, []string{"status", "--config", c.File()}, exitFailed, "east-2 could not reach east-1")
}

func TestASuccessorStartsAsSoonAsDrainReturns(t *testing.T) {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2})
	command(t, []string{"drain", "--config", c.File(), "--name", "east-1"}, 0, "has drained")
	file, err := config.Load(c.File())
	if err != nil {
		t.Fatal(err)
	}
	successor, err := relay.Start(file, "east-1", slog.New(slog.DiscardHandler))
	if err == nil {
		err = successor.Close()
	}
	if err != nil {
		t.Error(err)
	}
}

func TestCompletion(t *testing.T) {
	for words, want := range map[string]string{
		"": "\nrelay\n", "lab": "run\n", "lab run x.yaml": "--html\n", "token --role": "host\nspeaker\nguest\ninterpreter\ncaptioner\naudience\n", "completion": "zsh\n",
	} {
		command(t, strings.Fields("complete -- "+words), 0, want)
	}
	if files := command(t, strings.Fields("complete -- relay --config"), 0); files != "\n" {
		t.Errorf("for a file it offers %q", files)
	}
}
