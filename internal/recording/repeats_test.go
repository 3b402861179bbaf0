package recording

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

const talker = 7

func pinOf(who string) []byte {
	return []byte(media.PinOfScene(&protocol.Scene{Layout: protocol.SpeakerLayout, People: []string{who}}).Encode())
}

// talk has 100 s of Ada's voice, with some notes by window, less the pieces that are lost. With no Repeater it is an earlier release's.
func talk(r *Repeater, notes map[int][]Sample, lost Windows) (m Manifest) {
	for window := range 50 {
		first := Sample{Stream: Stream{Track: Voice, Source: talker}, At: 500 * ms, Seq: media.Seq(2*window + 1), Data: []byte{1}}
		samples := append([]Sample{first, {Stream: first.Stream, At: 1500 * ms, Seq: first.Seq + 1, Previous: first.Seq, Data: []byte{1}}}, notes[window]...)
		if r != nil {
			samples = append(samples, r.Next(window, samples, false, window == 49)...)
		}
		if summary, _ := Summarize(window, Encode(samples)); !lost.Has(window) {
			m.Put(summary)
		}
	}
	return m
}

// Ada is stopped at 20 s, and may go on at 60 s.
func TestNoStretchOfLostPiecesLetsStoppedSpeechBePlayed(t *testing.T) {
	matter := Matter{"ada", 3}
	for name, notes := range map[string]map[int][]Sample{
		"a mute": {0: {matter.Sample(talker)}, 10: {Ruled{matter, 5, true}.Sample(1)}, 30: {Ruled{matter, 6, false}.Sample(1)}},
		"a scene": {
			0:  {Billing(talker, media.Microphone, false, "ada", 0)},
			10: {(&Direction{Author: 1, Version: 5, Pin: pinOf("bo")}).Sample()},
			30: {(&Direction{Author: 1, Version: 6, Pin: pinOf("ada")}).Sample()},
		},
	} {
		if with, without := talk(new(Repeater), notes, nil).Mutes(Ledger{}), talk(nil, notes, nil).Mutes(Ledger{}); !reflect.DeepEqual(with, without) {
			t.Errorf("%s: with nothing lost, repeats make %v of %v", name, with, without)
		}
		for from := range 49 {
			for to := from + 1; to < 50; to++ {
				lost := Windows{{from, to}}
				m := talk(new(Repeater), notes, lost)
				if got, want := m.withheld(Ledger{}).Defied(m), (Windows{{10, 30}}).Without(lost); !slices.Equal(got, want) {
					t.Fatalf("%s: with %v lost, it withholds in %v, want %v", name, lost, got, want)
				}
			}
		}
	}
}

func TestWhereNoRepeatIsLeftADateInALostPieceWithholdsAndErasesNothing(t *testing.T) {
	const start, version = 1e12, 1e12 + 20_500
	matter, lost := Matter{"ada", 3}, Window(10)
	m := talk(nil, map[int][]Sample{0: {matter.Sample(talker), Billing(talker, media.Microphone, false, "ada", 0)}}, lost)
	for name, ledger := range map[string]Ledger{
		"a mute":  {History: func([]Matter) []Ruled { return []Ruled{{matter, version, true}} }},
		"a scene": {Scenes: func() []Chosen { return []Chosen{{version, pinOf("bo"), 0}} }},
	} {
		ledger.Start, ledger.Lasts, ledger.Lacks, ledger.Missing = start, time.Hour, lost.Gaps(), lost
		if got := m.withheld(ledger).Defied(m); !slices.Equal(got, Windows{{11, 50}}) {
			t.Errorf("%s: it withholds in %v", name, got)
		}
		if got := m.ProvenMutes(Info{Started: time.UnixMilli(start), Missing: lost}, ledger).Defied(m); got != nil {
			t.Errorf("%s: it erases in %v", name, got)
		}
	}
}

func TestSpeechThatTwoScenesLeaveOutIsErasedUpToTheThird(t *testing.T) {
	const start = 1e12
	scenes := []Chosen{{start + 20_000, pinOf("bo"), start + 56_000}, {start + 56_000, pinOf("cy"), start + 60_000}, {start + 60_000, pinOf("ada"), 0}}
	notes := map[int][]Sample{0: {Billing(talker, media.Microphone, false, "ada", 0)}}
	for _, s := range scenes {
		notes[int(s.Version-start)/2000] = []Sample{(&Direction{Author: 1, Version: s.Version, Pin: s.Pin}).Sample()}
	}
	m := talk(new(Repeater), notes, Window(10))
	ledger := Ledger{Lasts: time.Hour, Scenes: func() []Chosen { return slices.Clone(scenes) }}
	if got := m.ProvenMutes(Info{Started: time.UnixMilli(start), Missing: Window(10)}, ledger).Defied(m); !slices.Equal(got, Windows{{11, 30}}) {
		t.Errorf("it erases in %v", got)
	}
}

func TestRepeatsAreFewAndAlikeAndLeaveTheLengthAsItIs(t *testing.T) {
	var ours, theirs Repeater
	mute, windows := Ruled{Matter{"ada", 3}, 5, true}, []int{}
	ours.Next(2, []Sample{mute.Sample(1), Retraction(9), Share(1, 1, true)}, false, false)
	theirs.Next(2, []Sample{mute.Sample(2)}, false, false)
	for window := 2; window < 2700; window++ {
		silent := window > 10
		repeats := ours.Next(window, nil, silent, false)
		if other := theirs.Next(window, nil, silent, false); !reflect.DeepEqual(repeats, other) {
			t.Fatalf("two recorders repeat %v and %v", repeats, other)
		}
		if repeats != nil {
			windows = append(windows, window)
			if summary, _ := Summarize(window, Encode(repeats)); summary.played() != silent {
				t.Errorf("in window %d a source is live: %v, and it is played: %v", window, silent, !silent)
			}
		}
	}
	if !slices.Equal(windows, []int{3, 6, 18, 66, 258, 1026}) {
		t.Errorf("it is repeated in %v", windows)
	}
}
