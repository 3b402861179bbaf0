package crowd

import (
	"cmp"
	"fmt"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
)

// Status is the crowd at one moment. Its slices are by relay, in the order of Scenario.Relays.
type Status struct {
	Unanswered         int // first joins
	Attendees, Senders int // whose media is connected
	Refused            int64
	Bytes              int64          // of media handed up so far
	Promises           audit.Promises // as far as they are certain
	Trouble            string         // why some client last lost a connection

	AttendeesAt []int64
	Audience    []int64 // attendees of the meetings whose speaker is on the relay
	LastAck     []int64 // the instant at which it last acknowledged a change
}

func newStatus(c *cast.Cast) Status {
	relays := len(c.Relays)
	return Status{Promises: audit.NewPromises(), AttendeesAt: make([]int64, relays), Audience: make([]int64, relays), LastAck: make([]int64, relays)}
}

// Rank gives each relay's claim to be the victim busiest, speaker-home or last-ack.
func (s Status) Rank(victim string) []int64 {
	switch victim {
	case scenario.SpeakerHome:
		return s.Audience
	case scenario.LastAck:
		return s.LastAck
	}
	return s.AttendeesAt
}

func (s *Status) merge(other Status) {
	s.Unanswered += other.Unanswered
	s.Attendees += other.Attendees
	s.Senders += other.Senders
	s.Refused += other.Refused
	s.Bytes += other.Bytes
	s.Promises.Merge(other.Promises)
	s.Trouble = cmp.Or(s.Trouble, other.Trouble)
	for relay := range other.AttendeesAt {
		s.AttendeesAt[relay] += other.AttendeesAt[relay]
		s.Audience[relay] += other.Audience[relay]
		s.LastAck[relay] = max(s.LastAck[relay], other.LastAck[relay])
	}
}

// News is a worker's facts for the audit of the links, complete up to an instant.
type News struct {
	Facts linkaudit.Facts
	Until mono.Time
}

func (n *News) merge(other News) {
	n.Facts.Add(other.Facts)
	n.Until = min(n.Until, other.Until)
}

// Outcome is all that a worker or a crowd has to tell at the end.
type Outcome struct {
	Records *witness.Records
	Strain  Strain
	End     mono.Time
}

func (o *Outcome) merge(other Outcome) {
	o.Records.Merge(other.Records)
	o.End = max(o.End, other.End)
	o.Strain.Lag.Merge(&other.Strain.Lag)
	o.Strain.SenderLag.Merge(&other.Strain.SenderLag)
	o.Strain.RequestLag.Merge(&other.Strain.RequestLag)
	o.Strain.FeedbackLag.Merge(&other.Strain.FeedbackLag)
	o.Strain.NACKLag.Merge(&other.Strain.NACKLag)
	o.Strain.Drops += other.Strain.Drops
	o.Strain.Failure = cmp.Or(o.Strain.Failure, other.Strain.Failure)
}

// Arrival times come from the kernel, so a late crowd still measures truly. But its frames, requests
// and feedback then leave late, which the relays would be blamed for. A run is void beyond these.
var (
	// The first is under one frame at 30 frames a second. A sender that is later than the second makes a freeze by itself.
	lagLimits = limits{25 * time.Millisecond, 200 * time.Millisecond}
	// Routine feedback gives way to all else. It states the true arrival times however late it leaves. The
	// first is two reports.
	feedbackLimits = limits{120 * time.Millisecond, 400 * time.Millisecond}
)

// limits bound 99% of some lags, and all of them.
type limits struct{ usual, worst time.Duration }

// Strain is how well the crowd itself kept up.
type Strain struct {
	Lag, SenderLag audit.Distribution // how long after it was due an attendee, or a sender, was served
	RequestLag     audit.Distribution // the same for requests alone, which come in bursts and count in the switch wait
	FeedbackLag    audit.Distribution // how long after its instant routine feedback left
	NACKLag        audit.Distribution // and a NACK
	Drops          uint64             // by the clients' sockets
	Failure        string             // the first thing that the system refused the crowd
}

// Health is Strain as a report shows it.
type Health struct {
	Lag         audit.Summary `json:"lag_ms"`
	SenderLag   audit.Summary `json:"sender_lag_ms"`
	RequestLag  audit.Summary `json:"request_lag_ms"`
	FeedbackLag audit.Summary `json:"feedback_lag_ms"`
	NACKLag     audit.Summary `json:"nack_lag_ms"`
	Drops       uint64        `json:"socket_drops"`
	// Void says why the run is void, if the crowd makes it so.
	Void string `json:"-"`
}

// Health sums the strain up.
func (s *Strain) Health() Health {
	h := Health{
		Lag: s.Lag.Summary(), SenderLag: s.SenderLag.Summary(), RequestLag: s.RequestLag.Summary(),
		FeedbackLag: s.FeedbackLag.Summary(), NACKLag: s.NACKLag.Summary(), Drops: s.Drops,
	}
	if s.Drops > 0 {
		h.Void = fmt.Sprintf("the clients' sockets dropped %d packets", s.Drops)
	}
	h.Void = cmp.Or(s.Failure, h.Void, lagLimits.judge("senders", h.SenderLag), lagLimits.judge("attendees", h.Lag), lagLimits.judge("requests", h.RequestLag),
		feedbackLimits.judge("feedback", h.FeedbackLag))
	return h
}

func (l limits) judge(who string, lag audit.Summary) string {
	if lag.Count == 0 || *lag.P99 <= audit.Millis(l.usual) && *lag.Max <= audit.Millis(l.worst) {
		return ""
	}
	return fmt.Sprintf("the lab's %s ran late: %.0f ms at p99 and %.0f ms at worst, where %v and %v are allowed", who, *lag.P99, *lag.Max, l.usual, l.worst)
}
