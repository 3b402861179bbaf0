package moderation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/signal/token"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Why a ruling fails. Test with errors.Is.
var (
	ErrNoQuorum = ledger.ErrNoQuorum
	ErrInvalid  = errors.New("not a valid ruling")
	ErrStale    = errors.New("this relay was stopped, so the request may be old, and nothing was done: repeat it")
)

// Their order gives the bits of attendance.Attendee.Muted.
var muteTopics = []struct {
	kind  protocol.Kind
	media media.Kind
	topic ledger.Topic
}{
	{protocol.Microphone, media.Microphone, ledger.MicrophoneMuted},
	{protocol.Camera, media.Camera, ledger.CameraMuted},
	{protocol.Screen, media.Screen, ledger.ScreenMuted},
}

// stops reports whether a ruling stops a source that is listed under a name, whoever has issued its sender's token.
// One that is news here may be set aside, lapsed or overruled. Fetched rulings come newest first, so that is known by then.
func (s *Store) stops(r ledger.Ruling, name string, kind media.Kind, host bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	subs := s.subsOf(func() []ledger.Ruling { return s.ledger.Rulings(r.Meeting) })
	for _, holder := range subs.holdersOf(name) {
		holder.Meeting = r.Meeting
		if host {
			holder.Role = protocol.Host
		}
		if !s.ruledOn(holder).stops(r.Topic, kind) {
			return false
		}
	}
	return true
}

// stops reports whether the ruling that stands on a topic stops a kind of source.
func (s Standing) stops(topic ledger.Topic, kind media.Kind) bool {
	for _, mute := range muteTopics {
		if mute.topic == topic {
			return mute.media == kind && slices.Contains(s.Muted, mute.kind)
		}
	}
	return topic == ledger.Removed && s.Barred != "" || topic == ledger.OnStage && s.SentBack
}

// Submit starts a host's request, on the caller's authority, in a meeting that the store Knows.
// From the instant by on, it is ErrStale. Unless it returns an error, done is
// called within 2.5 s, with nil or ErrNoQuorum, and the names of the relays that do not have the ruling yet.
func (s *Store) Submit(meeting string, request *protocol.Message, readAt, by mono.Time, done func(unreached []string, err error)) error {
	return s.submit(meeting, request, ledger.Sent{}, by, leadAfter(mono.Now().Sub(readAt)), done)
}

// submit dates an ending ahead by lead, and acknowledges it no sooner. A zero sent is the present.
func (s *Store) submit(meeting string, request *protocol.Message, sent ledger.Sent, by mono.Time, lead time.Duration, done func(unreached []string, err error)) error {
	question, yes, err := interpret(meeting, request)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	s.do(func(now mono.Time) {
		if now >= by { // a later stop does no harm: the ruling is dated no later, and the ledger learns nothing until it has it
			err = ErrStale
			return
		}
		if !s.ledger.HasRoom(question) {
			err = fmt.Errorf("%w: this meeting has %d rulings, which is the limit", ErrInvalid, ledger.MaxPerMeeting)
			return
		}
		tell := func(unreached []string, refused error) {
			s.calls = append(s.calls, func() { done(unreached, refused) })
		}
		if question.Topic == ledger.Ended {
			s.end(now, meeting, lead, tell)
			return
		}
		subs := s.subsOf(func() []ledger.Ruling { return s.ledger.Rulings(meeting) })
		err = s.ledger.Rule(now, cmp.Or(sent, ledger.SentAt(now)), question, yes, request.Name, tell, subs.otherNames(question.Participant)...)
	})
	return err
}

func interpret(meeting string, request *protocol.Message) (q ledger.Question, yes bool, err error) {
	q = ledger.Question{Meeting: meeting, Participant: request.Participant}
	switch {
	case meeting == "" || len(meeting) > ledger.MaxText:
		return q, false, fmt.Errorf("a meeting's name has 1 to %d bytes", ledger.MaxText)
	case len(request.Name) > ledger.MaxText:
		return q, false, fmt.Errorf("a participant's name has at most %d bytes", ledger.MaxText)
	case request.Type == protocol.EndMeeting:
		return ledger.Question{Meeting: meeting, Topic: ledger.Ended}, true, nil
	case q.Participant == "" || len(q.Participant) > ledger.MaxText:
		return q, false, fmt.Errorf("name a participant, in 1 to %d bytes", ledger.MaxText)
	}
	switch request.Type {
	case protocol.Remove, protocol.Readmit:
		q.Topic = ledger.Removed
		return q, request.Type == protocol.Remove, nil
	case protocol.SetRole:
		q.Topic = ledger.OnStage
		if request.Role != protocol.Speaker && request.Role != protocol.Audience {
			err = errors.New("the role must be speaker or audience; only a token makes a host")
		}
		return q, request.Role == protocol.Speaker, err
	case protocol.Mute, protocol.Unmute:
		for _, mute := range muteTopics {
			if request.Kind == mute.kind || request.Kind == "" {
				q.Topic = mute.topic
				return q, request.Type == protocol.Mute, nil
			}
		}
		return q, false, errors.New("the kind must be microphone, camera or screen")
	default:
		return q, false, errors.New("only a host's request can be a ruling")
	}
}

// Rule is Submit for any meeting, begun by ctx's deadline, and waits for the outcome. An ending takes token.ClockSkew.
// Any other ruling is dated by SentOf(ctx).
func (s *Store) Rule(ctx context.Context, meeting string, request *protocol.Message) (unreached []string, err error) {
	if _, _, err := interpret(meeting, request); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	sent := SentOf(ctx)
	if err := s.await(ctx, meeting); err != nil {
		return nil, err
	}
	type outcome struct {
		unreached []string
		err       error
	}
	result, by := make(chan outcome, 1), mono.Never
	if deadline, set := ctx.Deadline(); set {
		by = mono.Of(deadline)
	}
	if err := s.submit(meeting, request, sent, by, token.ClockSkew, func(unreached []string, err error) { result <- outcome{unreached, err} }); err != nil {
		return nil, err
	}
	select {
	case o := <-result:
		return o.unreached, o.err
	case <-s.keeper.Stopping():
		return nil, ErrNoQuorum
	}
}
