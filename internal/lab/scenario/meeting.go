package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/config"
	"trunkline/internal/config/strictyaml"
	"trunkline/protocol"
)

// Bounds that catch a slip of the hand before it fills the machine.
const (
	maxCopies    = 10_000
	maxHeadcount = 1_000_000
	maxFPS       = 240
	maxLayerRate = 100 * units.Mbps
	maxSkew      = 100
	// shareSlack lets three groups of 33% pass for a whole.
	shareSlack = 0.0101
)

type meetingKeys struct {
	Name             string              `yaml:"name,required"`
	Copies           int                 `yaml:"copies"`
	Attendees        strictyaml.Map[int] `yaml:"attendees"`
	RelaySkew        float64             `yaml:"relay_skew"`
	JoinOver         units.Duration      `yaml:"join_over"`
	AttendeeTurnover units.Factor        `yaml:"attendee_turnover"`
	Senders          strictyaml.Map[int] `yaml:"senders"`
	SenderTurnover   units.Duration      `yaml:"sender_turnover"`
	Media            mediaKeys           `yaml:"media"`
	Audio            audioKeys           `yaml:"audio"`
	Speaker          struct {
		Every units.Duration `yaml:"every"`
		Skew  float64        `yaml:"skew"`
	} `yaml:"speaker"`
	Views        []viewKeys  `yaml:"views"`
	SenderAccess shapeKeys   `yaml:"sender_access"`
	Activity     Activity    `yaml:"activity"`
	Record       bool        `yaml:"record"`
	Panels       []panelKeys `yaml:"panels"`
}

// SetDefaults implements strictyaml.Defaulter.
func (k *meetingKeys) SetDefaults() {
	k.Copies, k.JoinOver, k.SenderTurnover = 1, units.Duration(10*time.Second), units.Never
	k.Media = mediaKeys{FrameVariation: 0.3, KeyframeRatio: 6, KeyframeEvery: units.Never, TemporalLayers: maxTemporalLayers, TemporalRatio: 1}
	k.Audio = defaultAudioKeys()
	k.Speaker.Every, k.Speaker.Skew = units.Duration(2*time.Second), 1
}

const maxTemporalLayers = 3

type mediaKeys struct {
	Layers         []units.Rate   `yaml:"layers"`
	FPS            []int          `yaml:"fps"`
	FrameVariation units.Share    `yaml:"frame_variation"`
	KeyframeRatio  float64        `yaml:"keyframe_ratio"`
	KeyframeEvery  units.Duration `yaml:"keyframe_every"`
	TemporalLayers int            `yaml:"temporal_layers"`
	TemporalRatio  float64        `yaml:"temporal_ratio"`
}

type viewKeys struct {
	Name             string         `yaml:"name"`
	Share            units.Share    `yaml:"share"`
	Mode             string         `yaml:"mode"`
	Transport        string         `yaml:"transport"`
	Stage            string         `yaml:"stage"`
	Tiles            int            `yaml:"tiles"`
	TileLayer        protocol.Layer `yaml:"tile_layer"`
	TileSkew         float64        `yaml:"tile_skew"`
	PageEvery        units.Duration `yaml:"page_every"`
	Access           shapeKeys      `yaml:"access"`
	KeyframeRequests units.Duration `yaml:"keyframe_requests"`
}

// SetDefaults implements strictyaml.Defaulter.
func (k *viewKeys) SetDefaults() {
	*k = viewKeys{Share: 1, Mode: "explicit", Transport: "webrtc", Stage: "high", Tiles: 8, TileSkew: 1, PageEvery: units.Never, KeyframeRequests: units.Never}
}

func (b *builder) addMeeting(at strictyaml.Place, keys *meetingKeys) {
	b.note(config.CheckName(at.At("name"), keys.Name))
	meeting := Meeting{
		RelaySkew:        b.skew(at.At("relay_skew"), keys.RelaySkew),
		JoinOver:         b.finite(at.At("join_over"), keys.JoinOver),
		AttendeeTurnover: float64(keys.AttendeeTurnover),
		Senders:          b.headcounts(at.At("senders"), keys.Senders),
		SenderTurnover:   b.period(at.At("sender_turnover"), keys.SenderTurnover),
		Media:            b.media(at.At("media"), keys.Media),
		Audio:            b.audio(at.At("audio"), keys.Audio),
		Speaker:          Speaker{Every: b.period(at.At("speaker", "every"), keys.Speaker.Every), Skew: b.skew(at.At("speaker", "skew"), keys.Speaker.Skew)},
		Views:            b.views(at.At("views"), keys.Views),
		SenderAccess:     b.path(at.At("sender_access"), keys.SenderAccess, defaultPath),
	}
	meeting.Attendees, meeting.InOffices = b.attendees(at.At("attendees"), keys.Attendees)
	meeting.Activity = b.activity(at.At("activity"), keys.Activity)
	meeting.Record = keys.Record
	meeting.Panels = b.panels(at.At("panels"), keys.Panels)
	b.require(len(meeting.Panels) == 0 || meeting.Record && slices.Max(meeting.Senders) > 0, at.At("panels"), "need senders, and record: true")
	b.require(slices.Max(b.Audience(&meeting))+slices.Max(meeting.Senders) > 0, at, "the meeting has neither attendees nor senders")
	if !b.require(keys.Copies >= 1 && keys.Copies <= maxCopies, at.At("copies"), "must be from 1 to %d", maxCopies) {
		return
	}
	for i := range keys.Copies {
		meeting.Name = keys.Name
		if keys.Copies > 1 {
			meeting.Name = fmt.Sprintf("%s-%d", keys.Name, i+1)
		}
		taken := slices.ContainsFunc(b.Meetings, func(other Meeting) bool { return other.Name == meeting.Name })
		b.require(!taken, at.At("name"), "there is already a meeting %q", meeting.Name)
		b.Meetings = append(b.Meetings, meeting)
	}
}

