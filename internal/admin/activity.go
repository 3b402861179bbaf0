package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/csv"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/activity/service"
	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits/stafflist"
	"trunkline/protocol"
)

// Activity is all the questions, polls, chat and captions of one generation of a meeting.
type Activity struct {
	Coverage
	Generation uint64 `json:"generation"`
	// Generations are all that are kept.
	Generations []uint64        `json:"generations"`
	Version     uint64          `json:"version"`
	Rules       protocol.Rules  `json:"rules"`
	Items       []protocol.Item `json:"items"`
}

var refusalCodes = map[protocol.Reason]int{
	protocol.BadRequest: http.StatusBadRequest, protocol.Forbidden: http.StatusForbidden,
	protocol.Superseded: http.StatusPreconditionFailed, protocol.Full: http.StatusInsufficientStorage,
}

func unavailable(err error) *Problem {
	return &Problem{code: http.StatusServiceUnavailable, Message: err.Error()}
}

// whileFresh is fresh, for a change that is no ruling.
func whileFresh(handle func(*Service, *http.Request) any) func(*Service, *http.Request) any {
	return fresh(func(s *Service, r *http.Request, _ moderation.Request) any { return handle(s, r) })
}

// An activityCall is activity.Node's Export, Erase or Ask.
type activityCall func(n *activity.Node, now mono.Time, meeting activity.Meeting, due mono.Time, done func(*protocol.Message))

func (s *Service) callActivity(r *http.Request, generation uint64, call activityCall) (*protocol.Message, *Problem) {
	meeting := activity.Meeting{Name: r.PathValue("meeting"), Generation: generation}
	reply, err := service.Call(r.Context(), s.Activity, func(now mono.Time, n *activity.Node, done func(*protocol.Message)) {
		call(n, now, meeting, now.Add(answerWithin), done)
	})
	if err != nil {
		return nil, unavailable(err)
	}
	if reply.Type == protocol.Refused {
		return nil, &Problem{code: cmp.Or(refusalCodes[reply.Reason], http.StatusServiceUnavailable), Message: reply.Detail, Applied: reply.Applied}
	}
	return reply, nil
}

// readActivity takes zero for the present generation.
func (s *Service) readActivity(r *http.Request, generation uint64) (*Activity, *Problem) {
	meeting := r.PathValue("meeting")
	if err := s.Moderation.Await(r.Context(), meeting); err != nil {
		return nil, unavailable(err)
	}
	generation = cmp.Or(generation, s.Moderation.Generation(meeting))
	ack, problem := s.callActivity(r, generation, (*activity.Node).Export)
	if problem != nil {
		return nil, problem
	}
	kept, err := s.generations(r.Context(), r.PathValue("meeting"))
	if err != nil {
		return nil, unavailable(err)
	}
	all := ack.Activity
	if slices.ContainsFunc(all.Items, func(item protocol.Item) bool { return item.Kind == protocol.Caption }) { // any may have been cut
		if err := s.assureCaptions(r.Context(), meeting, generation); err != nil {
			return nil, unavailable(err)
		}
	}
	all.Items = s.Moderation.WithoutCutCaptions(meeting, generation, all.Items)
	return &Activity{Coverage{Unreached: ack.Unreached}, generation, append([]uint64{}, kept...), all.Version, *all.Rules, append([]protocol.Item{}, all.Items...)}, nil
}

func (s *Service) generations(ctx context.Context, meeting string) ([]uint64, error) {
	return service.Call(ctx, s.Activity, func(_ mono.Time, n *activity.Node, done func([]uint64)) { done(n.Generations(meeting)) })
}

// generationOf finds an item in the present generation, or else in the last that has it.
func (s *Service) generationOf(r *http.Request, id protocol.ItemID, present uint64) (uint64, *Problem) {
	find := func(n *activity.Node, now mono.Time, meeting activity.Meeting, due mono.Time, done func(*protocol.Message)) {
		n.Find(now, meeting, id, due, done)
	}
	ack, problem := s.callActivity(r, present, find)
	if problem != nil || ack.Item != nil {
		return present, problem
	}
	answers, coverage := s.askAll(r.Context(), question{Meeting: r.PathValue("meeting"), Kept: true})
	unsure := len(ack.Unreached)+len(coverage.Unreached) > 0
	for _, generation := range slices.Backward(keptBy(answers, nil)) {
		ack, problem := s.callActivity(r, generation, find)
		if problem != nil || ack.Item != nil {
			return generation, problem
		}
		unsure = unsure || len(ack.Unreached) > 0
	}
	if unsure {
		return present, nil // it may still come
	}
	return 0, notFound("this meeting has no such item", nil)
}

