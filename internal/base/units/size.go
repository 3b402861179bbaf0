package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Size is a number of bytes. People write it "30kB", "1.5 MB" or "64KiB", and zero as "none".
type Size int64

const maxSize = 1 << 50

var sizeUnits = []struct {
	prefix string
	size   Size
}{{"G", 1e9}, {"M", 1e6}, {"k", 1e3}, {"", 1}, {"Gi", 1 << 30}, {"Mi", 1 << 20}, {"Ki", 1 << 10}}

// UnmarshalText implements encoding.TextUnmarshaler. A small b would be bits, and is refused.
func (s *Size) UnmarshalText(text []byte) error {
	if strings.EqualFold(string(text), "none") {
		*s = 0
		return nil
	}
	number, unit, ok := split(text)
	prefix, inBytes := strings.CutSuffix(unit, "B")
	for _, known := range sizeUnits {
		if !ok || !inBytes || !strings.EqualFold(prefix, known.prefix) {
			continue
		}
		bytes := math.Round(number * float64(known.size))
		if bytes > maxSize {
			return fmt.Errorf("the size %q is too large", text)
		}
		*s = Size(bytes)
		return nil
	}
	return fmt.Errorf("%q is not a size in bytes: write it like 1500B, 30kB or 2MB, or none", text)
}

func (s Size) String() string {
	for _, unit := range sizeUnits {
		if s >= unit.size {
			return strconv.FormatFloat(float64(s)/float64(unit.size), 'f', -1, 64) + unit.prefix + "B"
		}
	}
	return "none"
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }
