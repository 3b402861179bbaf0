package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/config"
)

// A relay gets knocks tries to answer on its link port, each for knockPatience.
const (
	knocks        = 4
	knockPatience = 500 * time.Millisecond
)

// checkPeers tries every relay's link and HTTP addresses from this machine.
func checkPeers(ctx context.Context, c *config.Cluster, stdout io.Writer) error {
	if len(c.Relays) == 0 {
		return exitError{exitBadInput, errors.New("the cluster file lists no relay, so none was tried: `trunkline status --url` shows those that have joined")}
	}
	lines, failed := make([]string, len(c.Relays)), make([]bool, len(c.Relays))
	var trying sync.WaitGroup
	for i, relay := range c.Relays {
		trying.Go(func() {
			took, linkErr := knock(c.Key, relay)
			httpErr := askHealth(ctx, relay.HTTP.URL)
			linkSays, httpSays := fmt.Sprintf("answers in %v", took.Round(100*time.Microsecond)), "answers"
			if linkErr != nil {
				linkSays = linkErr.Error()
			}
			if httpErr != nil {
				httpSays = fmt.Sprintf("fails (%v)", httpErr)
			} else if linkErr != nil {
				httpSays = "answers, so it runs: UDP is blocked, or its log names another key or link version"
			}
			lines[i], failed[i] = fmt.Sprintf("%s: link %s; HTTP %s\n", relay.Name, linkSays, httpSays), linkErr != nil || httpErr != nil
		})
	}
	trying.Wait()
	var outcome error
	for i, line := range lines {
		if _, err := io.WriteString(stdout, line); err != nil {
			return err
		}
		if failed[i] {
			outcome = exitError{code: exitFailed}
		}
	}
	return outcome
}

func knock(key cluster.Key, relay config.Relay) (time.Duration, error) {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(relay.Link.Advertise.AddrPort))
	if err != nil {
		return 0, fmt.Errorf("fails (%w)", err)
	}
	defer conn.Close()
	id, answer := cluster.IDOf(relay.Name), make([]byte, wire.MaxDatagram)
	for range knocks {
		sent := time.Now()
		_, err := conn.Write(link.Knock(key, id))
		err = errors.Join(err, conn.SetReadDeadline(sent.Add(knockPatience)))
		if err != nil {
			return 0, fmt.Errorf("fails (%w)", err)
		}
		size, err := conn.Read(answer)
		if err == nil && link.AnswersKnock(answer[:size], key, id) {
			return time.Since(sent), nil
		}
		if failure, ok := errors.AsType[net.Error](err); ok && !failure.Timeout() {
			return 0, fmt.Errorf("fails (%w)", err)
		}
	}
	return 0, errors.New("does not answer")
}

func askHealth(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Timeout: statusPatience}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}
