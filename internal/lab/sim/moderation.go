package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/membership"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/decision"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// boardTap is the tap of the moderated meeting's one client on each relay, which no shard has.
const boardTap = visitorTap + 1

// rulingsDisk is what a relay's machine holds for its moderation.Store.
type rulingsDisk struct {
	commits, decisions [][]byte
	skew               time.Duration // of its clock
}

// moderated is a process's real moderation.Store, and its client in the moderated meeting.
type moderated struct {
	*moderation.Store
	current, attending bool
	floor              feed.ActiveSpeakerChanged
}

func (m *moderated) see(event feed.Event) {
	if floor, is := event.(feed.ActiveSpeakerChanged); is {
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
		SendDecisions: p.sender(decisionChannel), View: p.decisionView,
		Listen: func(meeting string, listens bool) {
			onBackbone(func(now mono.Time) { p.cascade.Listen(now, meeting, listens) })
		},
		Pinned: func(meeting string, version uint64, pin media.Pin) {
			onBackbone(func(now mono.Time) { p.cascade.SetPin(now, meeting, version, pin) })
		},
	}, moderation.Driver{
		Now: p.now, Wake: p.wakeSoon, Random: rand.New(rand.NewPCG(h.board.Uint64(), 0)),
		Date: func(at mono.Time) ledger.Date { return ledger.DateOf(date.Add(at.Sub(origin) - p.offset + disk.skew)) },
		Save: func(commit quorum.Commit) { p.saveRulings(&disk.commits, commit, p.moderated.Saved) },
		SaveLog: func(frame []byte) {
			p.saveRulings(&disk.decisions, quorum.Commit{Data: frame, Snapshot: true}, p.moderated.LogSaved)
		},
	}, disklog.Contents{Frames: disk.commits}, disklog.Contents{Frames: disk.decisions}))}
}

// decisionView has the founders for voters, unless the scenario adds relays.
func (p *process) decisionView() decision.View {
	view := decision.View{Voters: membership.FirstVoters(p.host.layout.Relays()), Era: 1, Layout: p.linked}
	view.Founds = view.Voters[0] == p.host.ID
	if p.members != nil && p.members.Founded() {
		view.Voters, view.Founds = p.members.Snapshot().Voters, p.members.Leads()
	}
	for _, relay := range p.linked.Relays() {
		if relay.ID != p.host.ID && relay.Stage < cluster.Left && !p.cascade.Mesh.Reaches(relay.ID) {
			view.Away = append(view.Away, relay.ID)
		}
	}
	view.InTouch = membership.InTouch(p.linked, view.Voters, view.Away)
	return view
}

// saveRulings may finish a commit that a crash interrupts, since the disk has it before the process is told.
func (p *process) saveRulings(log *[][]byte, commit quorum.Commit, saved func(error)) {
	h, data := p.host, slices.Clone(commit.Data)
	h.after(h.board.within(syncSpread), func() {
		if h.process != p {
			return
		}
		if commit.Snapshot {
			*log = nil
		}
		*log = append(slices.Clip(*log), data)
		h.after(leastSync, func() { saved(nil) })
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
