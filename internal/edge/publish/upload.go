package publish

import (
	"cmp"
	"slices"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/sys/mono"
)

// uploadLoss is the share of a sender's first transmissions that did not come, over about its last eight receiver reports.
type uploadLoss struct{ due, came float64 }

func (l *uploadLoss) age() { l.due, l.came = l.due*7/8, l.came*7/8 }

func (l *uploadLoss) add(due, came uint32) { l.due, l.came = l.due+float64(due), l.came+float64(came) }

// Upload says how well the client's media arrives. It is nil while the client publishes nothing, or is not connected.
func (pub *Publisher) Upload(now mono.Time) *inspect.Upload {
	if pub.Conn.Link == nil || !slices.ContainsFunc(pub.tracks, func(t *track) bool { return t.source.ID != 0 }) {
		return nil
	}
	upload := &inspect.Upload{Loss: max(0, pub.loss.due-pub.loss.came) / max(pub.loss.due, 1)}
	for _, t := range pub.tracks {
		if t.source.ID == 0 || t.source.Kind != media.Camera || t.source.MayRest() {
			continue
		}
		t.expectedAt = cmp.Or(t.expectedAt, now)
		last := slices.MaxFunc(t.uplinks, func(a, b *uplink) int { return cmp.Compare(a.heardAt, b.heardAt) }).heardAt
		upload.Stalled = upload.Stalled || now.Sub(cmp.Or(last, t.expectedAt)) > notice.StalledAfter
	}
	return upload
}

// Tally adds the senders whose uploads fail to a count.
func (p *Pool) Tally(now mono.Time, tally *inspect.Tally) {
	for _, pub := range p.publishers {
		if upload := pub.Upload(now); upload != nil && upload.Fails() {
			tally.FailingSenders = append(tally.FailingSenders, pub.Participant)
		}
	}
}
