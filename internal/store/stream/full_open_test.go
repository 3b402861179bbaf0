package stream

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

func TestALoneFullDiskForgetsWhatIsTrimmed(t *testing.T) {
	known.Bug(t, "bug-full-disks-keep-erased-text", "still has it", func(t *testing.T) {
		w := meshOf(1)
		h := w.hosts[0]
		erased := h.write("erased", 1)[0]
		h.write("kept", 1)
		w.run(5 * time.Second)
		h.node.config.Scrub, h.node.config.Discard = true, func(error) bool {
			h.disk = nil
			return true
		}
		h.node.config.Save = func([]byte, bool) {
			w.agenda.Add(w.now, func() {
				h.node.Saved(w.now, errors.New("no space left"))
				h.advance()
			})
		}
		h.node.Trim(h.stream("erased"), h.node.Heads("erased")[0].End)
		if w.run(time.Minute); bytes.Contains(bytes.Join(h.disk, nil), []byte(erased)) {
			t.Error("the disk still has it")
		}
	})
}
