package relay

import (
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/store/moderation"
)

func (r *Relay) openModeration(c *config.Cluster, self config.Relay) (*moderation.Store, error) {
	return moderation.Open(moderation.Config{
		Layout: c.Layout, Self: cluster.IDOf(self.Name), Dir: self.DataDir, Log: r.log, Joined: r.joinedLate(), View: r.decisionView,
		SendRulings: r.sender(rulingChannel), SendAttendance: r.sender(attendanceChannel), SendDecisions: r.sender(decisionChannel),
		Listen: r.hosted, Recorded: r.recorded, Region: regionOf(c, self.Name),
		Pinned: func(meeting string, version uint64, pin media.Pin) { r.backbone.Load().SetPins(meeting, version, pin) }, // no client or recorder comes before the backbone
		Issuers: func() (names []string) {
			for _, issuer := range r.cluster.Load().Issuers {
				names = append(names, issuer.Issuer)
			}
			return names
		},
		Forbid: func(meeting, participant string, stops func(media.Kind, bool) bool) {
			if b := r.backbone.Load(); b != nil {
				b.Forbid(meeting, participant, stops)
			}
		},
		Ended: func(meeting string, unixMs uint64) {
			if b := r.backbone.Load(); b != nil {
				b.ForbidAll(meeting, unixMs)
			}
		},
	})
}
