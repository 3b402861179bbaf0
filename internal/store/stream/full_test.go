package stream

import (
	"bytes"
	"errors"
	"testing"
	"time"
)

// The disk has room only for what disklog keeps spare.
func TestALoneFullDiskForgetsWhatIsTrimmed(t *testing.T) {
	w := meshOf(1)
	h := w.hosts[0]
	erased := h.write("erased", 1)[0]
	h.write("kept", 1)
	w.run(5 * time.Second)
	save, spare := h.node.config.Save, 0
	h.node.config.Scrub, h.node.config.Save = true, func(frame []byte, snapshot bool) {
		if snapshot && len(frame) <= spare {
			save(frame, snapshot)
			return
		}
		w.agenda.Add(w.now, func() {
			h.node.Saved(w.now, errors.New("no space left"))
			h.advance()
		})
	}
	h.node.Trim(h.stream("erased"), h.node.Heads("erased")[0].End)
	for _, spare = range []int{0, len(bytes.Join(h.disk, nil))} {
		w.run(time.Minute)
		if has := bytes.Contains(bytes.Join(h.disk, nil), []byte(erased)); has != (spare == 0) || h.node.Remembers("erased") != has || h.node.Remembers("kept") || !h.onDisk("kept") {
			t.Errorf("with %d bytes spare, the disk has it: %t, and the node says so: %t", spare, has, h.node.Remembers("erased"))
		}
	}
}
