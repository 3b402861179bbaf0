package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/sys/durable"
)

const (
	// refusalFile, in the data directory, says why the last SIGHUP was refused, or is empty.
	refusalFile    = "last-reload"
	reloadPatience = 30 * time.Second
	reloadPoll     = 20 * time.Millisecond
)

var errOtherRelay = errors.New("--pid is that of another relay than --name")

type reloadCommand struct {
	Config string `placeholder:"FILE" help:"The cluster file, if the relay has one."`
	Name   string `required:"" help:"The relay to reload. It must run on this machine."`
	PID    int    `required:"" help:"Its process."`
}

func (c *reloadCommand) Run(ctx context.Context) error {
	var listed config.Relay
	if c.PID < 1 {
		return exitError{exitBadInput, errors.New("--pid must name one process")}
	} else if c.Config != "" {
		cluster, err := config.Load(c.Config)
		if err != nil {
			return exitError{exitBadInput, err}
		}
		listed, _ = cluster.Relay(c.Name) // or it has joined
	}
	ctx, cancel := context.WithTimeout(ctx, reloadPatience)
	defer cancel()
	dir, unknown := dataDirOf(ctx, c.PID, c.Name)
	switch {
	case errors.Is(unknown, errOtherRelay):
		return exitError{exitBadInput, unknown}
	case ctx.Err() != nil:
		return fmt.Errorf("process %d has opened no relay's data directory, and was sent no signal", c.PID)
	case unknown != nil && listed.DataDir != "": // to look into a process takes all of its capabilities
		dir, unknown = listed.DataDir, nil
	}
	path := filepath.Join(dir, refusalFile)
	if unknown == nil {
		unknown = os.RemoveAll(path)
	}
	if err := syscall.Kill(c.PID, syscall.SIGHUP); err != nil {
		return fmt.Errorf("signal process %d: %w", c.PID, err)
	} else if unknown != nil {
		return fmt.Errorf("only the log of %s can say whether it has taken the file: %w", c.Name, unknown)
	}
	for ; ctx.Err() == nil; time.Sleep(reloadPoll) {
		if refusal, err := os.ReadFile(path); err == nil && len(refusal) == 0 {
			return nil
		} else if err == nil {
			return fmt.Errorf("%s refuses the file, and runs on as it was: %s", c.Name, refusal)
		}
	}
	return fmt.Errorf("%s has not said whether it has taken the file: see its log", c.Name)
}

// answerReload leaves the outcome for that command.
func answerReload(dataDir string, refusal error) {
	var text []byte
	if refusal != nil {
		text = []byte(refusal.Error())
	}
	_ = durable.Replace(filepath.Join(dataDir, refusalFile), text) // the command then gives up
}
