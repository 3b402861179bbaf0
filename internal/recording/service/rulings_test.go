package service

import (
	"testing"

	"trunkline/internal/recording"
)

func TestAMuteThatLapsesIsNotedAsUndone(t *testing.T) {
	mute := recording.Ruled{Matter: recording.Matter{Name: "ada"}, Version: 5, Stops: true}
	for _, lapsed := range [][]recording.Ruled{nil, {{Matter: mute.Matter, Version: mute.Version}}} {
		n := noted{rulings: map[recording.Matter]recording.Ruled{}}
		n.news([]recording.Ruled{mute}, true)
		unsure, sure, again := n.news(lapsed, false), n.news(lapsed, true), n.news(lapsed, true)
		if unsure != nil || len(sure) != 1 || sure[0].Stops || sure[0].Version <= mute.Version || again != nil {
			t.Errorf("given %v, it notes %v, %v and %v", lapsed, unsure, sure, again)
		}
	}
}

func TestARecorderNotesTheLapseOfAMuteThatAnEarlierOneNoted(t *testing.T) {
	old, recent := recording.Matter{Name: "ada"}, recording.Matter{Name: "bea"}
	notes := []recording.Sample{recording.Ruled{Matter: old, Version: 5, Stops: true}.Sample(1), recording.Ruled{Matter: recent, Version: 15, Stops: true}.Sample(1), recording.Retraction(7)}
	piece, _ := recording.Summarize(0, recording.Encode(notes))
	for _, lapsed := range [][]recording.Ruled{nil, {{Matter: old, Version: 5}}} {
		n := noted{rulings: map[recording.Matter]recording.Ruled{}}
		n.news(lapsed, true) // before it has copied the past
		n.inherit(recording.Manifest{piece}.Rulings(), 10)
		if news := n.news(lapsed, true); len(news) != 1 || news[0] != (recording.Ruled{Matter: old, Version: 6}) {
			t.Errorf("given %v, it notes %v", lapsed, news)
		}
	}
}