// getActivity gives by default the last generation that has any, so that a meeting can be exported after its end.
func (s *Service) getActivity(r *http.Request) any {
	wanted, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("generation"), "0"), 10, 64)
	if err != nil {
		return &Problem{code: http.StatusBadRequest, Message: "the generation is a number"}
	}
	_, answers, coverage, problem := s.readLatest(r, protocol.EndMeeting, question{Kept: true})
	if problem != nil {
		return problem
	}
	all, problem := s.readActivity(r, wanted)
	if problem != nil {
		return problem
	}
	kept := keptBy(answers, slices.Clone(all.Generations))
	if wanted == 0 && len(all.Items) == 0 && len(kept) > 0 {
		present := all
		all, problem = s.lastWithItems(r, kept)
		if problem != nil {
			return problem
		}
		if slices.Contains(kept, present.Generation) { // a change of rules would go there
			all.Rules, all.Version = present.Rules, present.Version
		}
	}
	for _, name := range all.Unreached {
		if !slices.Contains(coverage.Unreached, name) {
			coverage.Unreached = append(coverage.Unreached, name)
		}
	}
	all.Coverage, all.Generations = coverage, keptBy(answers, all.Generations)
	return all
}

// keptBy adds other relays' generations to this one's.
func keptBy(answers []*answer, generations []uint64) []uint64 {
	for _, a := range answers {
		generations = append(generations, a.Kept...)
	}
	slices.Sort(generations)
	return slices.Compact(generations)
}

// lastWithItems reads the last of some generations that has an item, or else the last of all.
func (s *Service) lastWithItems(r *http.Request, generations []uint64) (last *Activity, _ *Problem) {
	for _, generation := range slices.Backward(generations) {
		all, problem := s.readActivity(r, generation)
		if problem != nil || len(all.Items) > 0 {
			return all, problem
		}
		last = cmp.Or(last, all)
	}
	return last, nil
}

// eraseActivity must know every generation, and all that each holds: a post's date can be ahead of any clock.
func (s *Service) eraseActivity(r *http.Request) any {
	_, answers, _, problem := s.readLatest(r, protocol.EndMeeting, question{Kept: true})
	if problem != nil {
		return problem
	}
	if !s.InTouch() {
		return &Problem{code: http.StatusServiceUnavailable, Message: "this relay is out of touch with the cluster, so nothing was done: ask another"}
	}
	generations := keptBy(answers, []uint64{s.Moderation.Generation(r.PathValue("meeting"))})
	acks, problems := make([]*protocol.Message, len(generations)), make([]*Problem, len(generations))
	var erasing sync.WaitGroup
	for i, generation := range generations {
		erasing.Go(func() {
			_, problems[i] = s.callActivity(r, generation, (*activity.Node).Export)
			if problems[i] == nil {
				acks[i], problems[i] = s.callActivity(r, generation, (*activity.Node).Erase)
			}
		})
	}
	erasing.Wait()
	if problem := cmp.Or(problems...); problem != nil {
		problem.Applied = slices.ContainsFunc(problems, func(p *Problem) bool { return p == nil || p.Applied })
		return problem
	}
	s.Log.Info("admin request", "to", "erase activity", "meeting", r.PathValue("meeting"))
	earliest := slices.MinFunc(acks, func(a, b *protocol.Message) int { return cmp.Compare(a.Activity.Version, b.Activity.Version) })
	if names := s.awaitErased(r, earliest.Activity.Version); len(names) > 0 {
		return &Spreading{Unreached: names}
	}
	return nil
}

// awaitErased gives the disks in reach a moment to forget a meeting's activity up to a date, and names the relays whose have not.
func (s *Service) awaitErased(r *http.Request, upTo uint64) []string {
	for began := time.Now(); ; time.Sleep(patience / 5) {
		answers, coverage := s.askAll(r.Context(), question{Meeting: r.PathValue("meeting"), ErasedUpTo: upTo})
		answers = slices.DeleteFunc(answers, func(a *answer) bool { return !a.Unerased })
		if len(answers) == 0 || time.Since(began) > patience {
			for _, a := range answers {
				coverage.Unreached = append(coverage.Unreached, a.relay.Name)
			}
			return coverage.Unreached
		}
	}
}

func (s *Service) unerased(ctx context.Context, q question) bool {
	unerased, err := service.Call(ctx, s.Activity, func(_ mono.Time, n *activity.Node, done func(bool)) { done(n.Unerased(q.Meeting, q.ErasedUpTo)) })
	return unerased || err != nil
}

