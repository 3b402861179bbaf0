package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/config/strictyaml"
	"trunkline/internal/office"
	"trunkline/internal/office/driver"
	"trunkline/internal/sys/logs"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/threads"
)

// credentialURLs is how many relays a credential names. One of them must run when an office relay starts.
const credentialURLs = 8

type officeCommand struct {
	Add officeAddCommand `cmd:"" help:"Write a new credential for an office, and print its entry for the cluster file."`
	Run officeRunCommand `cmd:"" help:"Run a relay inside an office. It needs only the credential. SIGTERM drains it."`
}

type officeAddCommand struct {
	Config string   `required:"" placeholder:"FILE" help:"The cluster file. It is not changed."`
	Name   string   `required:"" help:"What to call the office."`
	Region string   `required:"" help:"The region that is to feed it."`
	Out    string   `required:"" placeholder:"FILE" help:"Where to write the credential."`
	URL    []string `help:"An address that always leads to some relay, such as a load balancer's (default: those of the nearest relays)."`
}

func (c *officeAddCommand) Run(stdout io.Writer) error {
	loaded, err := config.Load(c.Config)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	credential, err := c.write(loaded)
	if err != nil {
		return exitError{exitBadInput, err}
	}
	head := "# Add this to the cluster file, and reload every relay.\noffices:"
	if len(loaded.Offices) > 0 {
		head = `# Add this under "offices:" in the cluster file, and reload every relay.`
	}
	_, err = fmt.Fprintf(stdout, "%s\n  - {name: %q, region: %q, credential_sha256: \"%x\"}\n", head, c.Name, c.Region, credential.Digest())
	return err
}

func (c *officeAddCommand) write(loaded *config.Cluster) (credential driver.Credential, err error) {
	if bad, is := errors.AsType[*strictyaml.Error](config.CheckName(strictyaml.Place{}, c.Name)); is {
		return credential, fmt.Errorf("--name: %s", bad.Cause)
	}
	near := office.RosterOf(loaded.Declared(), nil, cluster.Office{Region: c.Region}).Relays
	switch {
	case !slices.ContainsFunc(loaded.Declared().Regions, func(region cluster.Region) bool { return region.Name == c.Region }):
		return credential, fmt.Errorf("the cluster has no region %q", c.Region)
	case len(near)+len(c.URL) == 0:
		return credential, errors.New("the cluster file lists no relay, so give --url")
	}
	var urls []string
	for _, text := range c.URL {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
			return credential, fmt.Errorf("--url must be like https://meet.example.com, not %q", text)
		}
		urls = append(urls, strings.TrimSuffix(text, "/"))
	}
	for _, listed := range near {
		if relay, _ := loaded.Relay(listed.Name); len(c.URL) == 0 && len(urls) < credentialURLs && !slices.Contains(urls, relay.HTTP.URL) {
			urls = append(urls, relay.HTTP.URL)
		}
	}
	credential = driver.NewCredential(urls)
	file, err := os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return credential, err
	}
	_, err = fmt.Fprintln(file, credential.Encode())
	return credential, errors.Join(err, file.Close())
}

type officeRunCommand struct {
	Credential string           `required:"" placeholder:"FILE" help:"The file that \"office add\" wrote."`
	Name       string           `help:"What the console calls this relay (default: the host's name)."`
	Listen     netip.AddrPort   `default:"[::]:7020" help:"The UDP address for the office's viewers."`
	Advertise  []netip.AddrPort `placeholder:"IP:PORT" help:"Where viewers reach it (default: the address from which it reaches the cluster)."`
	logFlags
}

func (c *officeRunCommand) Run(ctx context.Context) error {
	text, err := os.ReadFile(c.Credential)
	if err != nil { // its name is left out, since it may be the credential itself
		return exitError{exitBadInput, fmt.Errorf("--credential must name a file: %w", errors.Unwrap(err))}
	}
	credential, err := driver.ParseCredential(string(text))
	if err != nil {
		return exitError{exitBadInput, err}
	}
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	log, flush := logs.New(os.Stderr, c.format)
	defer flush()
	host, _ := os.Hostname() // it is only shown
	box, err := driver.StartRelay(driver.RelayConfig{
		Credential: credential, Name: cmp.Or(c.Name, host), Listen: c.Listen, Advertise: c.Advertise,
		Host: schedule.System, Client: http.DefaultClient, Log: log,
	})
	if err != nil {
		return err
	}
	go threads.Follow(ctx, box.Loops, nil, nil)
	if err := box.Run(ctx); err != nil {
		return exitError{exitBadInput, err}
	}
	return nil
}
