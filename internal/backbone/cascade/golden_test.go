package cascade_test

import (
	"encoding/hex"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

const goldenDemand = "1208f48e031501000000180220042d4f262c8d30023804"

// These bytes are link version 4, and every later release must read them so. Each goes to a0, as if from a1.
var goldenMessages = []struct {
	name  string
	home  string // of source 1, if it is published
	bytes []string
	got   func(r *relay) any
	want  any
}{
	{
		"interest", "", []string{"100a016d10011801200228033001"},
		func(r *relay) any { return r.InterestOf(meeting, r.world.relays["a1"].ID) },
		"{regions:1 writes:true searched:2 answered:3 found:1}",
	},
	{
		"a screen's entry", "", []string{"110a016d15a7b8241c18808080808080800220c8013801400162270d070000001003180120012a03616461320341646138094028480150015804606468c80170ac02"},
		func(r *relay) any {
			return [...]any{r.sources[7].Source, r.activeSpeaker, r.EntryOf(media.KeyOf(meeting, 7), r.world.now)}
		},
		[...]any{feed.Source{
			Meeting: meeting, ID: 7, Incarnation: 3, Kind: media.Screen, Codec: media.H264, Participant: "ada", Name: "Ada",
			Encoder: true, Rates: [...]units.Rate{100, 200, 300}, Absent: media.Only(protocol.High),
		}, protocol.SourceID(7), "version 4000000000000, 20s left, 40ms old, flooded true, heralded true, yields true"},
	},
	{
		"a lost microphone's entry", "", []string{"110a016d15a7b8241c18808080808080800220c8012801622a0d080000001001180220027a1d083215070000001805250b0000002d0c000000350d0000003d0e000000"},
		func(r *relay) any { return r.sources[8] },
		feed.SourceChanged{Unreachable: true, Source: feed.Source{
			Meeting: meeting, ID: 8, Incarnation: 1, Kind: media.Microphone, Codec: media.Opus,
			Voice: feed.Voice{Loudness: 50, Camera: 7, Timed: 5, Timestamp: 11, CameraTimestamps: [...]uint32{12, 13, 14}},
		}},
	},
	{
		"a head count with a pin", "a0", []string{"110a016d15a7b8241c18808080808080800220c8013001480550095d01000000"},
		func(r *relay) any {
			r.world.run(2 * time.Second)
			return r.count
		},
		6,
	},
	{
		"demand", "", []string{goldenDemand},
		func(r *relay) any { return r.DemandOf(firstSource) },
		"{layers:2 activeSpeaker:4 claims:{Regions:2 Relays:6} aside:0 leaving:false} towards b0",
	},
	{
		"demand that takes a detour", "", []string{goldenDemand + "42016d"},
		func(r *relay) any { return r.DemandOf(firstSource) },
		"{layers:2 activeSpeaker:4 claims:{Regions:2 Relays:6} aside:2368480847 leaving:false} towards b0",
	},
	{
		"demand that is leaving", "", []string{goldenDemand + "4801"},
		func(r *relay) any { return r.DemandOf(firstSource) },
		"{layers:2 activeSpeaker:4 claims:{Regions:2 Relays:6} aside:0 leaving:true} towards b0",
	},
	{
		"withheld layers", "a1", []string{"1308f48e0315010000001804"},
		func(r *relay) any { return r.sources[1].Withheld },
		media.Only(protocol.High),
	},
	{
		"a need", "a0", []string{goldenDemand, "1408f48e03150100000018012001280130b6800438064001"},
		func(r *relay) any { return r.NeedOf(firstSource, protocol.Medium) },
		"{after:65590 missing:6}, bridged true",
	},
	{
		"a transfer", "a1", []string{"1808f48e0315010000001801200128b6800430b880043802"},
		func(r *relay) any { return r.TransfersOf(firstSource, protocol.Medium) },
		"[{first:65590 last:65592 tickets:{Regions:2 Relays:0}}]",
	},
	{
		"a transfer for a relay", "a1", []string{"1808f48e0315010000001801200128b6800430b880044004"},
		func(r *relay) any { return r.TransfersOf(firstSource, protocol.Medium) },
		"[{first:65590 last:65592 tickets:{Regions:0 Relays:4}}]",
	},
	{
		"a question", "a0", []string{"150908f48e0315010000001d14b7241b25070000002da7b8241c"},
		func(r *relay) any { return r.HeldAnswers() },
		"7 to a1;",
	},
	{
		"an answer", "a1", []string{"160908f48e0315010000001d14b7241b25c06ac1d630013a0808f0a204100218283a003a00"},
		func(r *relay) any { return r.vouched[0].Datings[protocol.Low] },
		[2]feed.Watermark{{From: 69998, After: 3602960e6}, {From: 70001, After: 3603e9}},
	},
}

// Each is also read with fields that a later release might add, and after a message of a kind that it might add.
func TestMessagesKeepTheirMeaning(t *testing.T) {
	const laterKind, laterFields = "7f0801", "f80107" + "a206026869"
	for _, golden := range goldenMessages {
		for _, more := range []string{"", laterFields} {
			w := newWorld(t, []int{3, 1}, "ab")
			r := w.relays["a0"]
			r.send(feed.Watch{Meeting: meeting, Clients: 1})
			if golden.home != "" {
				w.relays[golden.home].publish(1, 1)
			}
			w.run(time.Second)
			if golden.name == "an answer" {
				r.askHome()
			}
			for _, text := range golden.bytes {
				for _, text := range []string{laterKind, text + more} {
					message, err := hex.DecodeString(text)
					if err != nil {
						t.Fatal(err)
					}
					r.Deliver(w.now, w.relays["a1"].ID, message)
				}
			}
			if r.advance(); golden.got(r) != golden.want {
				t.Errorf("%s with %q added gives\n%+v, not\n%+v", golden.name, more, golden.got(r), golden.want)
			}
		}
	}
}
