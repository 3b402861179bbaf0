package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/signal/token"
)

type drainCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The cluster file."`
	Name   string `required:"" help:"The relay to drain."`
}

func (c *drainCommand) Run(ctx context.Context, stdout io.Writer) error {
	cluster, err := config.Load(c.Config)
	var target config.Relay
	if err == nil {
		target, err = cluster.Relay(c.Name)
	}
	if err != nil {
		return exitError{exitBadInput, err}
	}
	bearer, err := token.IssueAdmin(cluster.Key, token.Admin, time.Now().Add(10*time.Minute))
	if err != nil {
		return err
	}
	if err := c.warnOfEncoders(ctx, stdout, target.HTTP.URL, bearer); err != nil {
		return err
	}
	response, err := callAPI(ctx, http.MethodPost, target.HTTP.URL, "/relays/"+c.Name+"/drain", bearer, relay.DrainTimeout+statusPatience)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = fmt.Fprintf(stdout, "%s has drained and stopped\n", c.Name)
	return err
}

func (c *drainCommand) warnOfEncoders(ctx context.Context, stdout io.Writer, url, bearer string) error {
	status, err := fetchStatus(ctx, url, bearer)
	if err != nil {
		return err
	}
	for _, member := range status.Relays {
		if member.Name == c.Name && member.Health != nil && member.Health.Encoders > 0 {
			_, err = fmt.Fprintf(stdout, "warning: this ends the WHIP sessions on %s (%d). Each encoder must post again, and a backup on another relay takes the stage.\n",
				c.Name, member.Health.Encoders)
		}
	}
	return err
}
