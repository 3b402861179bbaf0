package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
)

// adminFlags say how a command that changes a cluster reaches it.
type adminFlags struct {
	Config string `required:"" placeholder:"FILE" help:"The cluster file."`
	URL    string `help:"An address of the cluster, if none of the file's relays runs."`
}

// reach returns an admin token, and the status from the first relay that answers.
func (f *adminFlags) reach(ctx context.Context, cluster *config.Cluster) (string, *admin.Status, error) {
	bearer, err := issueBearer(cluster.Key, token.Admin)
	if err != nil {
		return "", nil, err
	}
	status, err := firstStatus(ctx, urlsOf(cluster, f.URL), bearer)
	return bearer, status, err
}

// urlsOf is the one that was given, or else those of the file.
func urlsOf(cluster *config.Cluster, given string) []string {
	if given != "" {
		return []string{strings.TrimRight(given, "/")}
	}
	return cluster.URLs()
}

// linksWithin is how long relays that have just started get to reach each other.
const linksWithin = 3 * time.Second

type recoverCommand struct{ adminFlags }

func (c *recoverCommand) Run(ctx context.Context, stdout io.Writer) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	url := strings.TrimRight(c.URL, "/")
	bearer, status, err := c.reach(ctx, cluster)
	if err == nil {
		status = awaitLinks(ctx, status, bearer)
	} else if url == "" { // one that is named may be waiting to join, and have no status
		return err
	}
	if url == "" {
		asked, _ := status.Relay(status.AnsweredBy)
		url = asked.URL
	}
	response, err := callAPI(ctx, http.MethodPost, url, "/recover", bearer, statusPatience)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var recovery admin.Recovery
	if err := json.NewDecoder(response.Body).Decode(&recovery); err != nil {
		return err
	}
	_, err = fmt.Fprintf(stdout, "the relays in reach are now the cluster; taken out: %s\n", cmp.Or(strings.Join(recovery.Removed, ", "), "none"))
	return err
}

// awaitLinks asks the relays that a status misses, which may be running. It returns the status of one that reaches the most.
func awaitLinks(ctx context.Context, status *admin.Status, bearer string) *admin.Status {
	missed := slices.DeleteFunc(slices.Clone(status.Relays), func(r admin.Relay) bool { return r.Health != nil })
	if len(slices.Collect(statusesOf(ctx, missed, bearer))) == 0 {
		return status
	}
	time.Sleep(linksWithin)
	reached := func(s *admin.Status) int { return len(s.Relays) - len(s.Unreached) }
	for other := range statusesOf(ctx, status.Relays, bearer) {
		if reached(other) > reached(status) {
			status = other
		}
	}
	return status
}
