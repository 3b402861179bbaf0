package capture

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	followedFrom = mono.Time(time.Hour)
	speakersHome = cluster.RelayID(1)
)

// stretch is in milliseconds of the recording.
type stretch [2]int

func (s stretch) has(ms int) bool { return s[0] <= ms && ms < s[1] }

// witness is a recorder of 20 s in which somebody speaks.
type witness struct {
	self cluster.RelayID
	// It runs from a time. The home passes nothing in silent, the path loses all in lost, and the home is out of reach in away.
	from               int
	silent, lost, away stretch
	paused             stretch
	seen               stretch // within away, by an old route
	listsLate          int     // by which the listing follows the start of a spell
	movesAt            int
	// A scene puts the voice on air at a time, or its sender is gone for good from a time.
	airsAt, dropsAt int
	unmuted         bool // at airsAt, by no scene, or by one of which it has heard at another time
	opensLate       int  // by which the listing's Opened follows the first packet on air
}

func (w witness) account() (a recording.Account) {
	ms, incarnation, home := 0, uint32(1), speakersHome
	at := func(ms int) mono.Time { return followedFrom.Add(time.Duration(ms) * time.Millisecond) }
	reached := func(id cluster.RelayID) bool { return id != speakersHome || !w.away.has(ms) || w.seen.has(ms) }
	f := NewFollower(at(w.from), "m", at(0), Mesh{Self: w.self, HomeOf: func(media.SourceKey) cluster.RelayID { return home }, InReach: reached})
	stamp := func(ms int) uint32 { return uint32(1000+ms) * 48 }
	var events []feed.Event
	for ms = w.from; ms <= 20_000; ms += 20 {
		moves := ms == w.movesAt && ms > 0
		if moves {
			incarnation, home = 2, 7
		}
		listed := feed.SourceChanged{Source: feed.Source{Meeting: "m", ID: 1, Incarnation: incarnation, Kind: media.Microphone}}
		for _, start := range []int{0, w.airsAt, w.silent[1], w.movesAt} {
			if start == 0 && w.airsAt > 0 || ms < start+w.listsLate {
				continue
			}
			listed.Voice.Opened = max(listed.Voice.Opened, stamp(start+w.opensLate))
		}
		if ms == w.airsAt && ms > 0 && !w.unmuted {
			events = append(events, feed.SceneChanged{Meeting: "m"}, listed)
		}
		if ms == w.dropsAt && ms > 0 {
			listed.Unreachable = true
			events = append(events, listed)
		}
		if (!w.silent.has(ms) && !w.lost.has(ms) || ms == w.from) && ms >= w.airsAt && ms < cmp.Or(w.dropsAt, math.MaxInt) {
			sound := media.Sound{Level: 25, Opus: []byte{0}}
			if w.silent.has(ms + 600) {
				sound.Level = 70
			}
			packet := &media.Packet{Payload: sound.Append(nil)}
			packet.Seq, packet.Key = media.Seq(1000+ms/20), ms == 0 || w.silent.has(ms-20) || moves
			packet.Timestamp = stamp(ms)
			events = append(events, listed, &feed.Frames{
				Source: media.KeyOf("m", 1), Incarnation: incarnation, Recent: []*media.Frame{{Packets: []*media.Packet{packet}, Ready: at(ms)}},
			})
		}
		if ms%100 == 0 && !w.paused.has(ms) {
			f.Advance(at(ms), events, map[protocol.SourceID]time.Duration{1: 0})
			events = nil
		}
	}
	f.Stop()
	a.Broken, a.Followed = f.Account(followedFrom, func(id cluster.RelayID) string { return string(rune('0' + id)) })
	return a
}

