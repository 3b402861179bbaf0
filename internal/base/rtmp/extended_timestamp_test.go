package rtmp

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
)

// That library sends zeros where a later chunk should repeat the extended timestamp.
func TestLateMessagesOfGortmplibAreWhole(t *testing.T) {
	t.Parallel()
	var wire bytes.Buffer
	counted, body := bytecounter.NewWriter(&wire), bytes.Repeat([]byte("picture"), 60)
	writer, reader := rawmessage.NewWriter(counted, counted, false), newChunkReader(&wire)
	for _, at := range []time.Duration{5 * time.Hour, 5*time.Hour + time.Second, 15 * time.Hour} {
		if err := writer.Write(&rawmessage.Message{ChunkStreamID: 6, Type: 9, Timestamp: at, Body: body}); err != nil {
			t.Fatal(err)
		}
		if got, err := reader.next(); err != nil || !bytes.Equal(got.Body, body) || got.Timestamp != uint32(at.Milliseconds()) {
			t.Fatalf("at %v it reads %q at %d ms: %v", at, got.Body, got.Timestamp, err)
		}
	}
}

func TestZerosAreDataFromAnEncoderThatRepeatsNoTimestamp(t *testing.T) {
	t.Parallel()
	const later = 3<<6 | 6
	text, zeros := bytes.Repeat([]byte{'x'}, 128), make([]byte, 128)
	first := []byte{6, 0xff, 0xff, 0xff, 0, 1, 128, 9, 0, 0, 0, 0, 2, 0, 0, 0}
	wire := slices.Concat(first, text, []byte{later}, text, []byte{later}, zeros)
	if got, err := newChunkReader(bytes.NewReader(wire)).next(); err != nil || !bytes.Equal(got.Body, slices.Concat(text, text, zeros)) {
		t.Errorf("it reads %q: %v", got.Body, err)
	}
}
