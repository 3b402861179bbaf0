package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // registers on the default mux, which only --pprof serves
	"os"
	"runtime/debug"

	"trunkline/internal/config"
	"trunkline/internal/relay"
)

// relayGCPercent keeps a relay's heap nearer its live size than Go's default does. The heap is mostly
// packet bytes, which cost the collector little. GOGC overrides it.
const relayGCPercent = 50

type relayCommand struct {
	Config    string     `required:"" placeholder:"FILE" help:"The cluster file."`
	Name      string     `required:"" help:"Which of the file's relays this is."`
	LogLevel  slog.Level `default:"info" help:"One of debug, info, warn, error."`
	LogFormat string     `default:"text" enum:"text,json" help:"One of ${enum}."`
	Pprof     string     `placeholder:"ADDR" env:"TRUNKLINE_PPROF" help:"Serve Go's profiles at http://ADDR/debug/pprof/, with no authentication."`
}

func (c *relayCommand) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err == nil {
		_, err = cluster.Relay(c.Name)
	}
	if err != nil {
		return exitError{exitBadInput, err}
	}
	options := &slog.HandlerOptions{Level: c.LogLevel}
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
	if c.LogFormat == "json" {
		handler = slog.NewJSONHandler(os.Stderr, options)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(relayGCPercent)
	}
	if c.Pprof != "" {
		listener, err := net.Listen("tcp", c.Pprof)
		if err != nil {
			return fmt.Errorf("--pprof: %w", err)
		}
		defer listener.Close()
		go func() { _ = http.Serve(listener, nil) }()
	}
	running, err := relay.Start(cluster, c.Name, slog.New(handler))
	if err != nil {
		return err
	}
	return running.Run(ctx)
}
