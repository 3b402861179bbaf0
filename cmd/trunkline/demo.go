package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"trunkline/internal/lab/demo"
	"trunkline/internal/lab/runner"
	"trunkline/web/console"
)

// longestDemo bounds the records that the audit keeps until the end.
const longestDemo = 8 * time.Hour

type demoCommand struct {
	Listen string        `default:"127.0.0.1:8080" placeholder:"ADDR" help:"The address of the meeting and the console (default ${default})."`
	For    time.Duration `default:"1h" placeholder:"TIME" help:"Stop after this long, such as 20s (default ${default})."`
}

func (c *demoCommand) Run(ctx context.Context, stdout io.Writer) error {
	if c.For <= 0 || c.For > longestDemo {
		return exitError{exitBadInput, fmt.Errorf("--for must be above zero and at most %v", longestDemo)}
	}
	s, err := demo.Scenario(c.For)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Listen)
	if err != nil {
		return exitError{exitBadInput, fmt.Errorf("serve the pages: %w (choose another address with --listen)", err)}
	}
	site := demo.NewSite()
	site.Name, _, _ = net.SplitHostPort(c.Listen) // Listen has taken it
	server := &http.Server{Handler: site, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // until it is closed
	defer func() { _ = server.Close() }()

	_, err = fmt.Fprintf(stdout, "Meet at http://%s/ (open it in two tabs)\nWatch the cluster at http://%[1]s%s\nCtrl-C stops it and prints the audit.\n",
		listener.Addr(), console.Path)
	options := runner.Options{OpenEnded: true, GuestMeeting: demo.GuestMeeting, OnReady: site.Open, OnStatus: site.Show, Unplanned: site.Faults()}
	options.Fleet.OnKilled = func(name string) { go site.Killed(ctx, name) }
	return errors.Join(err, runScenario(ctx, s, options, reportFlags{}, stdout))
}
