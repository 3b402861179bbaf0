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
	response, err := callAPI(ctx, http.MethodPost, target.HTTP.URL, "/relays/"+c.Name+"/drain", bearer, relay.DrainTimeout+statusPatience)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = fmt.Fprintf(stdout, "%s has drained and stopped\n", c.Name)
	return err
}
