package relaytest

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"

	"trunkline/internal/config"
	"trunkline/internal/office/driver"
)

// AddOffice lists an office, and reloads the relays that run.
func (c *Cluster) AddOffice(name, region string) driver.Credential {
	credential := driver.NewCredential(c.Config.URLs())
	c.Amend(func(file *config.File) {
		file.Offices = append(file.Offices, config.Office{Name: name, Region: region, SHA256: fmt.Sprintf("%x", credential.Digest())})
	})
	for _, relay := range c.Relays {
		c.must(relay.Reload(c.Config))
	}
	return credential
}

// OfficeRelay is an office relay that runs until the test ends.
type OfficeRelay struct {
	*driver.Relay
	Drain func()
	Ended <-chan error // from its Run

	cluster *Cluster
}

// StartOfficeRelay does not wait for its links. It fills in what the description lacks.
func (c *Cluster) StartOfficeRelay(described driver.RelayConfig) *OfficeRelay {
	described.Name, described.Host, described.Log = "cupboard", Host(c.t), slog.New(slog.NewTextHandler(c.t.Output(), nil))
	if !described.Listen.IsValid() {
		described.Listen = freeAddress(c.t).AddrPort
	}
	if described.Client == nil {
		described.Client = http.DefaultClient
	}
	started, err := driver.StartRelay(described)
	c.must(err)
	ctx, drain := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() {
		ended <- started.Run(ctx)
		close(ended)
	}()
	c.t.Cleanup(func() {
		started.Close()
		if err := <-ended; err != nil {
			c.t.Error(err)
		}
	})
	return &OfficeRelay{started, drain, ended, c}
}

// Serves waits until it has so many viewers.
func (b *OfficeRelay) Serves(viewers int) {
	t := b.cluster.t
	t.Helper()
	Await(t, fmt.Sprint(viewers, " viewers on the office relay"), func() bool {
		count, err := b.Viewers(t.Context())
		return err == nil && count == viewers
	})
}
