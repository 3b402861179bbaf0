package edge

import (
	"slices"
	"time"

	"trunkline/internal/mono"
	"trunkline/protocol"
)

const (
	// newsWithin is how long a source's entry takes to come once its home is in reach again.
	newsWithin = time.Second
	// veilSpan outlasts a directory entry that nobody renews.
	veilSpan = 30 * time.Second
)

// veil keeps out of one client's lists the sources that its last relay said were gone, for as long
// as this relay could not have heard so. One that is in reach has truly come back, and is listed.
type veil struct {
	client *Client
	notify func(*Notice)
	gone   []protocol.SourceID
	// now is as of the last sweep, and so errs towards hiding.
	now, until mono.Time
}

func (c *Client) veilGone(now mono.Time, gone []protocol.SourceID) {
	if len(gone) > 0 {
		v := &veil{client: c, notify: c.notify, gone: slices.Clone(gone), now: now, until: now.Add(veilSpan)}
		c.notify, c.shard.veils = v.filter, append(c.shard.veils, v)
	}
}

func (v *veil) doubts(src *source) bool {
	return src == nil || !src.listed || v.now < v.until && (src.Unreachable || v.now < src.trustedAt)
}

// filter passes a notice on. A source that it lets through is never hidden again.
func (v *veil) filter(notice *Notice) {
	if id := notice.Source; notice.Type == protocol.Floor && slices.Contains(v.gone, id) && v.doubts(v.client.meeting.sources[id]) {
		return // the client knows better who speaks
	}
	var hidden []protocol.SourceID
	for _, described := range notice.Sources {
		if i := slices.Index(v.gone, described.ID); i >= 0 && v.doubts(v.client.meeting.sources[described.ID]) {
			hidden = append(hidden, described.ID)
		} else if i >= 0 {
			v.gone = slices.DeleteFunc(v.gone, func(id protocol.SourceID) bool { return id == described.ID })
		}
	}
	if len(hidden) > 0 {
		message := notice.Message
		message.Sources = slices.DeleteFunc(slices.Clone(message.Sources), func(s protocol.Source) bool { return slices.Contains(hidden, s.ID) })
		notice = newNotice(message)
	}
	v.notify(notice)
}

// liftVeils lists the sources that have come back, and drops the veils that have had their time.
func (s *Shard) liftVeils(now mono.Time) {
	s.veils = slices.DeleteFunc(s.veils, func(v *veil) bool {
		if v.client.gone {
			return true
		}
		v.now = now
		var back []protocol.Source
		for _, id := range v.gone {
			if src := v.client.meeting.sources[id]; !v.doubts(src) {
				back = append(back, src.describe())
			}
		}
		if len(back) > 0 {
			v.filter(newNotice(protocol.Message{Type: protocol.Sources, Sources: back}))
		}
		if m := v.client.meeting; slices.ContainsFunc(back, func(s protocol.Source) bool { return s.ID == m.floor }) {
			v.filter(m.floorNotice)
		}
		return now >= v.until
	})
}
