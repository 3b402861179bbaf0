package scenario

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

const everyKey = `name: example
seed: 7
duration: 60s
regions: {east: 3, west: 2}
lan: {delay: 1ms, loss: 0%, real: true}
relay: {max_attendees: 90}
trunk_defaults: {capacity: 300Mbps, loss: 2%}
trunks:
  - {between: [east, west], delay: 31ms, jitter: 2ms, burst: 3, reorder: 4%, duplicate: 5%, queue: 60ms, policer: none}
meetings:
  - name: all-hands
    copies: 2
    attendees: {east: 300, west: 4}
    relay_skew: 0.5
    join_over: 9s
    attendee_turnover: 150%
    senders: {west: 2}
    sender_turnover: 30s
    media: {layers: [100kbps, 400kbps], frame_variation: 20%, keyframe_ratio: 8, keyframe_every: 4s}
    speaker: {every: never, skew: 2}
    views:
      - {share: 75%}
      - {share: 25%, mode: follow, stage: none, tiles: 3, tile_layer: medium, tile_skew: 0, page_every: 5s, access: {delay: 9ms}, keyframe_requests: 100ms}
    sender_access: {capacity: 20Mbps, policer: 30 kB}
events:
  - {at: 10s, within: 2s, crash: east-1, restart_after: 5s, disk: old}
  - {at: 20s, pause: last-ack, for: 4s}
  - {at: 25s, isolate: east-2}
  - {at: 32s, partition: [[east-1], [west, busiest]], one_way: true, for: 5s}
  - {at: 40s, trunk: [west, east], set: {loss: 0%}, for: 8s}
  - {at: 50s, drain: west-1, restart_after: 0s}
  - {at: 51s, throttle: all, to: 50%, for: 3s}
  - {at: 52s, throttle: west, to: 140 %}
  - {at: 53s, throttle: busiest, to: 0.5%}
  - {at: 54s, stutter: east-1, stop: 390ms, run: 10ms, for: 8s}
`

func TestEveryKeyIsRead(t *testing.T) {
	got, err := Parse("every.yaml", []byte(everyKey))
	if err != nil {
		t.Fatal(err)
	}
	const ms, s = time.Millisecond, time.Second
	first := Meeting{
		Name: "all-hands-1", Attendees: []int{300, 4}, RelaySkew: 0.5, JoinOver: 9 * s, AttendeeTurnover: 1.5,
		Senders: []int{0, 2}, SenderTurnover: 30 * s, Speaker: Speaker{Skew: 2},
		Media: Media{Layers: []units.Rate{100_000, 400_000}, FPS: []int{15, 30}, FrameVariation: 0.2, KeyframeRatio: 8, TemporalLayers: 3, TemporalRatio: 1, KeyframeEvery: 4 * s},
		Views: []View{
			{Name: "view-1", Share: 0.75, Stage: protocol.High, Tiles: 8, TileSkew: 1, Access: defaultPath},
			{
				Name: "view-2", Share: 0.25, Follow: true, Gallery: true, Tiles: 3, TileLayer: protocol.Medium, PageEvery: 5 * s,
				Access: netem.Shape{Delay: 9 * ms, Queue: 50 * ms, Burst: 1}, KeyframeRequests: 100 * ms,
			},
		},
		SenderAccess: netem.Shape{Capacity: 20 * units.Mbps, Policer: 30_000, Queue: 50 * ms, Burst: 1},
	}
	second := first
	second.Name = "all-hands-2"
	want := &Scenario{
		Name: "example", Seed: 7, Duration: 60 * s, Regions: []Region{{"east", 3}, {"west", 2}},
		LAN: netem.Shape{Delay: ms, Queue: 50 * ms, Burst: 1}, RealLAN: true, MaxAttendees: 90,
		Trunks: []Trunk{{Between: [2]int{0, 1}, Shape: netem.Shape{
			Capacity: 300 * units.Mbps, Queue: 60 * ms, Delay: 31 * ms, Jitter: 2 * ms, Loss: 0.02, Burst: 3, Reorder: 0.04, Duplicate: 0.05,
		}}},
		Meetings: []Meeting{first, second},
		Events: []Event{
			{Kind: Crash, At: 10 * s, Within: 2 * s, Lasts: 5 * s, Victim: "east-1", Disk: OldDisk},
			{Kind: Pause, At: 20 * s, Lasts: 4 * s, Victim: LastAck, Disk: KeptDisk},
			{Kind: Isolate, At: 25 * s, Victim: "east-2", Disk: KeptDisk},
			{Kind: Partition, At: 32 * s, Lasts: 5 * s, Sides: [][]string{{"east-1"}, {"west-1", "west-2", Busiest}}, OneWay: true, Disk: KeptDisk},
			{Kind: SetTrunk, At: 40 * s, Lasts: 8 * s, Set: ShapeChange{Loss: new(0.0)}, Disk: KeptDisk},
			{Kind: Drain, At: 50 * s, Lasts: 1, Victim: "west-1", Disk: KeptDisk},
			{Kind: Throttle, At: 51 * s, Lasts: 3 * s, Group: []string{"east-1", "east-2", "east-3", "west-1", "west-2"}, GroupName: "all", Share: 0.5, Disk: KeptDisk},
			{Kind: Throttle, At: 52 * s, Group: []string{"west-1", "west-2"}, GroupName: "west", Share: 1.4, Disk: KeptDisk},
			{Kind: Throttle, At: 53 * s, Victim: Busiest, Share: 0.005, Disk: KeptDisk},
			{Kind: Stutter, At: 54 * s, Lasts: 8 * s, Victim: "east-1", Stop: 390 * ms, Run: 10 * ms, Disk: KeptDisk},
		},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got\n%+v\nwant\n%+v", got, want)
	}

	got.ScaleAudience(0.1)
	if attendees, senders := got.Headcount(); attendees != 2*(30+1) || senders != 4 {
		t.Errorf("a tenth of the audience is %d attendees and %d senders", attendees, senders)
	}
}

