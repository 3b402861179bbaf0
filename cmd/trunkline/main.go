// Command trunkline runs a relay, issues tokens, and tests a cluster in the lab.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"trunkline/internal/lab/crowd"
)

// commands lists the subcommands. Each has its own file and a Run method, which may take the
// context that SIGINT and SIGTERM cancel, and the io.Writer for its results.
type commands struct {
	Init      initCommand      `cmd:"" help:"Write a commented cluster file and a new key."`
	Relay     relayCommand     `cmd:"" help:"Run one relay of a cluster. SIGHUP reloads its cluster file, and SIGTERM drains it."`
	Office    officeCommand    `cmd:"" help:"Run a relay inside an office, so that each stream crosses its line once."`
	Reload    reloadCommand    `cmd:"" help:"Send a relay on this machine SIGHUP. Exits 1 unless it takes its cluster file."`
	Drain     drainCommand     `cmd:"" help:"Have a running relay hand over its clients and trunks, and exit."`
	Recover   recoverCommand   `cmd:"" help:"Take out the relays that are out of reach, after most of the voters are lost for good."`
	Token     tokenCommand     `cmd:"" help:"Print a token that lets one person into one meeting, or an admin token."`
	Links     linksCommand     `cmd:"" help:"Print a staff list again, with a link to one meeting for each person."`
	Event     eventCommand     `cmd:"" help:"Set a meeting up, with a backstage and one link for all, or go live."`
	Recording recordingCommand `cmd:"" help:"Start or stop a meeting's recording, or list or delete its recordings."`
	Caption   captionCommand   `cmd:"" help:"Feed a meeting's sound to a speech recogniser, and post its lines as captions."`
	Ingest    ingestCommand    `cmd:"" help:"Send a studio's feed into a meeting, from RTMP, SRT or a file. Needs ffmpeg."`
	Stream    streamCommand    `cmd:"" help:"Send what a meeting has on air out by RTMP or SRT, or write it as HLS. Needs ffmpeg."`
	Status    statusCommand    `cmd:"" help:"Show a running cluster's relays, trunks and meetings. Exits 1 if any is in trouble."`
	Report    reportCommand    `cmd:"" help:"Write who attended a meeting and how good it was, as a page with plots or as CSV."`
	Readiness readinessCommand `cmd:"" help:"Show by office what people have found who tested their connection at /check."`
	Key       keyCommand       `cmd:"" help:"Print a new random cluster key."`
	Check     checkCommand     `cmd:"" help:"Check a cluster file."`
	Load      loadCommand      `cmd:"" help:"Aim a synthetic crowd at a running cluster of yours, and say whether it is ready. Exits 1 if not, and 2 with no verdict."`
	Lab       labCommand       `cmd:"" help:"Run a cluster under load and faults, and audit it from outside."`
	Demo      demoCommand      `cmd:"" help:"Run a small cluster and crowd on this machine, with a meeting to join and the console."`

	Version    versionCommand    `cmd:"" help:"Print the version."`
	Completion completionCommand `cmd:"" help:"Print a script that completes commands in a shell."`
	Complete   completeCommand   `cmd:"" hidden:""`
}

// Exit codes.
const (
	exitFailed   = 1
	exitBadInput = 2
)

// exitError ends the program with a code of its own. With a nil err, nothing is printed.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string {
	if e.err == nil {
		return ""
	}
	return e.err.Error()
}

func (e exitError) Unwrap() error { return e.err }

func main() {
	crowd.RunIfWorker()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// run returns the exit code.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	parser := kong.Must(&commands{},
		kong.Name("trunkline"),
		kong.Description("Cascaded video relays: one meeting across many servers and regions."),
		kong.Writers(stdout, stderr),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(stdout, (*io.Writer)(nil)))
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if err != nil {
		_, _ = fmt.Fprintf(stderr, "trunkline: %v (see --help)\n", err)
		return exitBadInput
	}
	err = command.Run()
	if err == nil {
		return 0
	}
	if err.Error() != "" {
		_, _ = fmt.Fprintln(stderr, "trunkline:", err)
	}
	if coder, ok := errors.AsType[exitError](err); ok {
		return coder.code
	}
	return exitFailed
}
