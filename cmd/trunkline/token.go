package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/token"
	"trunkline/internal/units"
)

type tokenCommand struct {
	Config   string         `required:"" placeholder:"FILE" help:"The cluster file."`
	Meeting  string         `required:"" help:"The meeting that the token opens."`
	Subject  string         `required:"" help:"Who holds it, such as a user id."`
	Name     string         `help:"The name that others see."`
	Role     token.Role     `default:"audience" enum:"host,speaker,audience" help:"One of ${enum}. A host or a speaker may send."`
	ValidFor units.Duration `default:"12h" help:"How long it can be used to join."`
}

func (c *tokenCommand) Run(stdout io.Writer) error {
	if c.ValidFor == 0 || c.ValidFor == units.Never {
		return exitError{exitBadInput, errors.New("--valid-for must be a time above zero, like 12h")}
	}
	cluster, err := config.Load(c.Config)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	signed, err := token.Issue(cluster.Key, token.Claims{
		Meeting: c.Meeting, Subject: c.Subject, Name: c.Name, Role: c.Role, Expires: time.Now().Add(c.ValidFor.Std()),
	})
	if err != nil {
		return exitError{exitBadInput, err}
	}
	_, err = fmt.Fprintln(stdout, signed)
	return err
}