func TestABreakInAVoiceIsNamedUnlessSomeRecorderHadIt(t *testing.T) {
	cutOff := witness{self: 2, lost: stretch{7000, 20_001}, away: stretch{7500, 20_001}}
	for name, c := range map[string]struct {
		recorders []witness
		named     recording.Windows
	}{
		"a silence":                                     {[]witness{{self: 2, silent: stretch{5000, 12_000}}}, nil},
		"a few lost packets":                            {[]witness{{self: 2, lost: stretch{7000, 7200}}}, nil},
		"a loss that no link shows":                     {[]witness{{self: 2, lost: stretch{7000, 7600}}}, recording.Window(3)},
		"a lost start of a spell":                       {[]witness{{self: 2, silent: stretch{3000, 6500}, lost: stretch{6500, 7200}}}, recording.Window(3)},
		"a loss that another has":                       {[]witness{{self: 2, lost: stretch{7000, 7600}}, {self: 3}}, nil},
		"a loss that another shares":                    {[]witness{{self: 2, lost: stretch{7000, 7600}}, {self: 3, lost: stretch{6900, 7700}}}, recording.Window(3)},
		"a home that is never heard of":                 {[]witness{cutOff}, recording.Windows{{3, 5}}},
		"a home that records at once":                   {[]witness{cutOff, {self: speakersHome, from: 7700}}, nil},
		"a home that records too late":                  {[]witness{cutOff, {self: speakersHome, from: 9000}}, recording.Window(3)},
		"a move before a home is missed":                {[]witness{{self: 2, lost: stretch{7000, 7600}, movesAt: 7600, away: stretch{7800, 20_001}}}, recording.Window(3)},
		"a move from a home that is well":               {[]witness{{self: 2, lost: stretch{7000, 7600}, movesAt: 7600}}, nil},
		"a move, whose start is lost":                   {[]witness{{self: 2, lost: stretch{7000, 7700}, movesAt: 7000}}, recording.Window(3)},
		"a loss that a new recorder has":                {[]witness{{self: 2, lost: stretch{7000, 7600}}, {self: 3, from: 6800}}, nil},
		"a loss just before another began":              {[]witness{{self: 2, lost: stretch{7000, 7900}}, {self: 3, from: 7600}}, recording.Window(3)},
		"a voice that comes on air":                     {[]witness{{self: 2, airsAt: 7000}}, nil},
		"one that is then lost at first":                {[]witness{{self: 2, airsAt: 7000, lost: stretch{7000, 7600}}}, recording.Window(3)},
		"a loss, and a sender that is gone":             {[]witness{{self: 2, lost: stretch{7000, 7600}}, {self: 3, dropsAt: 4000}}, nil},
		"a loss that another had before it was cut off": {[]witness{{self: 2, lost: stretch{6400, 7100}}, cutOff, {self: speakersHome, from: 8500}}, nil},
		"a listing from a home that is just back":       {[]witness{{self: 2, airsAt: 7000, silent: stretch{7000, 20_001}, away: stretch{0, 7600}}}, nil},
		"a home that went in the recorder's pause":      {[]witness{{self: 2, silent: stretch{3000, 20_001}, paused: stretch{5100, 15_000}, away: stretch{6000, 20_001}}}, recording.Windows{{2, 4}}},
		"a lost packet at the start of a spell":         {[]witness{{self: 2, silent: stretch{3000, 6500}, lost: stretch{6500, 6520}}}, nil},
		"the same, before its listing":                  {[]witness{{self: 2, silent: stretch{3000, 6500}, lost: stretch{6500, 6520}, listsLate: 500}}, nil},
		"the same, with no word of its start":           {[]witness{{self: 2, silent: stretch{3000, 6500}, lost: stretch{6500, 6520}, listsLate: 30_000}}, recording.Windows{{2, 4}}},
		"a lost start of a spell, and then a move":      {[]witness{{self: 2, silent: stretch{3000, 6500}, lost: stretch{6500, 7200}, movesAt: 7400}}, recording.Window(3)},
		"a lost start after an unmute":                  {[]witness{{self: 2, airsAt: 7000, unmuted: true, lost: stretch{7000, 7600}}}, recording.Window(3)},
		"a home that airs a voice late, and says so":    {[]witness{{self: 2, airsAt: 7000, unmuted: true, opensLate: 40}}, nil},
		"a loss, and word only of a later spell":        {[]witness{{self: 2, airsAt: 7000, unmuted: true, lost: stretch{7000, 7600}, opensLate: 1000}}, recording.Window(3)},
		"a dead home that a heal shows for a moment":    {[]witness{{self: 2, from: 2000, silent: stretch{1000, 20_001}, away: stretch{0, 20_001}, seen: stretch{12_000, 12_100}}}, nil},
		"a home that is back, and goes again":           {[]witness{{self: 2, from: 2000, silent: stretch{1000, 20_001}, away: stretch{0, 20_001}, seen: stretch{12_000, 15_200}}}, recording.Windows{{7, 9}}},
		"a start in the middle of a word":               {[]witness{{self: 2, from: 5000}}, nil},
	} {
		var joint recording.Account
		for _, recorder := range c.recorders {
			joint.Merge(recorder.account())
		}
		var named recording.Windows
		for _, windows := range joint.Breaks() {
			named = named.With(windows)
		}
		if !slices.Equal(named, c.named) {
			t.Errorf("%s: the windows %v are named, want %v. Broken is %v, and Followed %v", name, named, c.named, joint.Broken, joint.Followed)
		}
	}
}

func TestAPacketThatIsLostAtAnUnmuteIsNoBreak(t *testing.T) {
	for _, late := range []int{0, 500} {
		account := witness{self: 2, airsAt: 7000, unmuted: true, lost: stretch{7000, 7020}, listsLate: late}.account()
		if breaks := account.Breaks(); breaks != nil {
			t.Errorf("with a listing that is %d ms late, %v is named", late, breaks)
		}
	}
}
