package witness

import (
	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
)

// Figures are the client-side fields of a report. Times are in milliseconds.
type Figures struct {
	Attendees int64 `json:"attendees"`
	Senders   int64 `json:"senders"`
	Refused   int64 `json:"refused"`
	Experience
	OutageFigures
	OfficeFigures
	MessageFigures
	// HandAck is from raising a hand to its acknowledgement. One that gets none is a miss.
	HandAck audit.Summary `json:"hand_ack_ms"`

	DeliveredPackets int64   `json:"delivered_packets"`
	DeliveredGbps    float64 `json:"delivered_gbps"`
	ClientOverhead   float64 `json:"client_overhead"`
	// UnaskedPackets reached attendees in explicit mode that had not asked for their source.
	UnaskedPackets int64 `json:"unasked_packets"`
	// StrayPackets were sent to a port that another attendee had by then.
	StrayPackets int64 `json:"stray_packets"`
	// OvertakenPackets were sent in order, and delivered out of order by the lab's own kernel.
	OvertakenPackets int64 `json:"overtaken_packets"`
	// SessionsOutOfReach are the violations of acks_survive that are needless refusals, and no wrong answers.
	SessionsOutOfReach int64 `json:"sessions_out_of_reach"`

	LoadSpreadStart *float64       `json:"load_spread_start"`
	LoadSpreadEnd   *float64       `json:"load_spread_end"`
	Events          []EventFigures `json:"events"`

	KeyframeMinGap     *float64 `json:"keyframe_min_gap_ms"`
	KeyframesPerSecond int      `json:"keyframes_per_s_max"`
	NACKsPerSecond     int      `json:"sender_nacks_per_s_max"`

	Sound *SoundFigures `json:"audio,omitempty"`
	// FrozenStreams is how many were frozen on average in each second of the run, calm or not.
	FrozenStreams BySecond `json:"frozen_streams_by_second"`

	Views []ViewFigures `json:"views"`
	// Stages say where the samples of switch_excess_ms waited, and SlowStages where their slowest 1% did.
	Stages     Stages         `json:"switch_stages_ms"`
	SlowStages Stages         `json:"switch_slowest_stages_ms"`
	Switches   []SwitchDetail `json:"switches"`
}

// ViewFigures are the figures of one view group.
type ViewFigures struct {
	Name string `json:"name"`
	// Roomy says whether its last mile has 1.25 times the rate that it asks for.
	Roomy bool `json:"roomy"`
	Experience
}

// Experience is how some attendees fared. Those without a roomy last mile are in the "other" fields.
type Experience struct {
	SwitchExcess    audit.Summary `json:"switch_excess_ms"`
	SwitchWait      audit.Summary `json:"switch_wait_ms"`
	SwitchFloor     audit.Summary `json:"switch_floor_ms"`
	SwitchOtherWait audit.Summary `json:"switch_other_wait_ms"`
	SwitchMisses    int64         `json:"switch_misses"`

	FrozenShare      audit.Summary `json:"frozen_share"`
	FrozenOtherShare audit.Summary `json:"frozen_other_share"`
	StageDelay       audit.Summary `json:"stage_delay_excess_ms"`
	TileDelay        audit.Summary `json:"tile_delay_excess_ms"`
	// The live delays leave out keyframes and each subscription's first second, and so all replays.
	StageLiveDelay audit.Summary `json:"stage_live_delay_excess_ms"`
	TileLiveDelay  audit.Summary `json:"tile_live_delay_excess_ms"`

	StageOtherDelay audit.Summary `json:"stage_other_delay_excess_ms"`
	TileOtherDelay  audit.Summary `json:"tile_other_delay_excess_ms"`
	SqueezeRecover  audit.Summary `json:"squeeze_recover_ms"`

	Join            audit.Summary `json:"join_ms"`
	JoinExcess      audit.Summary `json:"join_excess_ms"`
	Ack             audit.Summary `json:"ack_ms"`
	AckExcess       audit.Summary `json:"ack_excess_ms"`
	ResumeSurviving audit.Summary `json:"resume_surviving_ms"`
	ResumeDisplaced audit.Summary `json:"resume_displaced_ms"`
	ResumeStage     audit.Summary `json:"resume_stage_ms"` // of stages and sound, displaced or not
	// The drain gaps are each slot's longest wait for a frame in the 2 s after a drain, or until it plays again.
	DrainGapSurviving audit.Summary `json:"drain_gap_surviving_ms"`
	DrainGapDisplaced audit.Summary `json:"drain_gap_displaced_ms"`

	// These shares are nil when there was no such time. BaseServedOtherShare is the time at any
	// layer, and BaseServedFittingShare the same for those whose last mile has room for their base layers.
	AskedLayerShare        *float64 `json:"asked_layer_share"`
	AskedLayerOtherShare   *float64 `json:"asked_layer_other_share"`
	BaseServedOtherShare   *float64 `json:"base_served_other_share"`
	BaseServedFittingShare *float64 `json:"base_served_fitting_share"`

	// These are over the whole run, faults and squeezes included. FrozenSeconds is over all attendees.
	SwitchAllExcess    audit.Summary `json:"switch_all_excess_ms"`
	AskedLayerAllShare *float64      `json:"asked_layer_all_share"`
	StageAllShare      *float64      `json:"stage_all_share"`
	FrozenSeconds      float64       `json:"frozen_seconds"`
}

