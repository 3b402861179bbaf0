package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/membership"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
)

// datagramOverhead is what a routed datagram gains on its way to the wire.
const datagramOverhead = netem.HeaderBytes + wire.PrefixSize + wire.TagSize + 9

// activityDisk is a host's log of activity.
type activityDisk [][]byte

// lose leaves an old disk with the first half of its frames.
func (d *activityDisk) lose(disk scenario.Disk) {
	*d = (*d)[:len(*d)/2]
	if disk == scenario.EmptyDisk {
		*d = nil
	}
}

// startActivity gives the process its node, if any meeting of the scenario needs one. Its wall clock shows wall at its zero.
func (p *process) startActivity(wall time.Time) {
	h := p.host
	if !slices.ContainsFunc(h.scenario.Meetings, func(m scenario.Meeting) bool { return h.scenario.HasActivity(&m) }) {
		return
	}
	p.activity = activity.New(activity.Config{
		Self: h.ID, Random: rand.New(rand.NewPCG(h.random.Uint64(), 0)), Send: p.sendActivity,
		Date:    func(at mono.Time) time.Time { return wall.Add(time.Duration(at)) },
		Deliver: func(task func()) { p.post(func(mono.Time) { task() }) },
		InTouch: func(layout *cluster.Layout, away []cluster.RelayID) bool {
			if p.members != nil && p.members.Founded() {
				return membership.InTouch(layout, p.members.Snapshot().Voters, away)
			}
			return membership.InTouch(layout, membership.FirstVoters(layout.Relays()), away)
		},
		Reach: func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) {
			if !p.joined {
				return nil, nil, nil
			}
			all, neighbours := p.cascade.Mesh.InReach()
			return p.linked, all, neighbours
		},
		Save: func(frame []byte, snapshot bool) {
			h.after(leastSync+h.within(syncSpread), func() {
				if h.process != p {
					return
				}
				if snapshot {
					h.activityDisk = nil
				}
				h.activityDisk = append(slices.Clip(h.activityDisk), frame)
				p.post(func(now mono.Time) { p.activity.Saved(now, nil) })
			})
		},
	}, h.activityDisk)
}

func (p *process) sendActivity(to cluster.RelayID, payload []byte) {
	h, datagram := p.host, append([]byte{activityChannel}, payload...)
	if far := h.byID[to].Region; far != h.Region && h.timeline.Start != 0 {
		if h.result.Traffic.Activity == nil {
			h.result.Traffic.Activity = map[[3]int]int{}
		}
		h.result.Traffic.Activity[[3]int{h.Region, far, int(h.now.Sub(h.timeline.Start).Seconds())}] += len(datagram) + datagramOverhead
	}
	p.post(func(now mono.Time) { p.cascade.Mesh.SendBulk(now, to, datagram) })
}

func (p *process) activityPort() signalling.Activity {
	return signalling.Activity{
		Do:         func(task func(mono.Time, *activity.Node)) { p.post(func(now mono.Time) { task(now, p.activity) }) },
		Generation: func(string) uint64 { return 1 },
	}
}
