package captioning

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// startTranslator runs one that writes in capitals, and does as some captions say.
func startTranslator() (io.WriteCloser, io.ReadCloser) {
	read, input := io.Pipe()
	text, printed := io.Pipe()
	go func() {
		defer printed.Close()
		for lines := bufio.NewScanner(read); lines.Scan() && lines.Text() != "quit"; {
			time.Sleep(map[string]time.Duration{"slow": 15 * time.Second, "stuck": 2 * time.Minute}[lines.Text()])
			if lines.Text() != "unanswered" {
				_, _ = fmt.Fprintln(printed, strings.ToUpper(lines.Text()))
			}
		}
	}()
	return input, text
}

func TestEachNewCaptionOfALanguageIsTranslatedOnceThroughACrash(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 1})
		host := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{c.URL("west-1")}, Token: c.Token("ada", token.Host), OnActivity: func(client.News) {}}))
		defer host.Close()
		post := func(item protocol.Item) {
			item.Kind = protocol.Caption
			must(host.Post(t.Context(), item))
			time.Sleep(time.Second)
		}
		post(protocol.Item{Language: "en", Text: "from before it came"})
		translator := must(JoinToTranslate(relaytest.Context(t), []string{c.URL("east-1")}, c.Token("robot", token.Captioner), "EN"))
		defer translator.Close()
		var log strings.Builder
		stopped := make(chan error)
		go func() {
			for err := ErrStartAgain; ; {
				if !errors.Is(err, ErrStartAgain) {
					stopped <- err
					return
				}
				input, text := startTranslator()
				err = translator.Run(t.Context(), "ja", input, text, slog.New(slog.NewTextHandler(&log, nil)))
				_ = text.Close()
			}
		}()

		time.Sleep(time.Second)
		post(protocol.Item{Language: "en", Text: "one\nand two"})
		post(protocol.Item{Language: "en", Text: "a translation", Of: 1})
		post(protocol.Item{Language: "enm", Text: "another language"})
		post(protocol.Item{Language: "en", Text: "for the crew", Backstage: true})
		c.Crash(translator.Relay().Name)
		post(protocol.Item{Language: "en-GB", Text: "three"})
		time.Sleep(time.Minute)
		post(protocol.Item{Language: "en", Text: "unanswered"})
		post(protocol.Item{Language: "en", Text: "unanswered"})
		time.Sleep(2 * time.Minute)
		for _, text := range []string{"four", "slow", "a password", "five", "stuck", "six"} {
			must(host.Post(t.Context(), protocol.Item{Kind: protocol.Caption, Language: "en", Text: text}))
		}
		time.Sleep(3 * time.Minute)
		for _, caption := range host.Items(protocol.Caption) {
			if caption.Text == "a password" {
				must(0, host.SetState(t.Context(), caption.ID, protocol.ItemDeleted))
			}
		}
		time.Sleep(time.Second)
		post(protocol.Item{Language: "en", Text: "quit"})
		if err := <-stopped; !errors.Is(err, ErrRecogniserEnded) || strings.Count(log.String(), "must flush") != 4 {
			t.Errorf("it has stopped with %v, and logged %s", err, &log)
		}
		var got []string
		for _, caption := range host.Items(protocol.Caption) {
			if caption.Language == "ja" {
				got = append(got, caption.Text)
			}
		}
		if strings.Join(got, "|") != "ONE AND TWO|THREE|FOUR|SLOW|FIVE|SIX" {
			t.Errorf("the translations are %q", got)
		}
	})
}

// At a heal, a relay withholds past captions until it knows all cuts, and lets live ones pass them.
func TestACaptionThatALaterOneHasPassedIsTranslated(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3})
		host := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token("ada", token.Host), OnActivity: func(client.News) {}}))
		defer host.Close()
		translator := must(JoinToTranslate(relaytest.Context(t), []string{c.URL("west-1")}, c.Token("robot", token.Captioner), "en"))
		defer translator.Close()
		input, text := startTranslator()
		defer text.Close()
		go func() { _ = translator.Run(t.Context(), "ja", input, text, slog.New(slog.DiscardHandler)) }()

		var west []netip.AddrPort
		for _, name := range []string{"west-1", "west-2", "west-3"} {
			west = append(west, must(c.Config.Relay(name)).Link.Listen.AddrPort)
		}
		time.Sleep(5 * time.Second)
		for i := range 20 {
			if side, changes := map[int][]netip.AddrPort{3: west, 14: nil}[i]; changes {
				relaytest.Network(t).Cut(side...)
			}
			must(host.Post(t.Context(), protocol.Item{Kind: protocol.Caption, Language: "en", Text: fmt.Sprint("line ", i)}))
			time.Sleep(600 * time.Millisecond)
		}
		time.Sleep(30 * time.Second)
		translations := map[protocol.ItemID]int{}
		for _, caption := range host.Items(protocol.Caption) {
			translations[caption.Of]++
		}
		for _, caption := range host.Items(protocol.Caption) {
			if caption.Of == 0 && translations[caption.ID] != 1 {
				t.Errorf("%q has %d translations", caption.Text, translations[caption.ID])
			}
		}
		if translations[0] != 20 {
			t.Errorf("%d captions are listed", translations[0])
		}
	})
}
