package relay_test

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/logs"
)

func TestARelayWithAFullLogBeginsNoVisit(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		unread, out := io.Pipe()
		defer func() {
			go func() { _, _ = io.Copy(io.Discard, unread) }()
			synctest.Wait() // a log tries for ever to write what it has
			_ = unread.Close()
		}()
		log, _ := logs.New(out, func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })
		running, err := relay.StartOn(relaytest.Host(t), c.Config, "east-1", log)
		if err != nil {
			t.Fatal(err)
		}
		defer running.Close()
		relaytest.Await(t, "the relay", running.Ready)
		for record := strings.Repeat("x", 1<<20); !logs.Full(log); {
			log.Info(logs.Visit, "record", record)
		}
		join := func(patience time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			viewer, err := relaytest.Watch(ctx, client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token("bo", token.Audience)})
			if err == nil {
				viewer.Close()
			}
			return err
		}
		if join(2*time.Second) == nil {
			t.Error("it began a visit that it cannot record")
		}
		if running.Ready() {
			t.Error("it says that it is ready")
		}
		go func() { _, _ = io.Copy(io.Discard, unread) }()
		relaytest.Await(t, "the log", func() bool { return !logs.Full(log) })
		if err := join(time.Minute); err != nil {
			t.Error(err)
		}
	})
}
