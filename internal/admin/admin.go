// Package admin is what an operator sees of a cluster: the HTTP API, the metrics and the profiles.
// The relay that is asked puts one question to every other, and merges their answers. Nothing is
// kept between requests, unless they allow it. docs/api.md describes the API.
package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/activity/service"
	"trunkline/internal/backbone"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/edge/shard"
	holds "trunkline/internal/hold/service"
	"trunkline/internal/inquiry"
	members "trunkline/internal/membership/service"
	"trunkline/internal/signal/server"
	"trunkline/internal/store/custody"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/sys/version"
	"trunkline/internal/visits"
	"trunkline/internal/visits/visitlog"
	"trunkline/protocol"
)

// patience is how long a relay gets to answer. It allows a few tries across the world.
const patience = 1500 * time.Millisecond

// Config names the parts of a running relay.
type Config struct {
	Cluster    func() *config.Cluster
	Name       string
	Backbone   *backbone.Backbone
	Shards     *shard.Pool
	Signalling *server.Server
	Moderation *holds.Rulings
	Activity   *service.Service
	Offices    func(context.Context) []inspect.Office
	Recordings Archive
	Visits     *visits.Tracker
	VisitLog   *visitlog.Log
	Stores     *custody.Stores
	// InTouch is membership.InTouch for this relay.
	InTouch func() bool
	// Unready says why the relay is not ready, or is empty.
	Unready func() string
	// Drain returns when the relay has drained, and has it exit. With forGood, a relay of the file leaves the cluster too.
	Drain   func(forGood bool)
	Members *members.Service
	// Send offers a datagram to the HandleDatagram of another relay.
	Send func(to cluster.RelayID, payload []byte)
	Log  *slog.Logger
}

// Service answers operators, and the Services of other relays.
type Service struct {
	Config
	exchange  *inquiry.Exchange
	started   time.Time
	exporting atomic.Pointer[exporting] // nil unless it makes one
	recent    recentReplies
}

// New returns a Service. It runs only while it is asked something.
func New(config Config) *Service {
	s := &Service{Config: config, started: time.Now()}
	s.exchange = inquiry.New(config.Send, s.answerPeer)
	return s
}

// HandleDatagram takes what another relay's Service sent. It does not block.
func (s *Service) HandleDatagram(from cluster.RelayID, payload []byte) {
	s.exchange.Handle(from, payload)
}

// topics is a set of things to ask a relay about.
type topics uint8

const (
	aboutHealth     topics = 1 << iota // and its trunks
	aboutMeetings                      // all, or only Meeting
	aboutHops                          // of Meeting
	aboutAttendees                     // of Meeting: a page of those that start with Participant
	aboutReception                     // of Participant in Meeting
	aboutPeople                        // whom the hosts of Meeting are told of
	aboutGeneration                    // of Meeting
	aboutBehind                        // is aboutAttendees, of those Behind one line or in one office
)

// question is JSON between relays, so that releases which know different fields understand each other.
type question struct {
	About       topics `json:"about"`
	Meeting     string `json:"meeting,omitempty"`
	Participant string `json:"participant,omitempty"`
	After       string `json:"after,omitempty"`
	Limit       int    `json:"limit,omitempty"`
	Behind      string `json:"behind,omitempty"`
	// Find is answered with the Attendees of Meeting whose name or id has its words.
	Find string `json:"find,omitempty"`
	// Rank is answered with Ranked, of Meeting.
	Rank *rankQuestion `json:"rank,omitempty"`
	// Flush has the relay write the visits of Meeting. It is answered with Mark.
	Flush bool `json:"flush,omitempty"`
	// Register is answered with the Version of what such a request would change in Meeting.
	Register *protocol.Message `json:"register,omitempty"`
	// Kept is answered with the generations of Meeting that have activity.
	Kept bool `json:"kept,omitempty"`
	// ErasedUpTo is answered with Unerased, if the disk may have activity of Meeting up to that date.
	ErasedUpTo uint64 `json:"erased_up_to,omitempty"`
}

func (q question) encode() []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(q) // it is plain data
	return encoded.Bytes()
}

type answer struct {
	Health  *inspect.Health  `json:"health,omitempty"`
	Ways    []inspect.Way    `json:"ways,omitempty"`
	Lines   inspect.Lines    `json:"lines,omitempty"`
	Offices []inspect.Office `json:"offices,omitempty"`
	// OtherVersions are the link versions of the relays that dial this one in vain.
	OtherVersions map[string]int       `json:"other_versions,omitempty"`
	Presences     []inspect.Presence   `json:"presences,omitempty"`
	Hops          []inspect.Hop        `json:"hops,omitempty"`
	Attendees     []inspect.Attendee   `json:"attendees,omitempty"`
	Connections   []Connection         `json:"connections,omitempty"`
	People        attendance.Statement `json:"people,omitempty"`
	Generation    uint64               `json:"generation,omitempty"`
	Version       uint64               `json:"version,omitempty"`
	Under         string               `json:"under,omitempty"` // the name of the participant's that has that Version
	Kept          []uint64             `json:"kept,omitempty"`
	Unerased      bool                 `json:"unerased,omitempty"`
	Ranked        *ranked              `json:"ranked,omitempty"`
	Mark          *visitlog.Mark       `json:"mark,omitempty"`
	Visits        []visits.Record      `json:"visits,omitempty"`

	relay cluster.Relay
}

