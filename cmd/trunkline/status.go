package main

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
)

const (
	// statusPatience is how long one relay gets before the next is asked.
	statusPatience = 4 * time.Second
	// statusEvery is the pause between the questions of --wait.
	statusEvery = 500 * time.Millisecond
)

var errNoURL = errors.New("the cluster file lists no relay: give an address of the cluster with --url")

type statusCommand struct {
	accessFlags
	JSON       bool          `help:"Print the API's reply instead of tables."`
	Restarting bool          `help:"Let relays differ in the settings that only a restart applies, while they are restarted in turn."`
	Wait       time.Duration `help:"Keep asking for up to this long, until all is well, as after a start. Only the last answer is printed."`
}

func (c *statusCommand) Run(ctx context.Context, stdout io.Writer) error {
	api, cluster, err := c.connect(token.Read)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(c.Wait)
	status, err := c.ask(ctx, api, cluster)
	for (err != nil || len(status.Troubles()) > 0) && time.Now().Before(deadline) {
		select {
		case <-ctx.Done():
			deadline = time.Time{}
		case <-time.After(statusEvery):
			status, err = c.ask(ctx, api, cluster)
		}
	}
	if err != nil {
		return err
	}
	if c.JSON {
		encoder := json.NewEncoder(stdout)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(status)
	} else {
		_, err = io.WriteString(stdout, status.Table())
	}
	if err == nil && len(status.Troubles()) > 0 {
		return exitError{code: exitFailed}
	}
	return err
}

// ask gets the cluster's status, and compares it with the cluster file, if there is one.
func (c *statusCommand) ask(ctx context.Context, api clusterAPI, cluster *config.Cluster) (*admin.Status, error) {
	status, err := firstStatus(ctx, api.urls, api.bearer)
	if err != nil {
		return nil, err
	}
	if c.URL == "" || cluster != nil && len(cluster.Relays) == 0 {
		status = inFull(ctx, status, api.bearer)
	}
	if cluster != nil {
		status.Expect(cluster)
	}
	verifyNames(ctx, status)
	if c.Restarting {
		status.ExpectRestarts()
	}
	return status, nil
}

// inFull asks the other relays if one of an older release has answered, since that leaves out the risks that they report.
func inFull(ctx context.Context, status *admin.Status, bearer string) *admin.Status {
	isFull := func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Relays, func(r admin.Relay) bool { return r.Health != nil && r.Health.Digests != nil })
	}
	if isFull(status) {
		return status
	}
	others := slices.DeleteFunc(slices.Clone(status.Relays), func(r admin.Relay) bool { return r.Health == nil || r.Name == status.AnsweredBy })
	for other := range statusesOf(ctx, others, bearer) {
		if isFull(other) {
			return other
		}
	}
	return status
}

// statusesOf asks some relays at once, and gives the answers as they come.
func statusesOf(ctx context.Context, relays []admin.Relay, bearer string) iter.Seq[*admin.Status] {
	return func(yield func(*admin.Status) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan *admin.Status, len(relays))
		for _, relay := range relays {
			go func() {
				status, _ := fetchStatus(ctx, relay.URL, bearer) // or nil
				answers <- status
			}()
		}
		for range relays {
			if status := <-answers; status != nil && !yield(status) {
				return
			}
		}
	}
}

// verifyNames finds certificates for other hosts. Only a client can, since a proxy may have the public one.
func verifyNames(ctx context.Context, status *admin.Status) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience/2)
	defer cancel()
	var trying sync.WaitGroup
	for _, relay := range status.Relays {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, relay.URL+"/healthz", nil)
		if err != nil || relay.Health == nil || request.URL.Scheme != "https" {
			continue
		}
		trying.Go(func() {
			response, err := http.DefaultClient.Do(request)
			if wrong, is := errors.AsType[x509.HostnameError](err); is {
				relay.Health.Risks = append(relay.Health.Risks, "clients refuse its certificate: "+wrong.Error())
			} else if err == nil {
				_ = response.Body.Close() // it was not read
			}
		})
	}
	trying.Wait()
}

func firstStatus(ctx context.Context, urls []string, bearer string) (*admin.Status, error) {
	const failuresShown = 3
	if len(urls) == 0 {
		return nil, exitError{exitBadInput, errNoURL}
	}
	var failures []error
	for _, url := range urls {
		status, err := fetchStatus(ctx, url, bearer)
		if err == nil {
			return status, nil
		}
		failures = append(failures, err)
	}
	return nil, fmt.Errorf("no relay answered, of %d asked:\n%w", len(urls), errors.Join(failures[:min(len(failures), failuresShown)]...))
}

// callAPI returns a reply only if it is a success.
func callAPI(ctx context.Context, method, url, path, bearer string, patience time.Duration) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url+admin.Prefix+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+bearer)
	response, err := (&http.Client{Timeout: patience}).Do(request)
	if err != nil || response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent {
		return response, err
	}
	defer response.Body.Close()
	var problem admin.Problem
	_ = json.NewDecoder(response.Body).Decode(&problem) // a proxy's page has none
	return nil, fmt.Errorf("%s: %s: %q", url, response.Status, problem.Message)
}

func fetchStatus(ctx context.Context, url, bearer string) (*admin.Status, error) {
	response, err := callAPI(ctx, http.MethodGet, url, "/status", bearer, statusPatience)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	status := new(admin.Status)
	if err := json.NewDecoder(response.Body).Decode(status); err != nil || status.AnsweredBy == "" {
		return nil, fmt.Errorf("%s: the reply is not a relay's", url)
	}
	return status, nil
}
