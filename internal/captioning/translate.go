package captioning

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"trunkline/client"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// mostWaiting is how many captions wait for a translator that does not read them.
	mostWaiting = 32
	// A translator has answerWithin for a line. It has startWithin for its first, which may wait for a model, and to end.
	answerWithin, startWithin = 10 * time.Second, time.Minute
)

// ErrStartAgain asks for another Run, with a new translator. Lines have no ids, so one that has missed a caption gets no more:
// nothing would tell a late line from the next one's.
var ErrStartAgain = errors.New("the translator has missed a caption")

// IsIn reports whether a caption's tag is a language, or a region's form of it.
func IsIn(tag, language string) bool {
	return strings.HasPrefix(strings.ToLower(tag)+"-", strings.ToLower(language)+"-")
}

// JoinToTranslate is Join for a captioner whose program reads the new captions of one language, a line each, in place of the sound.
// It skips translations, so two can work between the same languages.
func JoinToTranslate(ctx context.Context, relays []string, token, from string) (*Captioner, error) {
	waiting := make(chan protocol.Item, mostWaiting)
	take := func(news client.News) {
		for _, item := range slices.Concat(news.Passed, news.Fresh) {
			stale := item.At <= news.JoinedAt || item.At+uint64(postPatience.Milliseconds()) < news.ResumedAt
			if stale || item.Kind != protocol.Caption || item.Backstage || item.Of != 0 || !IsIn(item.Language, from) {
				continue
			}
			if len(waiting) == mostWaiting {
				select {
				case <-waiting: // the oldest is of least use
				default:
				}
			}
			waiting <- item
		}
	}
	c := &Captioner{
		config:    client.Config{Relays: relays, Token: token, Program: true, Slots: 1, OnActivity: take},
		originals: make(chan protocol.ItemID), answered: make(chan struct{}, 1),
	}
	c.feed = func(ctx context.Context, input io.WriteCloser, log *slog.Logger) {
		defer func() { _ = input.Close() }()
		for answers, patience := true, startWithin; answers; patience = answerWithin {
			select {
			case <-ctx.Done():
				return
			case caption := <-waiting:
				answers = c.ask(ctx, caption, input, patience)
			}
		}
		// Most programs hold their lines back when they write to a pipe.
		log.Warn("the translator prints nothing, so it is started again: it must flush a line for each, as with python -u or stdbuf -oL")
		c.retired.Store(true)
		_ = input.Close()
		mono.Sleep(ctx, startWithin)
	}
	return c, c.join(ctx)
}

// ask reports false if no line follows in time. A translator has one caption at a time, so whatever it prints is of that one.
func (c *Captioner) ask(ctx context.Context, caption protocol.Item, input io.Writer, patience time.Duration) bool {
	select {
	case c.originals <- caption.ID:
	case <-ctx.Done():
	}
	select {
	case <-c.answered: // a further line for the last
	default:
	}
	_, _ = io.WriteString(input, strings.ReplaceAll(caption.Text, "\n", " ")+"\n") // a translator that has ended also ends its lines
	select {
	case <-c.answered:
	case <-ctx.Done():
	case <-time.After(patience):
		return false
	}
	return true
}
