// Package receiver is an application that takes webhook events, and notes where they break what the manual promises of them.
package receiver

import (
	"fmt"
	"slices"
	"time"

	"trunkline/internal/webhook/facts"
	"trunkline/protocol"
)

// Subject is a source, or with no source a meeting.
type Subject struct {
	Meeting string
	Source  protocol.SourceID
}

// Run is the dates of a started event and its ended event. Until is zero before that has come.
type Run struct{ From, Until time.Time }

// Receiver is ready for use when it is zero.
type Receiver struct {
	// Runs are in the order in which they came.
	Runs     map[Subject][]Run
	Breaches []string

	described map[Subject]facts.Source
	events    map[string]facts.Event
	sources   map[string]int       // that run, by meeting
	latest    map[string]time.Time // date in each meeting's run
}

// Take reports whether an event's id is new.
func (r *Receiver) Take(event facts.Event) bool {
	if r.events == nil {
		r.described = map[Subject]facts.Source{}
		r.Runs, r.events, r.sources, r.latest = map[Subject][]Run{}, map[string]facts.Event{}, map[string]int{}, map[string]time.Time{}
	}
	had, repeat := r.events[event.ID]
	breach := ""
	if !repeat {
		r.events[event.ID], breach = event, r.enter(event)
	} else if had.Type != event.Type || subjectOf(had) != subjectOf(event) || !had.Time.Equal(event.Time) {
		breach = fmt.Sprint("has the id of ", had.Type, " of ", subjectOf(had), " at ", had.Time)
	}
	if breach != "" {
		r.Breaches = append(r.Breaches, fmt.Sprint(event.Type, " of ", subjectOf(event), " at ", event.Time.Format("15:04:05.000 "), breach))
	}
	return !repeat
}

func subjectOf(event facts.Event) Subject {
	if event.Source == nil {
		return Subject{Meeting: event.Meeting}
	}
	return Subject{event.Meeting, event.Source.ID}
}

// Running returns a subject's run that has not ended, or nil.
func (r *Receiver) Running(subject Subject) *Run {
	if runs := r.Runs[subject]; len(runs) > 0 && runs[len(runs)-1].Until.IsZero() {
		return &runs[len(runs)-1]
	}
	return nil
}

func (r *Receiver) enter(event facts.Event) (breach string) {
	subject, name := subjectOf(event), event.Meeting
	run, meeting := r.Running(subject), r.Running(Subject{Meeting: name})
	starts := event.Type == facts.MeetingStarted || event.Type == facts.SourceStarted
	switch {
	case starts && run != nil:
		return "comes while that runs"
	case !starts && run == nil, event.Source != nil && meeting == nil:
		return "comes with no start before it"
	case event.Type == facts.SourceEnded && *event.Source != r.described[subject]:
		breach = "describes another source than its start did"
	case event.Type == facts.MeetingEnded && r.sources[name] > 0:
		breach = "comes while a source runs"
	case run != nil && event.Time.Before(run.From), meeting != nil && event.Time.Before(meeting.From):
		breach = "is dated before a start"
	case event.Type == facts.MeetingEnded && event.Time.Before(r.latest[name]):
		breach = "is dated before an event of its sources"
	case starts && slices.ContainsFunc(r.Runs[subject], func(had Run) bool { return had.From.Equal(event.Time) && had.Until.After(had.From) }):
		breach = "has come before, under another id"
	}
	if event.Source != nil {
		r.described[subject] = *event.Source
	}
	if starts {
		r.Runs[subject] = append(r.Runs[subject], Run{From: event.Time})
	} else {
		run.Until = event.Time
	}
	if event.Type == facts.MeetingStarted || event.Time.After(r.latest[name]) {
		r.latest[name] = event.Time
	}
	r.sources[name] += map[string]int{facts.SourceStarted: 1, facts.SourceEnded: -1}[event.Type]
	return breach
}
