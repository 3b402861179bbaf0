package logs

import (
	"fmt"
	"log"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodIsCountedAndDrownsNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		logger := slog.New(Limit(slog.NewTextHandler(&text, nil)))
		library := log.New(Writer{logger.With("relay", "east-1"), "HTTP error"}, "", 0)
		for port := range 1000 {
			library.Printf("bad handshake from port %d", port)
		}
		logger.Info("trunk taken")
		time.Sleep(interval)
		library.Print("one more")
		lines := strings.Split(strings.TrimSpace(text.String()), "\n")
		if len(lines) != burst+2 || !strings.Contains(lines[burst], "trunk taken") || !strings.Contains(lines[burst+1], fmt.Sprint("dropped=", 1000-burst)) {
			t.Errorf("%d lines, ending with %q", len(lines), lines[len(lines)-2:])
		}
	})
}

func TestMessagesThatAllDifferCannotFloodEither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		logger := slog.New(Limit(slog.NewTextHandler(&text, nil)))
		for i := range 10_000 {
			logger.Info(fmt.Sprint("message ", i))
		}
		if lines := strings.Count(text.String(), "\n"); lines != maxMessages+burst {
			t.Errorf("%d lines", lines)
		}
	})
}
