package recording

import (
	"os"
	"reflect"
	"testing"
	"time"
)

func TestStoredSendersAndRulingsOpen(t *testing.T) {
	stored, err := os.ReadFile("testdata/format-1-with-a-mute.piece")
	if err != nil {
		t.Fatal(err)
	}
	microphone := Matter{Name: "ada", Topic: 3}
	want := []Sample{microphone.Sample(8), Ruled{microphone, 1_800_000_000_000, true}.Sample(0xfedcba98)}
	want[1].At = 1500 * ms
	notes, err := Parse(stored)
	if err != nil || !reflect.DeepEqual(notes, want) {
		t.Fatalf("got %+v, %v", notes, err)
	}
	played := new(memoryCopy).add(notes, shot(Stream{Track: Voice, Source: 8}, 0, 6*time.Second, 0, AtHome)).play(t, Forever)
	if len(played) != 75 || played[74].At != 1480*ms {
		t.Errorf("%d samples are played, where the voice has 75 before the mute holds", len(played))
	}
}
