package oracle

import (
	"testing"
	"time"
)

func TestAReplayIsJudgedByItsEdits(t *testing.T) {
	at := func(second int, outcome Outcome) Call {
		return Call{From: time.Duration(second) * time.Second, To: time.Duration(second+1) * time.Second, Outcome: outcome}
	}
	edits := []Edit{
		{Call: at(0, Done), Cuts: true}, {Call: at(0, Done), Published: true}, {Call: at(10, Done), Cuts: true, Span: [2]int{1, 2}},
		{Call: at(12, Refused), Cuts: true}, {Call: at(20, Unknown), Cuts: true}, {Call: at(30, Done)},
	}
	for _, test := range []struct {
		Viewing
		want string
	}{
		{Viewing{Call: at(5, Done), Windows: []int{0, 1, 2}, Whole: true, ByViewer: true}, ""},
		{Viewing{Call: at(5, Done), Windows: []int{0, 2}, Whole: true}, "a replay is not the recording less its cuts"},
		{Viewing{Call: at(15, Done), Windows: []int{1}}, "what is cut is served"},
		{Viewing{Call: at(15, Done), Shut: true, ByViewer: true}, "what is published is shut"},
		{Viewing{Call: at(25, Done), Windows: []int{1}}, ""},
		{Viewing{Call: at(35, Done), Windows: []int{0}}, ""},
		{Viewing{Call: at(35, Done), Windows: []int{0}, ByViewer: true}, "what is hidden is served"},
	} {
		got := ""
		for _, finding := range JudgeReplay(&Replay{[]int{0, 1, 2}, edits, []Viewing{test.Viewing}}).Findings {
			got += finding.Kind
		}
		if got != test.want {
			t.Errorf("%v gives %q, and not %q", test.Viewing, got, test.want)
		}
	}
}
