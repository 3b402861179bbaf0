package audit

import "fmt"

// The promises, by their names in a report.
const (
	OneCopy         = "one_copy"
	NoLoops         = "no_loops"
	OrderedOnce     = "ordered_once"
	AcksSurvive     = "acks_survive"
	Resume3s        = "resume_3s"
	KeyframeRate    = "keyframe_rate"
	BaseLast        = "base_last"
	ExplicitRefusal = "explicit_refusal"
	MessagesSurvive = "messages_survive"
	RecordingWhole  = "recording_whole"
	KeepsRunning    = "keeps_running" // no relay ends unasked
)

// PromiseNames lists the promises in the order that a report prints them.
var PromiseNames = []string{OneCopy, NoLoops, OrderedOnce, AcksSurvive, Resume3s, KeyframeRate, BaseLast, ExplicitRefusal, MessagesSurvive, RecordingWhole, KeepsRunning}

// MaxExamples is how many violations of one promise are described.
const MaxExamples = 20

// Tally counts the checks of one promise. The zero value is ready.
type Tally struct {
	Checked    int64    `json:"checked"`
	Violations int64    `json:"violations"`
	Examples   []string `json:"examples"`
}

// Violate counts a violation, and describes it if it is among the first. The caller counts Checked.
func (t *Tally) Violate(format string, args ...any) {
	t.Violations++
	if len(t.Examples) < MaxExamples {
		t.Examples = append(t.Examples, fmt.Sprintf(format, args...))
	}
}

// Merge adds other to t.
func (t *Tally) Merge(other Tally) {
	t.Checked += other.Checked
	t.Violations += other.Violations
	t.Examples = append(t.Examples, other.Examples[:min(len(other.Examples), MaxExamples-len(t.Examples))]...)
}

// Promises holds tallies by the name of their promise.
type Promises map[string]*Tally

// NewPromises returns an empty tally for every promise.
func NewPromises() Promises {
	promises := Promises{}
	for _, name := range PromiseNames {
		promises[name] = &Tally{Examples: []string{}}
	}
	return promises
}

// Merge adds other to p, which comes from NewPromises.
func (p Promises) Merge(other Promises) {
	for name, tally := range other {
		p[name].Merge(*tally)
	}
}

// Violations is the count over all promises.
func (p Promises) Violations() int64 {
	var sum int64
	for _, tally := range p {
		sum += tally.Violations
	}
	return sum
}
