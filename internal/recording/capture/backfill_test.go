package capture

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/recording/backfill"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// detour is 8 s of some voices, of which their recorder loses a stretch. Times are in milliseconds.
type detour struct {
	lost    []stretch // by voice
	studios bool      // they are an encoder and its backup
	events  map[int]feed.Event
	closes  int
}

var firstVoice = feed.Source{Meeting: meeting, ID: 1, Kind: media.Microphone}

// backfill gives the times at which each voice was filled in, and those of which the recorder then vouches for all.
func (d detour) backfill(t *testing.T) (filled [2]recording.Windows, whole recording.Windows) {
	tap := newTap(func(mono.Time, recording.Sample) {})
	began, home := tap.now, backfill.NewCache(tap.now)
	for i := range d.lost {
		tap.list(feed.Source{ID: protocol.SourceID(i + 1), Kind: media.Microphone, Voice: feed.Voice{Programme: d.studios}}, 0)
	}
	for at := 0; at < 8000; at += 20 {
		if event := d.events[at]; event != nil {
			tap.events = append(tap.events, event)
		}
		for i, lost := range d.lost {
			header := media.Header{Source: media.KeyOf(meeting, protocol.SourceID(i+1)), Seq: media.Seq(1 + at/20), Timestamp: uint32(48 * at)}
			packet := &media.Packet{Header: header, Payload: []byte{30, 0x78, 1, 2, 3, byte(at / 20), byte(at / 5120)}}
			home.Add(tap.now.Add(time.Duration(at%60/20)*ms), meeting, packet) // with a line's jitter
			if !lost.has(at) {
				tap.events = append(tap.events, &feed.Frames{Source: header.Source, Recent: []*media.Frame{{Packets: []*media.Packet{packet}, Ready: tap.now}}})
			}
		}
		if d.closes == 0 || at < d.closes {
			tap.pass(20 * ms)
		} else if tap.now = tap.now.Add(20 * ms); at == d.closes {
			tap.Close()
		}
	}
	data, _ := home.Answer(tap.now, backfill.Question{Meeting: meeting, Oldest: time.Hour}.Encode())
	listing, _ := backfill.ParseListing(data)
	data, _ = home.Answer(tap.now, backfill.Question{Meeting: meeting, Spans: tap.Lacks(listing)}.Encode())
	packets, _ := backfill.ParsePackets(data, 0)
	for _, s := range tap.Backfill(packets) {
		at := s.Date.Sub(began)
		if want := time.Duration(s.Seq-1) * 20 * ms; at != want {
			t.Errorf("packet %d is dated %v, not %v", s.Seq, at, want)
		}
		filled[s.Source-1] = filled[s.Source-1].With(recording.Millis(at, at+20*ms))
	}
	if again := tap.Lacks(listing); again != nil {
		t.Errorf("it would fetch %v again", again)
	}
	return filled, tap.Whole(listing, began)
}

func TestARecorderFillsInOnlyWhatItWouldHaveTakenLive(t *testing.T) {
	gone, lost := feed.SourceGone{Meeting: meeting, ID: 1}, []stretch{{2000, 3000}}
	for name, c := range map[string]struct {
		detour
		filled    [2]recording.Windows
		unvouched stretch
	}{
		"a gap":         {detour{lost: lost}, [2]recording.Windows{{{2000, 3000}}}, stretch{}},
		"an opening":    {detour{lost: []stretch{{0, 700}}}, [2]recording.Windows{{{0, 700}}}, stretch{}},
		"the last word": {detour{lost: []stretch{{7000, 8000}}}, [2]recording.Windows{{{7000, 8000}}}, stretch{}},
		"a stop":        {detour{lost: lost, closes: 2500}, [2]recording.Windows{{{2000, 2500}}}, stretch{2500, 8000}},
		"an end":        {detour{lost: lost, events: map[int]feed.Event{2500: gone}}, [2]recording.Windows{{{2000, 2500}}}, stretch{2500, 8000}},
		"a mute": {
			detour{lost: lost, events: map[int]feed.Event{2500: feed.Forbidden{Source: media.KeyOf(meeting, 1)}}},
			[2]recording.Windows{{{2000, 2500}}}, stretch{2500, 3000},
		},
		"a while off air": {
			detour{lost: lost, events: map[int]feed.Event{2200: gone, 2700: feed.SourceChanged{Source: firstVoice}}},
			[2]recording.Windows{{{2000, 2200}, {2800, 3000}}}, stretch{2200, 2800},
		},
		"a backup that stood by": {detour{lost: []stretch{{}, {2000, 3000}}, studios: true}, [2]recording.Windows{}, stretch{2000, 3000}},
		"a backup that stood in": {detour{lost: []stretch{{2000, 5000}, {}}, studios: true}, [2]recording.Windows{{{2000, 2900}}}, stretch{2900, 5000}},
	} {
		filled, whole := c.backfill(t)
		if !slices.EqualFunc(filled[:], c.filled[:], slices.Equal) {
			t.Errorf("%s: it fills in %v, not %v", name, filled, c.filled)
		}
		for at := 10; at < 7990; at += 100 {
			if whole.Has(at) == c.unvouched.has(at) {
				t.Errorf("%s: it vouches for %v, and lacks %v", name, whole, c.unvouched)
				break
			}
		}
	}
}