// postActivity takes one of the client protocol's requests, as if from a host.
func (s *Service) postActivity(r *http.Request) any {
	var m protocol.Message
	body := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxBody))
	body.DisallowUnknownFields()
	if err := body.Decode(&m); err != nil {
		return &Problem{code: http.StatusBadRequest, Message: "the body cannot be read: " + err.Error()}
	}
	if m.Type != protocol.Post && m.Type != protocol.SetState && m.Type != protocol.SetRules {
		return &Problem{code: http.StatusBadRequest, Message: "the type is post, set_state or set_rules"}
	}
	m.Key = cmp.Or(m.Key, rand.Text())
	ask := func(s *Service, r *http.Request) any { return s.askActivity(r, &m) }
	if m.Type != protocol.Post {
		ask = whileFresh(ask)
	} else if s.Signalling.JustWoke() { // it may have been made elsewhere since, and erased
		return unavailable(moderation.ErrStale)
	}
	return ask(s, r)
}

func (s *Service) askActivity(r *http.Request, m *protocol.Message) any {
	meeting := r.PathValue("meeting")
	if err := s.Moderation.Await(r.Context(), meeting); err != nil {
		return unavailable(err)
	}
	who := activity.Who{Role: protocol.Host}
	if m.Item != nil {
		who.Name, who.Backstage = token.FitName(m.Item.Name), s.Moderation.Backstage(meeting)
	}
	generation := s.Moderation.Generation(meeting)
	if m.Type == protocol.SetState && m.Target != 0 {
		var problem *Problem
		generation, problem = s.generationOf(r, m.Target, generation)
		if problem != nil {
			return problem
		}
	}
	ack, problem := s.callActivity(r, generation,
		func(n *activity.Node, now mono.Time, meeting activity.Meeting, due mono.Time, done func(*protocol.Message)) {
			who.Meeting = meeting
			n.Ask(now, who, m, due, done)
		})
	if m.Item == nil || m.Item.Kind != protocol.Caption { // which come many times a second
		s.Log.Info("admin request", "to", string(m.Type), "meeting", meeting, "which", string(m.State), "saved", problem == nil)
	}
	switch {
	case problem != nil:
		return problem
	case ack.Item != nil:
		return ack.Item
	}
	return nil
}

// addEnded puts the last meeting's items first if the next has yet to go live, since latecomers to the last have then written
// to it. It returns the generations that are still left out.
func (s *Service) addEnded(r *http.Request, all *Activity) (others []uint64, problem *Problem) {
	others = slices.DeleteFunc(slices.Clone(all.Generations), func(generation uint64) bool { return generation == all.Generation })
	phase, problem := s.read(r, protocol.GoLive)
	if problem != nil || len(others) == 0 || !phase.Yes || phase.Stands || all.Generation != s.Moderation.Generation(r.PathValue("meeting")) {
		return others, problem
	}
	ended, problem := s.lastWithItems(r, others)
	if problem != nil {
		return nil, problem
	}
	all.Items = append(ended.Items, all.Items...)
	return slices.DeleteFunc(others, func(generation uint64) bool { return generation == ended.Generation }), nil
}

// spreadsheet is a reply in CSV.
type spreadsheet []byte

// getActivityCSV gives a row for each item, and one for each option of a poll.
func (s *Service) getActivityCSV(r *http.Request) any {
	reply := s.getActivity(r)
	all, ok := reply.(*Activity)
	if !ok {
		return reply
	}
	var others []uint64
	if !r.URL.Query().Has("generation") {
		var problem *Problem
		others, problem = s.addEnded(r, all)
		if problem != nil {
			return problem
		}
	}
	rows := [][]string{{"time", "kind", "id", "participant", "name", "text", "option", "votes", "state", "language", "backstage"}}
	for _, item := range all.Items {
		for i := range max(1, len(item.Options)) {
			var option, votes string
			if i < len(item.Options) {
				option = item.Options[i]
			}
			if i < len(item.Votes) {
				votes = strconv.Itoa(item.Votes[i])
			}
			rows = append(rows, []string{
				time.UnixMilli(int64(item.At)).UTC().Format("2006-01-02T15:04:05.000Z"), string(item.Kind), item.ID.String(),
				stafflist.Defuse(item.Participant), stafflist.Defuse(item.Name), stafflist.Defuse(item.Text), stafflist.Defuse(option), votes,
				string(cmp.Or(item.State, protocol.ItemOpen)), item.Language, strconv.FormatBool(item.Backstage),
			})
		}
	}
	note := func(kind, text string) {
		row := make([]string, len(rows[0]))
		row[1], row[5] = kind, text
		rows = append(rows, row)
	}
	for _, generation := range others {
		note("generation", "Another meeting of this name is under ?generation="+strconv.FormatUint(generation, 10))
	}
	if len(all.Unreached) > 0 { // even one may have the only copy that a lost disk has left
		note("unreached", "Items may be missing, since no answer came from "+strings.Join(all.Unreached, ", "))
	}
	sheet := bytes.NewBufferString("\ufeff") // or Excel would not read it as UTF-8
	_ = csv.NewWriter(sheet).WriteAll(rows)  // a Buffer takes all
	return spreadsheet(sheet.Bytes())
}