func TestMistakesNameLineAndCause(t *testing.T) {
	for _, mistake := range []struct{ right, wrong, line, cause string }{
		{"duration: 60s", "duration: 0s", ":3:", "above zero"},
		{"west: 2}\nlan", "west: 0}\nlan", ":4:", "1 to 64 relays"},
		{"300Mbps", "0Mbps", ":7:", "above zero"},
		{"[east, west], delay", "[east, north], delay", ":9:", `no region "north"`},
		{"[east, west], delay", "[east, east], delay", ":9:", "two different"},
		{"burst: 3", "burst: 0.5", ":9:", "at least 1"},
		{"jitter: 2ms", "jiter: 2ms", ":9:", "jiter"},
		{"copies: 2", "copies: 0", ":12:", "from 1"},
		{"east: 300", "east: -1", ":13:", "from 0"},
		{"150%", "150% a day", ":16:", "percentage"},
		{"30s", "0s", ":18:", "or never"},
		{"[100kbps, 400kbps]", "[400kbps, 100kbps]", ":19:", "lowest rate first"},
		{"keyframe_ratio: 8", "fps: [30]", ":19:", "each of the 2 layers"},
		{"join_over: 9s", "panels: [{at: 5s, for: 5s, layout: grid}]", ":15:", "panel, speaker or screen"},
		{"join_over: 9s", "panels: [{at: 1s, for: 4s}, {at: 5s, for: 5s, layout: screen}]", ":15:", "straight before and after"},
		{"75%", "70%", "", "add up to 95%"},
		{"mode: follow", "mode: auto", ":23:", "explicit or follow"},
		{"stage: none", "stage: top", ":23:", "high or none"},
		{"30 kB", "30kb", ":24:", "not a size"},
		{"30 kB", "1kB", ":24:", "at least 1.5kB"},
		{"capacity: 20Mbps, ", "", ":24:", "needs a capacity"},
		{"crash: east-1", "crash: east-4", ":26:", `no relay "east-4"`},
		{"disk: old", "disk: new", ":26:", "kept, empty or old"},
		{"restart_after: 5s", "for: 5s", ":26:", "does not go with crash"},
		{"for: 4s", "crash: random", ":27:", "its own event"},
		{", isolate: east-2", "", ":28:", "needs one of"},
		{"[west, busiest]", "[east]", ":29:", "east-1 is already on another side"},
		{"set: {loss: 0%}, ", "", ":30:", "what changes"},
		{"at: 50s", "at: 60s", ":31:", "before the run ends"},
		{"to: 50%, ", "", ":32:", "like to: 50%"},
		{"to: 50%", "to: 0.5", ":32:", "percentage"},
		{"throttle: west", "throttle: north", ":33:", `no relay or region "north"`},
		{"stutter: east-1", "stutter: east", ":35:", `no relay "east"`},
		{"run: 10ms, ", "", ":35:", "two times"},
	} {
		_, err := Parse("every.yaml", []byte(strings.Replace(everyKey, mistake.right, mistake.wrong, 1)))
		if err == nil || !strings.Contains(err.Error(), mistake.line) || !strings.Contains(err.Error(), mistake.cause) {
			t.Errorf("%q: got %v, want line %s and %q", mistake.wrong, err, mistake.line, mistake.cause)
		}
	}
}

func TestShippedScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	nested, _ := filepath.Glob("../../../scenarios/*/*.yaml")
	paths = append(paths, nested...)
	if len(paths) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestLeastDelaysTakeDetours(t *testing.T) {
	trunk := func(a, b int, delay time.Duration) Trunk {
		return Trunk{Between: [2]int{a, b}, Shape: netem.Shape{Delay: delay}}
	}
	s := Scenario{Regions: make([]Region, 4), Trunks: []Trunk{trunk(0, 2, 50), trunk(0, 1, 10), trunk(2, 1, 20)}}
	if got, want := s.LeastDelays()[2], []time.Duration{30, 20, 0, NoPath}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(everyKey))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Parse("fuzz.yaml", data); err == nil && (len(s.Relays()) == 0 || len(s.Meetings) == 0) {
			t.Errorf("accepted an empty scenario: %+v", s)
		}
	})
}
