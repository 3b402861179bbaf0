package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"trunkline/internal/config"
)

type drainCommand struct {
	adminFlags
	Name  string `required:"" help:"The relay to drain."`
	Leave bool   `help:"Have a relay of the file also hand over its data and leave, as one that has joined does."`
}

func (c *drainCommand) Run(ctx context.Context, stdout io.Writer) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	listed, unlisted := cluster.Relay(c.Name)
	if unlisted == nil {
		c.URL = listed.HTTP.URL
	}
	bearer, status, err := c.reach(ctx, cluster)
	if err != nil && c.URL == "" { // most likely the name is mistyped
		return exitError{exitBadInput, errors.Join(unlisted, err)}
	} else if err != nil {
		return err
	}
	target, found := status.Relay(c.Name)
	if unlisted == nil {
		target.URL = c.URL
	} else if !found {
		return exitError{exitBadInput, fmt.Errorf("%w, and none of that name has joined", unlisted)}
	}
	if target.Health == nil { // it may hang, or only be cut off from the others
		if own, err := fetchStatus(ctx, target.URL, bearer); err != nil || own.AnsweredBy != c.Name {
			return errors.Join(fmt.Errorf("%s does not answer, so it cannot be drained", c.Name), err)
		}
	}
	if target.Health != nil && target.Health.Encoders > 0 {
		_, _ = fmt.Fprintf(stdout, "warning: this ends the WHIP sessions on %s (%d). Each encoder must post again, and a backup on another relay takes the stage.\n",
			c.Name, target.Health.Encoders)
	}
	path := "/relays/" + c.Name + "/drain"
	if c.Leave {
		path = "/relays/" + c.Name + "/leave"
	}
	response, err := callAPI(ctx, http.MethodPost, target.URL, path, bearer, 0) // a leave takes as long as its data needs
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = fmt.Fprintf(stdout, "%s has drained and stopped\n", c.Name)
	return err
}
