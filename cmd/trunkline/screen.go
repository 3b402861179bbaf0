package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"

	"trunkline/internal/auth/access"
)

type screenCommand struct {
	meetingFlags
	Name   string `required:"" help:"Where it hangs, such as 'Oslo lobby'. A new link replaces the last of that name."`
	Revoke bool   `help:"End its link, and any session."`
}

func (c *screenCommand) Run(ctx context.Context, stdout io.Writer) error {
	secret := rand.Text()
	added := access.List{Screens: map[string]string{c.Name: access.ScreenDigest(secret)}}
	if err := added.Check(); err != nil {
		return exitError{exitBadInput, err}
	}
	api, _, err := c.connect()
	if err != nil {
		return err
	}
	for again := true; again; again = api.retries() {
		list := access.List{Screens: map[string]string{}}
		tag := api.call(ctx, http.MethodGet, "access", "", &list)
		if _, has := list.Screens[c.Name]; c.Revoke && !has && api.err == nil {
			return fmt.Errorf("the meeting has no screen named %q: `trunkline event show` lists them", c.Name)
		}
		list.Screens[c.Name] = added.Screens[c.Name]
		if c.Revoke {
			delete(list.Screens, c.Name)
		}
		api.change(ctx, http.MethodPut, "access", tag, list)
	}
	switch unreached := api.spreading.Unreached; {
	case api.err != nil:
		return api.err
	case !c.Revoke:
		_, err = fmt.Fprintln(stdout, access.ScreenLink(strings.TrimSuffix(api.urls[0], "/"), c.Meeting, secret))
	case len(unreached) > 0:
		_, err = fmt.Fprintln(stdout, "revoked, but not yet on", strings.Join(unreached, ", "))
	}
	return err
}

// retries reports whether somebody else has changed a document since it was read, and if so allows further requests.
func (a *meetingAPI) retries() bool {
	changed := a.refusal().status == http.StatusPreconditionFailed
	if changed {
		a.err = nil
	}
	return changed
}
