package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"trunkline/internal/config"
	"trunkline/internal/ops/logs"
	"trunkline/internal/relay"
	"trunkline/internal/sys/hugepages"
	"trunkline/internal/sys/threads"
)

// relayHugeBytes is the heap of a relay with some hundreds of attendees.
const relayHugeBytes = 96 << 20

// relayGCPercent is low because most of the heap is packet bytes, which cost the collector little.
const relayGCPercent = 50

type relayCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The cluster file."`
	Name   string `required:"" help:"Which of the file's relays this is."`
	logFlags
}

type logFlags struct {
	LogLevel  slog.Level `default:"info" help:"One of debug, info, warn, error."`
	LogFormat string     `default:"text" enum:"text,json" help:"One of ${enum}."`
}

func (c *relayCommand) Run(ctx context.Context) (err error) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	cluster, err := config.Load(c.Config)
	if err == nil {
		var self config.Relay
		self, err = cluster.Relay(c.Name)
		err = cmp.Or(err, self.Unresolved)
	}
	if err != nil {
		return exitError{exitBadInput, err}
	}
	hugepages.Prefer(relayHugeBytes)
	signal.Ignore(syscall.SIGPIPE) // or the relay ends with its log's reader
	log, flush := logs.New(os.Stderr, c.format)
	defer func() {
		if !flush() {
			err = errors.Join(err, errors.New("records of visits are lost, since the log cannot be written"))
		}
	}()
	running, err := relay.Start(cluster, c.Name, log)
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(relayGCPercent)
	}
	go threads.Follow(ctx, running.Loops, running.Quotas())
	go func() {
		for range hangups {
			if err := c.reload(running); err != nil {
				log.Error("the cluster file is refused, and the relay runs on as it was", "relay", c.Name, "cause", err)
			}
		}
	}()
	return running.Run(ctx)
}

func (c *logFlags) format(out io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.NewJSONHandler(out, options)
	}
	return slog.NewTextHandler(out, options)
}

func (c *relayCommand) reload(running *relay.Relay) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	return running.Reload(cluster)
}
