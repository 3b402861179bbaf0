package recording

import (
	"fmt"
	"strconv"
	"time"
)

const idDate = "20060102-150405-"

// NewID names a recording by its start, in UTC, and a random number.
func NewID(started time.Time, random uint32) string {
	return fmt.Sprintf("%s%08x", started.UTC().Format(idDate), random)
}

// ParseID gives the second in which a recording began. It reports false for any text that NewID does not make.
func ParseID(id string) (started time.Time, ok bool) {
	split := min(len(id), len(idDate))
	started, _ = time.Parse(idDate, id[:split])
	random, _ := strconv.ParseUint(id[split:], 16, 32)
	return started, id == NewID(started, uint32(random))
}
