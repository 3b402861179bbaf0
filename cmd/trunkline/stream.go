package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"trunkline/client"
	"trunkline/internal/stream"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/protocol"
)

type streamCommand struct {
	URL      []string `required:"" help:"Any relay's URL. More guard against its being down."`
	Token    string   `required:"" env:"TRUNKLINE_TOKEN" help:"The meeting's token, with the role audience."`
	RTMP     string   `name:"rtmp" placeholder:"URL" help:"Publish to this server, such as rtmp://HOST/live, or with rtmps."`
	SRT      string   `name:"srt" placeholder:"URL" help:"Call this listener, such as srt://HOST:9000."`
	Key      string   `env:"TRUNKLINE_STREAM_KEY" help:"RTMP's stream key, and SRT's passphrase unless its URL has one."`
	HLS      string   `name:"hls" placeholder:"DIR" help:"Write live.m3u8 and its segments into this folder."`
	Language string   `placeholder:"TAG" help:"Send this language's interpreter over the quietened floor, such as ja."`
	Height   int      `default:"720" help:"The picture's lines: 360, 720 or 1080 (default ${default})."`
	Kbps     int      `default:"3000" help:"The picture's bitrate (default ${default})."`
	FPS      int      `name:"fps" default:"30" help:"Frames a second (default ${default})."`
}

func (c *streamCommand) Validate() error {
	switch {
	case c.RTMP == "" && c.SRT == "" && c.HLS == "":
		return errors.New("give --rtmp, --srt or --hls, or several")
	case !slices.Contains([]int{360, 720, 1080}, c.Height):
		return errors.New("--height takes 360, 720 or 1080")
	case c.Kbps < 300 || c.Kbps > 12000:
		return errors.New("--kbps takes 300 to 12000")
	case c.FPS < 5 || c.FPS > 60:
		return errors.New("--fps takes 5 to 60")
	}
	if _, err := protocol.ParseLanguage(c.Language); err != nil {
		return fmt.Errorf("--language: %w", err)
	}
	return nil
}

func (c *streamCommand) Run(ctx context.Context) error {
	program, err := ffmpeg.Find()
	if err != nil {
		return exitError{exitBadInput, err}
	}
	streamer := &stream.Streamer{FFmpeg: program, Quality: stream.Quality{Height: c.Height, Kbps: c.Kbps, FPS: c.FPS}, Join: c.join, Log: slog.Default()}
	for _, flag := range []struct {
		name, value string
		open        func(string) (stream.Receiver, error)
	}{
		{"--rtmp", c.RTMP, func(address string) (stream.Receiver, error) { return stream.RTMP(address, c.Key) }},
		{"--srt", c.SRT, func(address string) (stream.Receiver, error) { return stream.SRT(address, c.Key) }},
		{"--hls", c.HLS, func(folder string) (stream.Receiver, error) { return stream.HLS(program, folder) }},
	} {
		if flag.value == "" {
			continue
		}
		receiver, err := flag.open(flag.value)
		if err != nil {
			return exitError{exitBadInput, fmt.Errorf("%s: %w", flag.name, err)}
		}
		streamer.To = append(streamer.To, receiver)
	}
	if err := streamer.Run(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

// join adds what the flags say of who watches, and of what they hear.
func (c *streamCommand) join(ctx context.Context, config client.Config) (*client.Client, error) {
	config.Relays, config.Token, config.Language = slices.Concat(c.URL, config.Relays), c.Token, c.Language
	return client.Join(ctx, config)
}
