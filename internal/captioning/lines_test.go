package captioning

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// captionsOf runs a recogniser that prints some texts a minute apart, and gives its captions while it still runs.
func captionsOf(t *testing.T, texts ...string) []protocol.Item {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	captioner := must(Join(relaytest.Context(t), []string{c.URL("east-1")}, c.Token("robot", token.Captioner)))
	defer captioner.Close()
	heard, sound := io.Pipe()
	defer heard.Close()
	text, said := io.Pipe()
	stopped := make(chan error)
	go func() { stopped <- captioner.Run(t.Context(), "en", sound, text, slog.New(slog.DiscardHandler)) }()
	for _, printed := range texts {
		must(io.WriteString(said, printed))
		time.Sleep(time.Minute)
	}
	captions := captioner.Items(protocol.Caption)
	must(0, said.Close())
	if err := <-stopped; !errors.Is(err, ErrRecogniserEnded) {
		t.Error(err)
	}
	return captions
}

func TestCaptionsAreWhatARecogniserLeavesOnItsTerminal(t *testing.T) {
	for want, printed := range map[string][]string{
		"Good morning all|Thank you": {"Good mor\x1b[2K\rGood morning all\n\x1b[1;32mThank\x1b[0m you\x1b[K\r\n"},
		"Ice cream|Yes":              {"I scream for\rIce cream\n", "No\r", "Yes\n"},
		"hello":                      {"\x1b[?25l\x1b]0;a title\ahelp\b\x1b(Blo there\x1b[6D\n"},
		"the link [2K]":              {"gone\r\x1b[K\nthe\x1b[1Gthe \x1b]8;;https://example.com\x1b\\link\x1b]8;;\x1b\\ [2K]\n"},
		"One|Two and more|Three":     {"One\rTwo\rTwo and more\r", "Three\r"},
		"Ready|One|Two|Three|Four":   {"Ready\r\n", "One\r", "Two\n", "Three\r", "Four\r"},
		"Good|Good day|So long":      {"Good\r", "Good day\n", "So\r", "So long\n"},
	} {
		t.Run(want, func(t *testing.T) {
			relaytest.Virtual(t, func(t *testing.T) {
				var got []string
				for _, caption := range captionsOf(t, printed...) {
					got = append(got, caption.Text)
				}
				if !slices.Equal(got, strings.Split(want, "|")) {
					t.Errorf("%q gives %q", printed, got)
				}
			})
		})
	}
}

func TestLinesThatComeTogetherAreEachLeftTimeToBeRead(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		captions := captionsOf(t, strings.Repeat(strings.Repeat("some more words ", 12)+"\n", 3))
		if len(captions) != 6 {
			t.Fatal(captions)
		}
		for i, next := range captions[1:] {
			if ms := next.At - captions[i].At; ms < 1500 || ms > 3100 {
				t.Errorf("caption %d is followed after %d ms", i, ms)
			}
		}
	})
}