func (b *builder) headcounts(at strictyaml.Place, keys strictyaml.Map[int]) []int {
	counts := make([]int, len(b.Regions))
	for _, entry := range keys {
		counts[b.region(at.At(entry.Key), entry.Key)] = b.headcount(at.At(entry.Key), entry.Value)
	}
	return counts
}

func (b *builder) headcount(at strictyaml.Place, count int) int {
	b.require(count >= 0 && count <= maxHeadcount, at, "must be from 0 to %d", maxHeadcount)
	return count
}

func (b *builder) skew(at strictyaml.Place, value float64) float64 {
	b.require(value >= 0 && value <= maxSkew, at, "is a Zipf exponent, from 0 (even) to %d", maxSkew)
	return value
}

func (b *builder) media(at strictyaml.Place, keys mediaKeys) Media {
	media := Media{
		Layers: keys.Layers, FPS: keys.FPS, FrameVariation: float64(keys.FrameVariation),
		KeyframeRatio: keys.KeyframeRatio, KeyframeEvery: b.period(at.At("keyframe_every"), keys.KeyframeEvery),
		TemporalLayers: keys.TemporalLayers, TemporalRatio: keys.TemporalRatio,
	}
	if !at.At("layers").Present() {
		media.Layers = []units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}
	}
	layers := len(media.Layers)
	if !b.require(layers >= 1 && layers <= protocol.LayerCount, at.At("layers"), "give 1 to %d rates, lowest first", protocol.LayerCount) {
		return media
	}
	if !at.At("fps").Present() {
		media.FPS = []int{15, 30, 30}[:layers]
	}
	b.require(slices.IsSorted(media.Layers), at.At("layers"), "give the lowest rate first")
	b.require(len(media.FPS) == layers, at.At("fps"), "give one frame rate for each of the %d layers", layers)
	for i, rate := range media.Layers {
		b.require(rate >= units.Kbps && rate <= maxLayerRate, at.At("layers", i), "must be from 1kbps to %v", maxLayerRate)
	}
	for i, fps := range media.FPS {
		b.require(fps >= 1 && fps <= maxFPS, at.At("fps", i), "must be from 1 to %d", maxFPS)
	}
	b.require(keys.KeyframeRatio >= 1 && keys.KeyframeRatio <= 1000, at.At("keyframe_ratio"), "is a keyframe's size in mean frames, from 1 to 1000")
	b.require(keys.TemporalLayers >= 1 && keys.TemporalLayers <= maxTemporalLayers, at.At("temporal_layers"), "must be from 1 to %d", maxTemporalLayers)
	b.require(keys.TemporalRatio >= 1 && keys.TemporalRatio <= 10, at.At("temporal_ratio"), "is the size of the lowest temporal layer's frames over the others', from 1 to 10")
	return media
}

func (b *builder) views(at strictyaml.Place, groups []viewKeys) []View {
	if len(groups) == 0 {
		groups = make([]viewKeys, 1)
		groups[0].SetDefaults()
	}
	var total float64
	for _, keys := range groups {
		total += float64(keys.Share)
	}
	b.require(math.Abs(total-1) <= shareSlack, at, "the shares add up to %v, not 100%%", units.Share(total))
	views := make([]View, len(groups))
	for i, keys := range groups {
		views[i] = b.view(at.At(i), keys)
		views[i].Name, views[i].Share = cmp.Or(keys.Name, fmt.Sprintf("view-%d", i+1)), float64(keys.Share)/total
	}
	return views
}

func (b *builder) view(at strictyaml.Place, keys viewKeys) View {
	view := View{
		Follow: keys.Mode == "follow", Gallery: keys.Stage == "none", HTTPS: keys.Transport == "https",
		Tiles: keys.Tiles, TileLayer: keys.TileLayer, TileSkew: b.skew(at.At("tile_skew"), keys.TileSkew),
		PageEvery:        b.period(at.At("page_every"), keys.PageEvery),
		Access:           b.path(at.At("access"), keys.Access, defaultPath),
		KeyframeRequests: b.period(at.At("keyframe_requests"), keys.KeyframeRequests),
	}
	b.require(view.Follow || keys.Mode == "explicit", at.At("mode"), "unknown mode %q: use explicit or follow", keys.Mode)
	b.require(view.Gallery || view.Stage.UnmarshalText([]byte(keys.Stage)) == nil, at.At("stage"),
		"unknown layer %q: use low, medium, high or none", keys.Stage)
	b.require(view.HTTPS || keys.Transport == "webrtc", at.At("transport"), "unknown transport %q: use webrtc or https", keys.Transport)
	b.require(keys.Tiles >= 0, at.At("tiles"), "must not be negative")
	return view
}

// RecordedIn is the region in which the lab starts a meeting's recording: the one with most attendees.
func (m *Meeting) RecordedIn() int { return slices.Index(m.Attendees, slices.Max(m.Attendees)) }
