package stream

import (
	"errors"
	"strconv"
	"testing"
)

func TestAnErasureMakesRoomForAStream(t *testing.T) {
	n, record := New(Config{Self: 1, Boot: 1}, nil), make([]byte, 100)
	for i := range maxStreams {
		if err := n.Append(strconv.Itoa(i), record); err != nil {
			t.Fatal(err)
		}
	}
	if err := n.Append("next", record); !errors.Is(err, ErrFull) || n.Fullness("next") < 1 {
		t.Fatalf("beyond the limit, the error is %v", err)
	}
	head := n.Heads("0")[0]
	n.Trim(head.ID, head.End)
	if err := n.Append("erasure", make([]byte, 8)); err != nil {
		t.Fatal(err)
	}
	n.forgetSpent()
	if fullness, err := n.Fullness("next"), n.Append("next", record); fullness >= 1 || err != nil {
		t.Errorf("after an erasure the fullness is %v, and the error %v", fullness, err)
	}
}
