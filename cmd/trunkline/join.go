package main

import (
	"context"
	"errors"
	"log/slog"

	"trunkline/internal/config"
	members "trunkline/internal/membership/service"
	"trunkline/internal/relay"
	"trunkline/internal/sys/schedule"
)

// joinFlags describe a relay that no cluster file lists.
type joinFlags struct {
	Region         string           `help:"Join the cluster in this region, and leave it on SIGTERM."`
	Zone           string           `help:"The part of the region that may fail with this relay."`
	Join           []string         `placeholder:"URL" help:"Addresses of the cluster: relays, a load balancer, or a name with several addresses. The file's relays are tried too."`
	KeyFile        string           `placeholder:"FILE" help:"The cluster key, in place of --config. The cluster then gives its settings."`
	Founders       []string         `placeholder:"NAME" help:"The relays that together begin a cluster whose file lists none."`
	Host           string           `help:"The name or IP address at which others reach this relay."`
	DataDir        string           `placeholder:"DIR" help:"Its data directory. This and the rest replace the file's defaults."`
	LinkListen     config.Address   `placeholder:"ADDRESS" help:"Its UDP socket for other relays (:7000)."`
	LinkAdvertise  config.Address   `placeholder:"ADDRESS" help:"Where other relays reach that."`
	MediaListen    config.Address   `placeholder:"ADDRESS" help:"Its UDP socket for clients (:7001)."`
	MediaAdvertise []config.Address `placeholder:"ADDRESS" help:"Where clients reach that."`
	HTTPListen     config.Address   `placeholder:"ADDRESS" help:"Its TCP socket (:7002)."`
	HTTPURL        string           `name:"http-url" placeholder:"URL" help:"Where clients reach that."`
}

// joiner takes the cluster file, which may be nil.
func (f *joinFlags) joiner(name string, file *config.Cluster) (j relay.Joiner, err error) {
	j = relay.Joiner{Region: f.Region, Founders: f.Founders, File: file, Entry: config.Relay{
		Name: name, Zone: f.Zone, Host: f.Host, DataDir: f.DataDir, Link: config.Link{Listen: f.LinkListen, Advertise: f.LinkAdvertise},
		Media: config.Media{Listen: f.MediaListen, Advertise: f.MediaAdvertise}, HTTP: config.HTTP{Listen: f.HTTPListen, URL: f.HTTPURL},
	}}
	for _, address := range f.Join {
		url, err := members.ParseURL(address)
		if err != nil {
			return j, err
		}
		j.URLs = append(j.URLs, url)
	}
	lists := file != nil && len(file.Relays) > 0
	switch {
	case f.Region == "":
		err = errors.New("a relay that joins needs --region")
	case (file == nil) == (f.KeyFile == ""):
		err = errors.New("give either --config or --key-file")
	case len(f.Join) == 0 && !lists:
		err = errors.New("give an address of the cluster with --join")
	case len(f.Founders) > 0 && (file == nil || lists):
		err = errors.New("--founders needs a --config that lists no relay")
	case file == nil:
		j.Keys, err = config.ReadKeys(f.KeyFile)
	}
	return j, err
}

func join(ctx context.Context, j relay.Joiner, log *slog.Logger) (*relay.Relay, error) {
	running, err := relay.Join(ctx, schedule.System, j, log)
	if _, bad := errors.AsType[relay.BadJoiner](err); bad {
		return nil, exitError{exitBadInput, err}
	}
	return running, err
}