// Coverage is part of every reply.
type Coverage struct {
	// AnsweredBy is the relay that was asked.
	AnsweredBy string `json:"answered_by"`
	// Unreached are the relays that it has no path to, or that did not answer in time. What is on them is left out.
	Unreached []string `json:"unreached"`
}

// ask returns nil if no answer came in time.
func (s *Service) ask(ctx context.Context, relay cluster.Relay, q question) (a *answer) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if relay.Name == s.Name {
		return s.answer(ctx, q)
	}
	if text, err := s.exchange.Ask(ctx, relay.ID, q.encode()); err != nil || json.Unmarshal(text, &a) != nil {
		return nil
	}
	return a
}

// askAll returns the answers that came, in the order of the layout.
func (s *Service) askAll(ctx context.Context, q question) ([]*answer, Coverage) {
	return s.gather(func(relay cluster.Relay) *answer { return s.ask(ctx, relay, q) })
}

// gather calls get for all relays in reach, side by side.
func (s *Service) gather(get func(cluster.Relay) *answer) ([]*answer, Coverage) {
	relays, reachable := s.Cluster().Layout.Relays(), s.Backbone.Reachable()
	answers := make([]*answer, len(relays))
	var asking sync.WaitGroup
	for i, relay := range relays {
		if relay.Name == s.Name || slices.ContainsFunc(reachable, func(r cluster.Relay) bool { return r.ID == relay.ID }) {
			asking.Go(func() { answers[i] = get(relay) })
		}
	}
	asking.Wait()
	coverage := Coverage{AnsweredBy: s.Name, Unreached: []string{}}
	for i, relay := range relays {
		if answers[i] == nil {
			coverage.Unreached = append(coverage.Unreached, relay.Name)
		} else {
			answers[i].relay = relay
		}
	}
	return slices.DeleteFunc(answers, func(a *answer) bool { return a == nil }), coverage
}

func (s *Service) answerPeer(ctx context.Context, _ cluster.RelayID, text []byte) []byte {
	var q question
	if json.Unmarshal(text, &q) != nil {
		return nil
	}
	text, _ = json.Marshal(s.answer(ctx, q)) // nothing counts as no answer
	return text
}

// answer returns nil if a shard does not respond.
func (s *Service) answer(ctx context.Context, q question) *answer {
	a := new(answer)
	if q.About&aboutHealth != 0 {
		a.Health, a.Ways, a.OtherVersions = new(s.health()), s.Backbone.Ways(), s.Backbone.OtherVersions()
		s.addTally(ctx, a)
	}
	if q.ErasedUpTo != 0 {
		a.Unerased = s.unerased(ctx, q)
	}
	if q.About&aboutMeetings != 0 {
		a.Presences = slices.DeleteFunc(foldBackstage(s.Backbone.Presences()), func(p inspect.Presence) bool { return q.Meeting != "" && p.Meeting != q.Meeting })
	}
	if q.About&aboutHops != 0 {
		a.Hops = append(s.Backbone.Hops(q.Meeting), s.Backbone.Hops(media.BackstageOf(q.Meeting))...)
	}
	if q.About&(aboutAttendees|aboutBehind) != 0 {
		for _, seat := range s.listed(q) {
			a.Attendees = append(a.Attendees, seat.Attendee)
		}
	}
	if !s.addVersions(ctx, q, a) {
		return nil
	}
	if q.About&aboutPeople != 0 {
		a.People = s.Moderation.Attending(q.Meeting)
	}
	if q.Find != "" {
		a.Attendees = s.findHere(q.Meeting, q.Find)
	}
	if q.Flush {
		a.Mark = new(s.VisitLog.Flush(q.Meeting))
	}
	if q.Rank != nil {
		a.Ranked = s.rankHere(q.Meeting, *q.Rank)
	}
	if q.About&aboutReception != 0 && !s.addParticipant(ctx, q, a) {
		return nil
	}
	return a
}

// addTally adds nothing if a shard is slow, so that the rest of the answer is still in time.
func (s *Service) addTally(ctx context.Context, a *answer) {
	ctx, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	tally, _ := s.Shards.Tally(ctx)
	a.Health.Frozen, a.Health.FailingSenders, a.Lines = tally.Frozen, tally.FailingSenders, tally.Lines
	a.Offices = s.ownOffices(ctx)
}

func (s *Service) health() inspect.Health {
	file := s.Cluster().Listed()
	layout := file.Layout
	h := inspect.Health{
		Trouble: s.Unready(), Version: version.String(), Epoch: layout.Epoch, Layout: digestOf(layout), Settings: file.SettingsDigest(),
		Order: orderOf(layout), Digests: file.Digests(),
		Uptime: int64(time.Since(s.started).Seconds()), Load: s.Shards.Load(),
	}
	h.Ready, h.Fault = h.Trouble == "", s.Backbone.Fault()
	h.Leaderless = s.Members.View().Leaderless
	h.Risks, h.DiskFails = s.Stores.Risks()
	h.Attendees, h.Senders, h.Connecting = s.Signalling.Counts()
	h.Encoders = s.Signalling.Encoders()
	for _, presence := range foldBackstage(s.Backbone.Presences()) {
		sending := map[string]bool{}
		for _, source := range presence.Sources {
			if !source.Lost {
				sending[source.Participant] = true
			}
		}
		h.Sending += len(sending)
	}
	return h
}
