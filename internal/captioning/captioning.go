// Package captioning feeds a meeting's sound to a speech recogniser, or its captions to a translator, and posts that program's lines as captions.
package captioning

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"trunkline/client"
	"trunkline/internal/webrtc/mixer"
	"trunkline/protocol"
)

const (
	// SampleRate is that of the sound which a recogniser gets.
	SampleRate = 16000
	// A voice starts lead ahead of what is written, which absorbs jitter. One that falls behind, or gets mostLead ahead, starts again.
	lead, mostLead = 300 * time.Millisecond, 2 * time.Second
	feedEvery      = 100 * time.Millisecond
	// maxBacklog is how far a recogniser may fall behind before sound is dropped.
	maxBacklog = 30 * time.Second
	// A line is cut into captions of up to captionBytes. Each is left readingTime for every byte, but for two of a character at most, so none falls behind speech.
	captionBytes = 120
	readingTime  = 25 * time.Millisecond
	// postPatience covers a failover. A later caption would be of no use.
	postPatience = 10 * time.Second
	// postAgain is the wait after a caption has come too fast.
	postAgain = time.Second / 5
)

// ErrRecogniserEnded is why Run returns when there are no more lines.
var ErrRecogniserEnded = errors.New("the recogniser or translator has ended")

// Captioner is a client that listens.
type Captioner struct {
	*client.Client
	config client.Config // of a later session
	// feed writes the program's input until the context ends.
	feed func(context.Context, io.WriteCloser, *slog.Logger)
	// originals is nil for a recogniser. It has each caption before a translator does, and answered tells that a line has followed.
	originals chan protocol.ItemID
	answered  chan struct{}
	// retired says that the translator's input has been ended, since it was slow.
	retired atomic.Bool
}

// Join enters the meeting of a captioner's token.
func Join(ctx context.Context, relays []string, token string) (*Captioner, error) {
	m := mixer.New(SampleRate, 1)
	hear := func(sound client.Sound) {
		now := m.Taken()
		m.Add(protocol.Source{ID: sound.Source}, sound.Timestamp, sound.Data, mixer.Window{Earliest: now, Best: now + lead, Latest: now + mostLead})
	}
	c := &Captioner{config: client.Config{Relays: relays, Token: token, Program: true, Slots: 1, OnSound: hear, OnActivity: func(client.News) {}}}
	c.feed = func(ctx context.Context, input io.WriteCloser, log *slog.Logger) { feedSound(ctx, m, input, log) }
	return c, c.join(ctx)
}

func (c *Captioner) join(ctx context.Context) error {
	joined, err := client.Join(ctx, c.config)
	if err == nil {
		c.Client, c.config.Relays, c.config.Again = joined, slices.Concat(c.config.Relays[:1], joined.Relays()), true
	}
	return err
}

// Run writes a program's input, and posts each line that it reads. It returns why it has stopped.
func (c *Captioner) Run(ctx context.Context, language string, input io.WriteCloser, text io.Reader, log *slog.Logger) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	c.retired.Store(false)
	go func() {
		c.feed(ctx, input, log)
		if c.retired.Load() { // and it has not ended in time
			stop(ErrStartAgain)
		}
	}()
	lines, ended := make(chan string), make(chan error, 1)
	go func() { ended <- readLines(ctx, text, lines) }()
	var readAt time.Time
	caption := protocol.Item{Kind: protocol.Caption, Language: language}
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.Done():
			if !refusedAs(c.Err(), protocol.Ended) {
				return c.Err()
			}
			log.Warn("the session has expired, so the captioner begins another")
			if err := c.join(ctx); err != nil {
				return err
			}
		case err := <-ended:
			if c.retired.Load() {
				return ErrStartAgain
			}
			return cmp.Or(err, ErrRecogniserEnded)
		case caption.Of = <-c.originals:
		case line := <-lines:
			select {
			case c.answered <- struct{}{}:
			default:
			}
			for _, caption.Text = range cut(line) {
				select {
				case <-ctx.Done():
				case <-time.After(time.Until(readAt)):
				}
				readAt = time.Now().Add(readingTime * time.Duration(min(len(caption.Text), 2*utf8.RuneCountInString(caption.Text))))
				if err := c.post(ctx, caption, log); err != nil {
					return err
				}
			}
		}
	}
}

// post fails only if no later caption would be taken either.
func (c *Captioner) post(ctx context.Context, caption protocol.Item, log *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, postPatience)
	defer cancel()
	_, err := c.Post(ctx, caption)
	for refusedAs(err, protocol.RateLimited) && ctx.Err() == nil {
		time.Sleep(postAgain)
		_, err = c.Post(ctx, caption)
	}
	if refusedAs(err, protocol.Forbidden) {
		return fmt.Errorf("post a caption: %w", err)
	}
	if err != nil {
		log.Warn("a caption may not have been shown", "error", err)
	}
	return nil
}

func refusedAs(err error, reason protocol.Reason) bool {
	refused, is := errors.AsType[*client.RefusedError](err)
	return is && refused.Reason == reason
}

// feedSound writes the meeting's sound in real time, silence too.
func feedSound(ctx context.Context, m *mixer.Mixer, sound io.WriteCloser, log *slog.Logger) {
	chunks := make(chan []byte, maxBacklog/feedEvery)
	defer close(chunks)
	go func() {
		for chunk := range chunks {
			_, _ = sound.Write(chunk) // a recogniser that has ended also ends its lines
		}
		_ = sound.Close()
	}()
	began, dropping := time.Now(), false
	for ticks := time.Tick(feedEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		select {
		case chunks <- m.TakeUpTo(time.Since(began)):
			dropping = dropping && len(chunks) > 1
		default:
			if !dropping {
				log.Warn("the recogniser is too slow, so sound is dropped", "behind", maxBacklog)
			}
			dropping = true
		}
	}
}

// cut breaks a line at spaces, or in a script that has none between characters.
func cut(line string) (captions []string) {
	for line = strings.ToValidUTF8(strings.TrimSpace(line), "\ufffd"); line != ""; {
		end := len(line)
		if end > captionBytes {
			end = strings.LastIndexByte(line[:captionBytes+1], ' ')
		}
		if end <= 0 {
			for end = captionBytes; !utf8.RuneStart(line[end]); {
				end--
			}
		}
		captions, line = append(captions, line[:end]), strings.TrimSpace(line[end:])
	}
	return captions
}
