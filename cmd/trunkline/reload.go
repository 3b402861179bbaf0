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
	"trunkline/internal/recording/replica"
)

const (
	// refusalFile, in the data directory, says why the last SIGHUP was refused, or is empty.
	refusalFile    = "last-reload"
	reloadPatience = 30 * time.Second
)

type reloadCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The cluster file."`
	Name   string `required:"" help:"Which of the file's relays to reload. It must run on this machine."`
	PID    int    `required:"" help:"Its process."`
}

func (c *reloadCommand) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return exitError{exitBadInput, err}
	} else if c.PID < 1 {
		return exitError{exitBadInput, errors.New("--pid must name one process")}
	}
	self, unknown := cluster.Relay(c.Name)
	path := filepath.Join(self.DataDir, refusalFile)
	if unknown == nil {
		unknown = os.RemoveAll(path)
	}
	if err := syscall.Kill(c.PID, syscall.SIGHUP); err != nil {
		return fmt.Errorf("signal process %d: %w", c.PID, err)
	} else if unknown != nil {
		return fmt.Errorf("only the log of %s can say whether it has taken the file: %w", c.Name, unknown)
	}
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < reloadPatience; time.Sleep(20 * time.Millisecond) {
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
	_ = replica.Replace(filepath.Join(dataDir, refusalFile), text) // the command then gives up
}
