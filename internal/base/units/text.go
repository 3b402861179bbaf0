package units

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Share is a part of a whole, from 0 to 1. People write it as a percentage: "0.3%".
type Share float64

// Factor is a percentage that may pass 100%: "140%" is 1.4.
type Factor float64

// Duration is a time.Duration that is not negative, written "30ms", "30 ms", "1m30s", "7d" or "never".
type Duration time.Duration

// Never is the Duration written "never". It is longer than any other, and safe to add to a time.
const Never = Duration(100 * 365 * 24 * time.Hour)

// quantity is a plain decimal number and its unit. A comma is refused: "1,400" has two readings.
var quantity = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)[\s\p{Zs}]*([^\d.,].*)?$`)

func split(text []byte) (number float64, unit string, ok bool) {
	match := quantity.FindSubmatch([]byte(strings.TrimSpace(string(text))))
	if match == nil {
		return 0, "", false
	}
	number, err := strconv.ParseFloat(string(match[1]), 64)
	return number, string(match[2]), err == nil
}

var rateUnits = []struct {
	prefix string
	size   Rate
}{{"G", Gbps}, {"M", Mbps}, {"k", Kbps}, {"", 1}}

// UnmarshalText reads "400Mbps", "1.5 Mbit/s" or "unlimited". A capital B would be bytes, and is refused.
func (r *Rate) UnmarshalText(text []byte) error {
	if strings.EqualFold(string(text), "unlimited") {
		*r = Unlimited
		return nil
	}
	number, unit, ok := split(text)
	for _, known := range rateUnits {
		for _, suffix := range []string{"bps", "bit/s", "b/s"} {
			if !ok || !strings.HasSuffix(unit, suffix) || !strings.EqualFold(unit, known.prefix+suffix) {
				continue
			}
			bits := math.Round(number * float64(known.size))
			if bits >= float64(Unlimited) {
				return fmt.Errorf("the rate %q is too high", text)
			}
			*r = Rate(bits)
			return nil
		}
	}
	return fmt.Errorf("%q is not a rate: write it like 150kbps, 1.5Mbps or 10Gbps", text)
}

func (r Rate) String() string {
	if r >= Unlimited {
		return "unlimited"
	}
	for _, unit := range rateUnits {
		if r >= unit.size {
			return strconv.FormatFloat(float64(r)/float64(unit.size), 'f', -1, 64) + unit.prefix + "bps"
		}
	}
	return strconv.FormatInt(int64(r), 10) + "bps"
}

// MarshalText implements encoding.TextMarshaler.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a percentage from 0% to 100%. Only zero may lack the sign: "1" has two readings.
func (s *Share) UnmarshalText(text []byte) error { return readPercentage((*float64)(s), text, 100) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *Factor) UnmarshalText(text []byte) error {
	return readPercentage((*float64)(f), text, 100_000)
}

func readPercentage(into *float64, text []byte, most int) error {
	number, unit, ok := split(text)
	if bareZero := number == 0 && unit == ""; !ok || unit != "%" && !bareZero {
		return fmt.Errorf("%q is not a percentage: write it like 0.3%% or 65%%", text)
	}
	if number > float64(most) {
		return fmt.Errorf("%q is more than %d%%", text, most)
	}
	*into = number / 100
	return nil
}

func (s Share) String() string {
	const precision = 1e9 // hides the error of the division by 100
	return strconv.FormatFloat(math.Round(float64(s)*100*precision)/precision, 'f', -1, 64) + "%"
}

// MarshalText implements encoding.TextMarshaler.
func (s Share) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// spaceAtUnit is white space before or after a unit. Between two digits it stays, and is refused.
var spaceAtUnit = regexp.MustCompile(`[\s\p{Zs}]*(\pL+)[\s\p{Zs}]*`)

var wholeDays = regexp.MustCompile(`^(\d{1,4})d(\d.*\pL)?$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	compact := spaceAtUnit.ReplaceAllString(strings.TrimSpace(string(text)), "$1")
	if strings.EqualFold(compact, "never") {
		*d = Never
		return nil
	}
	var days time.Duration
	if match := wholeDays.FindStringSubmatch(compact); match != nil {
		count, _ := strconv.Atoi(match[1]) // it has at most four digits
		days, compact = time.Duration(count)*24*time.Hour, cmp.Or(match[2], "0")
	}
	parsed, err := time.ParseDuration(compact)
	switch {
	case err != nil:
		return fmt.Errorf("%q is not a duration: write it like 30ms, 1.5s, 2m or 7d", text)
	case parsed < 0:
		return fmt.Errorf("the duration %q is negative", text)
	}
	*d = min(min(Duration(parsed), Never)+Duration(days), Never)
	return nil
}

// Std returns d as the standard library's type.
func (d Duration) Std() time.Duration { return time.Duration(d) }

func (d Duration) String() string {
	if d >= Never {
		return "never"
	}
	return d.Std().String()
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }
