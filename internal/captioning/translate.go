package captioning

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"time"

	"trunkline/client"
	"trunkline/protocol"
)

const (
	// mostWaiting is how many captions wait for a translator that does not read them.
	mostWaiting = 32
	// answerWithin is how long a translator may print nothing before the log says so.
	answerWithin = 10 * time.Second
)

// IsIn reports whether a caption's tag is a language, or a region's form of it.
func IsIn(tag, language string) bool {
	return strings.HasPrefix(strings.ToLower(tag)+"-", strings.ToLower(language)+"-")
}

// JoinToTranslate is Join for a captioner whose program reads the new captions of one language, a line each, in place of the sound.
func JoinToTranslate(ctx context.Context, relays []string, token, from string) (*Captioner, error) {
	waiting := make(chan string, mostWaiting)
	take := func(news client.News) {
		for _, item := range news.Fresh {
			stale := item.At <= news.JoinedAt || item.At+uint64(postPatience.Milliseconds()) < news.ResumedAt
			if stale || item.Kind != protocol.Caption || item.Backstage || !IsIn(item.Language, from) {
				continue
			}
			if len(waiting) == mostWaiting {
				select {
				case <-waiting: // the oldest is of least use
				default:
				}
			}
			waiting <- strings.ReplaceAll(item.Text, "\n", " ") + "\n"
		}
	}
	c := &Captioner{config: client.Config{Relays: relays, Token: token, Program: true, Slots: 1, OnActivity: take}}
	c.feed = func(ctx context.Context, input io.WriteCloser, log *slog.Logger) {
		defer func() { _ = input.Close() }()
		for {
			select {
			case <-ctx.Done():
				return
			case line := <-waiting:
				c.expectAnswer(ctx, log)
				_, _ = io.WriteString(input, line) // a translator that has ended also ends its lines
			}
		}
	}
	return c, c.join(ctx)
}

// expectAnswer warns once for each silence. Most programs hold their lines back when they write to a pipe.
func (c *Captioner) expectAnswer(ctx context.Context, log *slog.Logger) {
	if lines := c.lines.Load(); c.expected <= lines {
		c.expected = lines + 1
		time.AfterFunc(answerWithin, func() {
			if ctx.Err() == nil && c.lines.Load() == lines {
				log.Warn("the translator prints nothing: it must flush each line, as with python -u or stdbuf -oL", "after", answerWithin)
			}
		})
	}
}
