package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/visits/visitlog"
	"trunkline/internal/visits/visitreport"
)

// flushVisits has every relay write what it knows of a meeting, so that a report has all up to its request.
func (s *Service) flushVisits(ctx context.Context, meeting string) (visitreport.Input, map[cluster.RelayID]visitlog.Mark) {
	answers, coverage := s.askAll(ctx, question{Meeting: meeting, Flush: true})
	in, marks := visitreport.Input{Meeting: meeting, Unreached: coverage.Unreached}, map[cluster.RelayID]visitlog.Mark{}
	for _, a := range answers {
		if a.Mark == nil {
			in.Older = append(in.Older, a.relay.Name)
		} else {
			marks[a.relay.ID] = *a.Mark
		}
	}
	return in, marks
}

// BootOf is that of a relay's visitlog.Mark, or zero with no answer.
func (s *Service) BootOf(ctx context.Context, relay cluster.Relay) uint64 {
	if a := s.ask(ctx, relay, question{Flush: true}); a != nil && a.Mark != nil {
		return a.Mark.Boot
	}
	return 0
}

// ReadVisits gives relays a moment to hear of an erasure, and write their open connections anew.
func (s *Service) ReadVisits(ctx context.Context, meeting string) (visitreport.Input, error) {
	for began := time.Now(); ; time.Sleep(patience / 5) {
		in, marks := s.flushVisits(ctx, meeting)
		contents, err := s.VisitLog.Read(ctx, in.Meeting, marks)
		if err != nil || !contents.Rewriting || time.Since(began) > answerWithin {
			in.Contents = contents
			in.Short = in.Short || in.Rewriting
			return in, err
		}
	}
}

// reportAs makes a handler that gives a meeting's report in one form.
func reportAs(form func(*visitreport.Report) any) func(*Service, *http.Request) any {
	return func(s *Service, r *http.Request) any {
		at, err := time.Parse(time.RFC3339, r.URL.Query().Get("at"))
		if err != nil && r.URL.Query().Has("at") {
			return &Problem{code: http.StatusBadRequest, Message: "at is a time such as 2027-02-01T16:00:00Z"}
		}
		in, err := s.ReadVisits(r.Context(), r.PathValue("meeting"))
		in.At = at
		if err != nil {
			return unavailable(err)
		}
		if report := visitreport.Make(in); report != nil {
			return form(report)
		}
		if in.Short || in.Full {
			return &Problem{code: http.StatusServiceUnavailable, Message: "the records of this meeting have not come, or there was no room for them"}
		}
		return notFound("the relays in reach have no record of a visit to this meeting", append(in.Unreached, in.Older...))
	}
}

func reportJSON(report *visitreport.Report) any { return report }

func reportCSV(report *visitreport.Report) any { return spreadsheet(report.CSV()) }

func reportPage(report *visitreport.Report) any {
	return func(w http.ResponseWriter) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_ = report.WritePage(w) // fails only when the reader has gone
	}
}

func (s *Service) eraseReport(r *http.Request) any {
	return s.eraseVisits(r.Context(), r.PathValue("meeting"))
}

func (s *Service) eraseVisits(ctx context.Context, meeting string) any {
	in, marks := s.flushVisits(ctx, meeting)
	if err := s.VisitLog.Erase(ctx, in.Meeting, marks); err != nil {
		problem := unavailable(err)
		problem.Applied = errors.Is(err, visitlog.ErrUnsaved)
		return problem
	}
	s.Log.Info("admin request", "to", "erase the records of visits", "meeting", in.Meeting)
	return nil
}
