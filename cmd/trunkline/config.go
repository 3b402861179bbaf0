package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"trunkline/internal/config"
	"trunkline/internal/config/certs"
	"trunkline/internal/sys/udp"
)

type keyCommand struct{}

func (keyCommand) Run(stdout io.Writer) error {
	_, err := fmt.Fprintln(stdout, config.NewKey())
	return err
}

type checkCommand struct {
	Config string `required:"" placeholder:"FILE" help:"The cluster file."`
	// Peers finds a blocked port, or another key or version; the gain was not measured. It is off because it needs running
	// relays. Turn it on before this machine joins a cluster. See journal/link-handshake.md.
	Peers bool `help:"Also try each relay's link and HTTP addresses from here. Exits 1 if any does not answer."`
}

func (c *checkCommand) Run(ctx context.Context, stdout io.Writer) error {
	cluster, err := config.Load(c.Config)
	if err == nil {
		err = cmp.Or(cluster.Unresolved(), cluster.Unjoined())
	}
	if err != nil {
		return exitError{exitBadInput, err}
	}
	layout := cluster.Declared()
	report := fmt.Sprintf("epoch %d, at most %d attendees a relay\n", layout.Epoch, cluster.Limits.MaxAttendees)
	for i, member := range layout.Relays() {
		relay := cluster.Relays[i]
		place := layout.Regions[member.Region].Name
		if relay.Zone != "" {
			place += ", zone " + relay.Zone
		}
		report += fmt.Sprintf("relay %s in %s: link %s, media %s, %s", relay.Name, place, relay.Link.Advertise, relay.Media.Advertise, relay.HTTP.URL)
		if own := cluster.For(relay).Limits.MaxAttendees; own != cluster.Limits.MaxAttendees {
			report += fmt.Sprintf(", at most %d attendees", own)
		}
		report += "\n"
	}
	for _, trunk := range layout.Trunks {
		report += fmt.Sprintf("trunk between %s and %s", layout.Regions[trunk.Between[0]].Name, layout.Regions[trunk.Between[1]].Name)
		if trunk.Delay > 0 {
			report += fmt.Sprint(": delay ", trunk.Delay)
		}
		if trunk.Cap > 0 {
			report += fmt.Sprint(", cap ", trunk.Cap)
		}
		if trunk.Cost > 0 {
			report += fmt.Sprint(", cost ", trunk.Cost)
		}
		if trunk.DSCP > 0 {
			report += fmt.Sprint(", DSCP ", trunk.DSCP)
		}
		report += "\n"
	}
	if len(layout.Nearest(0)) < len(layout.Regions) {
		report += "warning: trunks do not connect all regions, so a meeting cannot span them all\n"
	}
	report += certificateWarnings(cluster)
	advice, err := udp.BufferAdvice()
	if err != nil {
		return err
	}
	if advice != "" {
		report += "warning: " + advice + "\n"
	}
	_, err = io.WriteString(stdout, report)
	if err != nil || !c.Peers {
		return err
	}
	return checkPeers(ctx, cluster, stdout)
}

// certificateWarnings are no errors, since a machine needs only its own relays' files.
func certificateWarnings(cluster *config.Cluster) (warnings string) {
	told := map[string]bool{}
	for _, relay := range cluster.Relays {
		if relay.HTTP.TLS.CertFile == "" {
			continue
		}
		if err := certs.CheckFiles(relay); err != nil && !told[err.Error()] {
			told[err.Error()] = true
			warnings += fmt.Sprintf("warning: %s would have no valid certificate on this machine: %v\n", relay.Name, err)
		}
	}
	return warnings
}
