package main

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
)

// generationPatience is how long issuing tokens waits for a cluster, which need not be running.
const generationPatience = time.Second

// generationFlag is part of each command that issues entry tokens.
type generationFlag struct {
	// Offline saves one request, or up to generationPatience where the relays cannot be reached. It is off because a token with no
	// generation can outlive an ending. Turn it on where there is no network. See journal/versions-from-the-caller.md.
	Offline bool `help:"Do not ask the relays for the meeting's generation, which lets an ending void tokens whatever the clocks say."`
}

// generationOf is exact unless relays are unreached in an upgrade, since an old generation would void the token. Zero claims nothing.
func (f generationFlag) generationOf(ctx context.Context, cluster *config.Cluster, given, meeting string) (exact, least uint64) {
	bearer, err := issueBearer(cluster.Key, token.Read)
	if f.Offline || err != nil {
		return 0, 0
	}
	urls := cluster.URLs()
	if len(urls) == 0 {
		urls = urlsOf(cluster, given)
	}
	ctx, cancel := context.WithTimeout(ctx, generationPatience)
	defer cancel()
	replies := make(chan admin.Generation, len(urls))
	for i, relay := range urls {
		// The first one's answer is usually all it takes.
		asking := time.AfterFunc(time.Duration(min(i, 1))*generationPatience/2, func() {
			reply, _ := askGeneration(ctx, relay, bearer, meeting) // or zero
			replies <- reply
		})
		defer asking.Stop()
	}
	for range urls {
		reply := <-replies
		if reply.Generation != 0 && len(reply.Unreached) == 0 {
			return reply.Generation, 0
		}
		least = max(least, reply.Generation)
	}
	return 0, least
}

func askGeneration(ctx context.Context, relay, bearer, meeting string) (reply admin.Generation, err error) {
	response, err := callAPI(ctx, http.MethodGet, relay, "/meetings/-/generation?meeting="+url.QueryEscape(meeting), bearer, generationPatience)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}
