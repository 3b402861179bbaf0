package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// boardTap is the tap of the moderated meeting's one client on each relay, which no shard has.
const boardTap = visitorTap + 1

// rulingsDisk is what a relay's machine holds for its moderation.Store.
type rulingsDisk struct {
	commits [][]byte
	skew    time.Duration // of its clock
}

// moderated is a process's real moderation.Store, and its client in the moderated meeting.
type moderated struct {
	*moderation.Store
	current, attending bool
	floor              feed.FloorChanged
}

func (m *moderated) see(event feed.Event) {
	if floor, is := event.(feed.FloorChanged); is {
		m.floor = floor
	}
}

func (p *process) startModeration() {
	h := p.host
	if h.board == nil {
		return
	}
	disk := &h.board.disks[h.index]
	onBackbone := func(call func(mono.Time)) {
		p.requests = append(p.requests, request{call: call})
		p.wakeSoon()
	}
	p.moderated = &moderated{Store: must(moderation.New(moderation.Config{
		Layout: p.cluster.Layout, Joined: !h.member().Listed, Self: h.ID, Log: h.logger(), SendRulings: p.sender(rulingChannel), SendAttendance: p.sender(attendanceChannel),
		Listen: func(meeting string, listens bool) {
			onBackbone(func(now mono.Time) { p.cascade.Listen(now, meeting, listens) })
		},
		Pinned: func(meeting string, version uint64, pin media.Pin) {
			onBackbone(func(now mono.Time) { p.cascade.SetPin(now, meeting, version, pin) })
		},
	}, moderation.Driver{
		Now: p.now, Wake: p.wakeSoon, Random: rand.New(rand.NewPCG(h.board.Uint64(), 0)),
		Date: func(at mono.Time) ledger.Date { return ledger.DateOf(date.Add(at.Sub(origin) - p.offset + disk.skew)) },
		Save: func(commit quorum.Commit) { p.saveRulings(disk, commit) },
	}, disklog.Contents{Frames: disk.commits}))}
}

// saveRulings may finish a commit that a crash interrupts, since the disk has it before the process is told.
func (p *process) saveRulings(disk *rulingsDisk, commit quorum.Commit) {
	h, data := p.host, slices.Clone(commit.Data)
	h.after(h.board.within(syncSpread), func() {
		if h.process != p {
			return
		}
		if commit.Snapshot {
			disk.commits = nil
		}
		disk.commits = append(slices.Clip(disk.commits), data)
		h.after(leastSync, func() { p.moderated.Saved(nil) })
	})
}

// moderate is the store's part of a turn.
func (p *process) moderate() mono.Time {
	m := p.moderated
	if m == nil {
		return mono.Never
	}
	next := m.Turn()
	select {
	case <-m.Current():
		m.current = true
		p.host.board.seat(p)
	default:
	}
	return next
}
