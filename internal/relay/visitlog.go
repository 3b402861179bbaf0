package relay

import (
	"context"
	"fmt"
	"sync"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/store/quorum"
	"trunkline/internal/visits/orphans"
	"trunkline/internal/visits/visitlog"
)

// openVisitLog needs the backbone.
func (r *Relay) openVisitLog(self config.Relay) error {
	opened, err := visitlog.Open(visitlog.Config{
		Name: r.name, Region: r.member.Region, Dir: self.DataDir, Sweep: r.visits.Sweep, Holds: r.visits.Holds, Date: r.moderation.EarlierDate,
		SteadyDate: r.moderation.SteadyDate, Reach: r.reachOnceCurrent, Send: r.bulkSender(visitLogChannel), Log: r.log,
	})
	if err != nil {
		return fmt.Errorf("open the log of visits: %w", err)
	}
	r.visitLog.Store(opened)
	return nil
}

func (r *Relay) adoptVisits(ctx context.Context) {
	service := r.admin.Load()
	orphans.Adopt(ctx, orphans.Config{
		Self: cluster.IDOf(r.name), Log: r.visitLog.Load(), ResumeSpan: quorum.Lease, InTouch: r.inTouch, Reach: r.reachOnceCurrent,
		Boot: service.BootOf, Read: service.ReadVisits, Write: r.visits.Write,
	})
}

// closeVisits lets the two wait for other relays side by side.
func (r *Relay) closeVisits() (err error) {
	var closing sync.WaitGroup
	if r.visits != nil {
		closing.Go(r.visits.Close)
	}
	if log := r.visitLog.Load(); log != nil {
		err = log.Close()
	}
	closing.Wait()
	return err
}
