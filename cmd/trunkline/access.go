package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
)

// accessFlags lead to a cluster's API, with its files or without.
type accessFlags struct {
	Config string `placeholder:"FILE" help:"The cluster file. Its relays are asked in turn until one answers."`
	URL    string `help:"Ask only the relay at this URL."`
	Token  string `env:"TRUNKLINE_ADMIN_TOKEN" help:"An admin token, if there is no cluster file here."`
}

// clusterAPI makes requests that are safe to repeat.
type clusterAPI struct {
	urls   []string
	bearer string
}

// connect also returns the cluster file, if one is named.
func (f *accessFlags) connect(scope token.Scope) (api clusterAPI, cluster *config.Cluster, err error) {
	if f.Config == "" {
		if f.URL == "" || f.Token == "" {
			return api, nil, exitError{exitBadInput, errors.New("give --config, or --url and a token in TRUNKLINE_ADMIN_TOKEN")}
		}
		return clusterAPI{urlsOf(new(config.Cluster), f.URL), f.Token}, nil, nil
	}
	cluster, err = config.Load(f.Config)
	if err == nil {
		api.urls = urlsOf(cluster, f.URL)
		api.bearer, err = issueBearer(cluster.Key, scope)
	}
	if err == nil && len(api.urls) == 0 {
		err = errNoURL
	}
	if err != nil {
		return api, nil, exitError{exitBadInput, err}
	}
	return api, cluster, nil
}

// issueBearer makes a token that outlasts any command, and a clock that is some minutes off.
func issueBearer(key cluster.Key, scope token.Scope) (string, error) {
	return token.IssueAdmin(key, scope, time.Now().Add(2*admin.LongestLoad))
}

// call asks the relays in turn until one succeeds, and reads any reply into a value.
func (a clusterAPI) call(ctx context.Context, method, path string, into any) (err error) {
	for _, url := range a.urls {
		var response *http.Response
		response, err = callAPI(ctx, method, url, path, a.bearer, reportPatience)
		if err != nil {
			continue
		}
		if into != nil {
			err = json.NewDecoder(response.Body).Decode(into)
		}
		err = errors.Join(err, response.Body.Close())
		if err == nil {
			break
		}
	}
	return err
}
