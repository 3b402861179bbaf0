package ledger

import (
	"fmt"
	"testing"
)

func TestAFullMeetingTakesOnlyChangesAndItsEnd(t *testing.T) {
	n := &Node{table: table{byQuestion: map[Question]*line{}, meetings: map[string]tally{}}}
	about := func(who int) Question { return Question{Meeting: "m", Participant: fmt.Sprint(who), Topic: Removed} }
	for who := range MaxPerMeeting {
		if !n.HasRoom(about(who)) {
			t.Fatalf("no room after %d", who)
		}
		n.table.add(Ruling{Question: about(who), At: Date(who + 1)})
	}
	if n.HasRoom(about(-1)) || !n.HasRoom(about(7)) || !n.HasRoom(Question{Meeting: "m"}) || !n.HasRoom(Question{Meeting: "other", Topic: Removed}) {
		t.Error("the wrong rulings have room")
	}
	if n.table.setDates(someDay, someDay); !n.HasRoom(about(-1)) || len(n.table.meetings) > 0 {
		t.Errorf("forgotten rulings still count: %v", n.table.meetings)
	}
}

func TestAnEndingGivesAMeetingItsRoomBack(t *testing.T) {
	n := &Node{table: table{byQuestion: map[Question]*line{}, meetings: map[string]tally{}}}
	for at := Date(1); at <= 2*MaxPerMeeting; at++ {
		q := Question{Meeting: "m", Participant: fmt.Sprint(at), Topic: Removed}
		if at%10000 == 1 && !n.HasRoom(q) {
			t.Fatalf("no room for ruling %d", at)
		}
		n.table.add(Ruling{Question: q, At: at})
		if at == MaxPerMeeting {
			n.table.add(Ruling{Question: Question{Meeting: "m"}, Yes: true, At: at})
		}
	}
	if n.HasRoom(Question{Meeting: "m", Participant: "ada", Topic: Removed}) {
		t.Error("the next meeting has no limit")
	}
}

func TestSetUpsAndRecordingsTakeNoRoomFromHosts(t *testing.T) {
	for _, topic := range []Topic{Part, RecordingDeleted} {
		n := &Node{table: table{byQuestion: map[Question]*line{}, meetings: map[string]tally{}}}
		for at := Date(1); at <= MaxPerMeeting; at++ {
			n.table.add(Ruling{Question: Question{"m", fmt.Sprint(at), topic}, At: at})
		}
		if !n.HasRoom(Question{"m", "ada", Removed}) || !n.HasRoom(Question{"m", "an id", RecordingDeleted}) {
			t.Errorf("rulings of topic %d fill the meeting", topic)
		}
	}
}
