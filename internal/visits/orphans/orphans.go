// Package orphans writes the records of visits that ended with their relay's process, and never resumed.
// One relay of the cluster does that, from what package visitlog has. Such a record is marked as incomplete.
package orphans

import (
	"cmp"
	"context"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits"
	"trunkline/internal/visits/visitlog"
	"trunkline/internal/visits/visitreport"
)

const (
	lookEvery = 30 * time.Second
	// regionPatience is for a region of which nothing is heard. Its clients may be watching on, beyond a partition.
	regionPatience = time.Hour
)

// Config describes what Adopt needs.
type Config struct {
	Self cluster.RelayID
	Log  *visitlog.Log
	// ResumeSpan is how long a session outlives its connection.
	ResumeSpan time.Duration
	InTouch    func() bool
	Reach      func() (layout *cluster.Layout, reachable, neighbours []cluster.Relay)
	// Boot asks a relay for the Boot of its Mark. It is zero with no answer.
	Boot  func(context.Context, cluster.Relay) uint64
	Read  func(ctx context.Context, meeting string) (visitreport.Input, error)
	Write func(visits.Record)
}

// Adopt runs until ctx ends.
func Adopt(ctx context.Context, c Config) {
	var goneAt map[stream.ID]time.Time
	for mono.Sleep(ctx, lookEvery) {
		goneAt = c.look(ctx, goneAt)
	}
}

// look returns since when each debtor has been gone.
func (c *Config) look(ctx context.Context, before map[stream.ID]time.Time) map[stream.ID]time.Time {
	layout, reachable, _ := c.Reach()
	active := cluster.ActiveOf(reachable)
	if len(active) == 0 || !c.InTouch() {
		return nil
	}
	self, _ := layout.Find(c.Self)
	if self.Region != slices.MinFunc(active, func(a, b cluster.Relay) int { return cmp.Compare(a.ID, b.ID) }).Region {
		return nil
	}
	goneAt := map[stream.ID]time.Time{}
	for _, d := range c.Log.Debtors() {
		relay, member := layout.Find(d.Relay)
		if member && c.Boot(ctx, relay) == d.Boot {
			continue
		}
		patience := c.ResumeSpan + lookEvery
		if member && !slices.ContainsFunc(reachable, func(r cluster.Relay) bool { return r.Region == relay.Region }) {
			patience = regionPatience
		}
		goneAt[d.ID] = cmp.Or(before[d.ID], time.Now())
		if time.Since(goneAt[d.ID]) >= patience {
			c.adopt(ctx, d)
		}
	}
	return goneAt
}

// adopt writes all of a debtor's records, or none.
func (c *Config) adopt(ctx context.Context, d visitlog.Debtor) {
	byMeeting := map[string][]visitlog.Debt{}
	for _, debt := range d.Debts {
		byMeeting[debt.Meeting] = append(byMeeting[debt.Meeting], debt)
	}
	var records []visits.Record
	for meeting, debts := range byMeeting {
		in, err := c.Read(ctx, meeting)
		if err != nil || in.Short {
			return
		}
		records = append(records, visitreport.Records(in.Contents, debts)...)
	}
	for _, record := range records {
		c.Write(record)
	}
	if mono.Sleep(ctx, visitlog.PaidAfter) {
		c.Log.Settle(d)
	}
}
