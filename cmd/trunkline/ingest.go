package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"trunkline/client"
	"trunkline/internal/ingest"
	"trunkline/internal/sys/ffmpeg"
)

type ingestCommand struct {
	URL    []string `required:"" help:"Any relay's URL. More guard against its being down."`
	Token  string   `required:"" env:"TRUNKLINE_TOKEN" help:"The meeting's token, with the role speaker."`
	RTMP   string   `name:"rtmp" placeholder:"ADDRESS" help:"Take RTMP on this TCP address, such as :1935."`
	SRT    string   `name:"srt" placeholder:"ADDRESS" help:"Take SRT on this UDP address, such as :9000."`
	Key    string   `env:"TRUNKLINE_STREAM_KEY" help:"The stream key that an encoder must give. Without one, a random key is printed."`
	File   string   `type:"existingfile" help:"Play this file instead, and exit at its end."`
	Loop   bool     `help:"Play the file again and again."`
	Backup bool     `help:"Go on air only while the token's subject has no other feed that works."`
	Codec  string   `default:"h264" enum:"h264,vp8" help:"h264, or vp8 for browsers that lack it. That takes three times the CPU."`
	Height int      `help:"The most lines of the highest layer (default 1080, or 720 with vp8)."`
	Kbps   int      `default:"2500" help:"The bitrate of the highest layer (default ${default})."`
	FPS    int      `name:"fps" default:"30" help:"The most frames a second (default ${default})."`
}

// streamKey fits in a URL, and has the length of an SRT passphrase.
var streamKey = regexp.MustCompile(`^[A-Za-z0-9_.-]{10,79}$`)

func (c *ingestCommand) Validate() error {
	switch {
	case (c.File == "") == (c.RTMP == "" && c.SRT == ""):
		return errors.New("give --rtmp, --srt or both, or else --file")
	case c.Loop && c.File == "":
		return errors.New("--loop needs --file")
	case c.Key != "" && !streamKey.MatchString(c.Key):
		return errors.New("--key takes 10 to 79 letters, digits, dots, dashes or underscores")
	case c.Height != 0 && c.Height < 480 || c.Height > 2160:
		return errors.New("--height takes 480 to 2160")
	case c.Kbps < 800 || c.Kbps > 12000:
		return errors.New("--kbps takes 800 to 12000")
	case c.FPS < 5 || c.FPS > 60:
		return errors.New("--fps takes 5 to 60")
	}
	return nil
}

func (c *ingestCommand) Run(ctx context.Context, out io.Writer) error {
	program, err := ffmpeg.Find()
	if err != nil {
		return exitError{exitBadInput, err}
	}
	top := ingest.Quality{Height: cmp.Or(c.Height, 1080), Kbps: c.Kbps, FPS: c.FPS, Codec: client.H264}
	if c.Codec == "vp8" {
		top.Height, top.Codec = cmp.Or(c.Height, 720), client.VP8 // which one core can keep up with
	}
	publisher := &ingest.Publisher{
		FFmpeg: program, Top: top, Backup: c.Backup, Log: slog.Default(),
		Join: func(ctx context.Context, config client.Config) (*client.Client, error) {
			config.Relays, config.Token = slices.Concat(c.URL, config.Relays), c.Token
			return client.Join(ctx, config)
		},
	}
	if c.File != "" {
		err = publisher.Publish(ctx, ingest.File(c.File, c.Loop))
	} else {
		err = c.serve(ctx, publisher, out)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (c *ingestCommand) serve(ctx context.Context, publisher *ingest.Publisher, out io.Writer) error {
	if err := publisher.Check(ctx); err != nil {
		return err
	}
	key, shown := cmp.Or(c.Key, rand.Text()), "KEY"
	if c.Key == "" {
		shown = key
	}
	gate := ingest.NewGate(key, publisher.Log)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	if c.RTMP != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.RTMP)
		if err != nil {
			return exitError{exitBadInput, fmt.Errorf("--rtmp: %w", err)}
		}
		group.Go(func() error { return gate.ServeRTMP(ctx, listener) })
		_, _ = fmt.Fprintf(out, "rtmp://%s/live/%s\n", listener.Addr(), shown)
	}
	if c.SRT != "" {
		listener, err := ingest.ListenSRT(c.SRT)
		if err != nil {
			return exitError{exitBadInput, fmt.Errorf("--srt: %w", err)}
		}
		group.Go(func() error { return gate.ServeSRT(ctx, listener) })
		_, _ = fmt.Fprintf(out, "srt://%s?passphrase=%s\n", listener.Addr(), shown)
	}
	group.Go(func() error { return publisher.Serve(ctx, gate) })
	return group.Wait()
}
