package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/units"
	"trunkline/internal/config"
)

type tokenCommand struct {
	Config    string      `required:"" placeholder:"FILE" help:"The cluster file."`
	Meeting   string      `xor:"meeting" help:"The meeting that the token opens."`
	Subject   string      `xor:"subject" help:"Who holds it, such as a user id."`
	Name      string      `xor:"name" help:"The name that others see."`
	Role      *token.Role `xor:"role" enum:"host,speaker,guest,interpreter,captioner,audience" help:"One of ${enum} (default audience). The first three may send, but a guest has no screen and no backstage."`
	Language  string      `xor:"language" placeholder:"TAG" help:"What an interpreter speaks, such as ja or pt-BR."`
	Admin     bool        `xor:"meeting,subject,name,role,language" help:"Make a token for the API, the console, metrics and profiles instead."`
	Organiser bool        `xor:"meeting,role,language" help:"Make a token for the subject's own events instead, for the API or the link URL/?organise#organiser=TOKEN."`
	// ReadOnly makes a token that can change nothing if it leaks; there is nothing to measure. It is off because an operator's
	// token must make rulings. Turn it on for Prometheus and for a console on a wall. See journal/switches.md.
	ReadOnly bool           `help:"With --admin: allow no changes and no profiles."`
	ValidFor units.Duration `default:"12h" help:"How long it can be used."`
	generationFlag
}

func (c *tokenCommand) Run(ctx context.Context, stdout io.Writer) error {
	if err := c.check(); err != nil {
		return exitError{exitBadInput, err}
	}
	cluster, err := config.Load(c.Config)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	signed, err := c.issue(ctx, cluster)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	_, err = fmt.Fprintln(stdout, signed)
	return err
}

func (c *tokenCommand) check() error {
	switch {
	case c.ValidFor == 0 || c.ValidFor == units.Never:
		return errors.New("--valid-for must be a time above zero, like 12h or 7d")
	case !c.Admin && c.ReadOnly:
		return errors.New("--read-only goes with --admin")
	case !c.Admin && (c.Meeting == "" && !c.Organiser || c.Subject == ""):
		return errors.New("give --meeting and --subject, or --organiser and --subject, or --admin")
	}
	return cmp.Or(token.CheckText("subject", c.Subject), token.CheckText("name", c.Name))
}

func (c *tokenCommand) issue(ctx context.Context, cluster *config.Cluster) (string, error) {
	key := cluster.Key
	switch expires := time.Now().Add(c.ValidFor.Std()); {
	case c.ReadOnly:
		return token.IssueAdmin(key, token.Read, expires)
	case c.Admin:
		return token.IssueAdmin(key, token.Admin, expires)
	case c.Organiser:
		return token.Bearer{Scope: token.Organise, Subject: c.Subject, Name: c.Name}.Issue(key, expires)
	default:
		claims := token.Claims{Meeting: c.Meeting, Subject: c.Subject, Name: c.Name, Role: *cmp.Or(c.Role, new(token.Audience)), Language: c.Language, Expires: expires}
		claims.Generation, claims.LeastGeneration = c.generationOf(ctx, cluster, "", c.Meeting)
		return token.Issue(key, claims)
	}
}
