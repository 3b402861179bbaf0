package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/demo"
	"trunkline/internal/lab/report"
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

	_, err = fmt.Fprintf(stdout, "Meet at http://%s/ (open it in two tabs)\nWatch the cluster at http://%[1]s%s\nJoin as from behind a strict proxy at http://%[1]s/?transport=https\nShow the town hall on a lobby's screen at http://%[1]s%[3]s\nCtrl-C stops it and prints the audit.\n",
		listener.Addr(), console.Path, demo.ScreenPath)
	options := runner.Options{OpenEnded: true, GuestMeeting: demo.GuestMeeting, OnReady: site.Open, OnStatus: site.Show, Unplanned: site.Faults()}
	options.Fleet.OnKilled = func(name string) { go site.Killed(ctx, name) }
	began := time.Now()
	result, runErr := runner.Run(ctx, s, showProgress(s, options))
	if runErr != nil || ctx.Err() == nil && time.Since(began) < c.For { // it broke off
		return errors.Join(err, reportFlags{}.conclude(result, runErr, stdout))
	}
	return errors.Join(err, concludeDemo(result, stdout))
}

// concludeDemo lets a void run succeed if it kept every promise. A demo shares its machine with browsers, and measures nothing.
func concludeDemo(result *report.Report, stdout io.Writer) error {
	err := reportFlags{}.conclude(result, nil, stdout)
	if !result.Valid && result.Promises.Violations() == 0 && result.Promises[audit.OrderedOnce].Checked > 0 {
		_, err = fmt.Fprintln(stdout, "\nThe demo broke no promise. VOID means that this machine was too busy for exact timings.")
	}
	return err
}