// switchGroup holds the switch samples of some attendees.
type switchGroup struct{ excess, wait, floor, other, all audit.Distribution }

func (j *judge) figures(end mono.Time) Figures {
	counts, gate := j.records.Counts, j.records.Gate
	f := Figures{
		Attendees: counts.Attendees, Senders: counts.Senders, Refused: counts.Refused,
		DeliveredPackets: counts.Packets, UnaskedPackets: counts.UnaskedPackets,
		KeyframesPerSecond: gate.RequestsPerSecond, NACKsPerSecond: gate.NACKsPerSecond, Sound: j.sound(end),
		FrozenStreams: j.records.Freezes, StrayPackets: counts.StrayPackets, OvertakenPackets: counts.OvertakenPackets, Events: j.events(),
		OfficeFigures: j.offices(end), MessageFigures: j.messageFigures(), HandAck: j.records.Hands.Summary(),
		SessionsOutOfReach: j.unanswered, OutageFigures: j.records.Outage.figures(counts.Attendees),
		LoadSpreadStart: j.loadSpread(j.records.Seated[0], j.timeline.Start), LoadSpreadEnd: j.loadSpread(j.records.Seated[1], end),
	}
	if j.timeline.Start != 0 && end > j.timeline.Start {
		f.DeliveredGbps = float64(counts.Bytes) * 8 / 1e9 / end.Sub(j.timeline.Start).Seconds()
	}
	if counts.AllBytes > 0 {
		f.ClientOverhead = float64(counts.OfferedBytes) / float64(counts.AllBytes)
	}
	if gate.MinGap != 0 {
		f.KeyframeMinGap = new(audit.Millis(gate.MinGap))
	}
	switches := j.switches(&f, end)
	var all []int
	for index, group := range j.cast.Groups {
		all = append(all, index)
		f.Views = append(f.Views, ViewFigures{Name: group.Name, Roomy: group.Roomy, Experience: j.experience(switches, index)})
	}
	f.Experience = j.experience(switches, all...)
	return f
}

func (j *judge) experience(switches []switchGroup, groups ...int) Experience {
	var all, roomy, other, fits Group
	var s switchGroup
	for _, index := range groups {
		group := &j.records.Groups[index]
		all.merge(group)
		switch {
		case j.cast.Groups[index].Roomy:
			roomy.merge(group)
		case j.cast.Groups[index].CarriesBase:
			fits.merge(group)
			fallthrough
		default:
			other.merge(group)
		}
		s.excess.Merge(&switches[index].excess)
		s.wait.Merge(&switches[index].wait)
		s.floor.Merge(&switches[index].floor)
		s.all.Merge(&switches[index].all)
		s.other.Merge(&switches[index].other)
	}
	return Experience{
		SwitchExcess: s.excess.Summary(), SwitchWait: s.wait.Summary(), SwitchFloor: s.floor.Summary(),
		SwitchOtherWait: s.other.Summary(), SwitchMisses: s.excess.Misses,
		FrozenShare: roomy.Frozen.Summary(), FrozenOtherShare: other.Frozen.Summary(),
		StageDelay: roomy.StageDelay.Summary(), TileDelay: roomy.TileDelay.Summary(),
		StageLiveDelay: roomy.StageDelay.Live.Summary(), TileLiveDelay: roomy.TileDelay.Live.Summary(),
		StageOtherDelay: other.StageDelay.Summary(), TileOtherDelay: other.TileDelay.Summary(),
		SqueezeRecover: roomy.Recovery.Summary(),
		Join:           all.Join.Summary(), JoinExcess: all.JoinExcess.Summary(),
		Ack: all.Ack.Summary(), AckExcess: all.AckExcess.Summary(),
		DrainGapSurviving: all.DrainStayed.Summary(), DrainGapDisplaced: all.DrainMoved.Summary(),
		ResumeSurviving: all.Surviving.Summary(), ResumeDisplaced: all.Displaced.Summary(), ResumeStage: all.StageResume.Summary(),
		AskedLayerShare:      share(roomy.AsAsked, roomy.Subscribed),
		AskedLayerOtherShare: share(other.AsAsked, other.Subscribed),
		BaseServedOtherShare: share(other.Playing, other.Subscribed), BaseServedFittingShare: share(fits.Playing, fits.Subscribed),
		SwitchAllExcess: s.all.Summary(), AskedLayerAllShare: share(roomy.AllAsAsked, roomy.AllSubscribed),
		StageAllShare: roomy.Whole.stageShare(), FrozenSeconds: all.Whole.Frozen / float64(max(1, all.Founders)),
	}
}

func share(part, whole float64) *float64 {
	if whole == 0 {
		return nil
	}
	return new(min(1, part/whole))
}
