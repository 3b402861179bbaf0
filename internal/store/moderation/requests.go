package moderation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Request asks for a ruling, a pin or an ending, on its caller's authority.
type Request struct {
	Meeting string
	// Message gives the Type, Participant, Name, Role and Kind.
	*protocol.Message
	// Pin is what a PinFloor's source stands for.
	Pin media.Pin
	// Document is what a SetAccess writes.
	Document []byte
	// Cuts is what a CutRecording writes.
	Cuts recording.Windows
	// Seen is the latest version that the caller knows of. With IfSeen it is the register's, and must still be.
	Seen   uint64
	IfSeen bool
	// Subject and Entry are a host's.
	Subject string
	Entry   ledger.Entry
	// Sequence, if given, is the caller's name, a colon, and a number that rises with each of its requests.
	Sequence string
	// Arrived is when the request was read. From By on, unless that is zero, it is ErrStale.
	Arrived, By mono.Time
	// HeldSince and Idle are ledger.Write's. A Sequence takes their place, unless the register may have forgotten its caller.
	HeldSince mono.Time
	Idle      bool
	// Committed, if set, is called once the decision is known to be made, while it is still on its way to other relays.
	Committed func()
}

func (s *Store) aliases(q ledger.Question) []string {
	if q.Participant == "" {
		return nil
	}
	return s.subsOf(func() []ledger.Ruling { return s.ledger.Rulings(q.Meeting) }).otherNames(q.Participant)
}

// write checks the request, and puts it in the ledger's terms.
func (r Request) write() (ledger.Write, error) {
	w := ledger.Write{Seen: ledger.Date(max(r.Seen, r.Entry.Generation)), IfSeen: r.IfSeen}
	var err, badSequence error
	w.Question, w.Yes, err = interpret(r.Meeting, r.Message)
	w.Stamp, badSequence = stampOf(r.Subject, r.Sequence)
	if err := cmp.Or(err, badSequence); err != nil {
		return w, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	w.Stamp.Entry = r.Entry
	switch {
	case r.Type == protocol.SetRole && r.Role == protocol.Guest:
		w.Value = ledger.GuestNamed(r.Name)
	case r.Type == CutRecording:
		w.Yes, w.Value = r.Cuts != nil, r.Cuts.Pack()
		if len(w.Value) > ledger.MaxText {
			return w, fmt.Errorf("%w: these cuts are too far apart to be saved, so make fewer", ErrInvalid)
		}
	case r.Type == FileEvent || r.Type == UnfileEvent:
		w.Value = r.Participant
	case w.Participant != "":
		w.Value = strings.TrimLeftFunc(r.Name, unicode.IsControl)
	case r.Type == protocol.PinFloor:
		w.Value = r.Pin.Encode()
	case r.Type == protocol.SetScene || r.Type == protocol.ClearScene:
		w.Value = sceneValue(r.Message)
	}
	return w, nil
}

// stampOf keeps each host's names apart from the others' and the API's.
func stampOf(subject, sequence string) (ledger.Stamp, error) {
	if sequence == "" {
		return ledger.Stamp{}, nil
	}
	colon := strings.LastIndexByte(sequence, ':')
	number, err := strconv.ParseUint(sequence[colon+1:], 10, 64)
	if colon < 1 || colon > ledger.MaxText || err != nil {
		return ledger.Stamp{}, fmt.Errorf("a sequence is a caller's name of up to %d bytes, a colon and a number, as in scheduler:42", ledger.MaxText)
	}
	sum := sha256.Sum256([]byte(subject + "\x00" + sequence[:colon]))
	return ledger.Stamp{Caller: max(1, binary.BigEndian.Uint64(sum[:])), Sequence: number}, nil
}

func interpret(meeting string, request *protocol.Message) (q ledger.Question, yes bool, err error) {
	q = ledger.Question{Meeting: meeting, Participant: request.Participant}
	switch {
	case meeting == "" || len(meeting) > ledger.MaxText:
		return q, false, fmt.Errorf("a meeting's name has 1 to %d bytes", ledger.MaxText)
	case len(request.Name) > ledger.MaxText:
		return q, false, fmt.Errorf("a participant's name has at most %d bytes", ledger.MaxText)
	}
	switch request.Type {
	case protocol.EndMeeting:
		return ledger.Question{Meeting: meeting, Topic: ledger.Ended}, true, nil
	case protocol.PinFloor, protocol.UnpinFloor:
		return pinOf(meeting), request.Type == protocol.PinFloor, nil
	case protocol.SetScene:
		return pinOf(meeting), true, request.Scene.Check()
	case protocol.ClearScene:
		return pinOf(meeting), false, nil
	case protocol.GoBackstage, protocol.GoLive:
		return ledger.Question{Meeting: meeting, Topic: ledger.Backstage}, request.Type == protocol.GoBackstage, nil
	case protocol.StartRecording, protocol.StopRecording:
		return ledger.Question{Meeting: meeting, Topic: ledger.Recording}, request.Type == protocol.StartRecording, nil
	case DeleteRecording:
		return deletionOf(meeting, request.Participant), true, nil
	case PublishRecording, HideRecording:
		return published.of(meeting, request.Participant), request.Type == PublishRecording, checkRecordingID(request.Participant)
	case CutRecording:
		return edited.of(meeting, request.Participant), true, checkRecordingID(request.Participant)
	case FileEvent, UnfileEvent:
		return filingOf(meeting, request.Participant), request.Type == FileEvent, nil
	case protocol.SetEvent, SetAccess:
		return ledger.Question{Meeting: meeting, Topic: documentTopics[request.Type]}, request.Event != nil && !request.Event.Open, nil
	default:
		return interpretOnPerson(q, request)
	}
}

func interpretOnPerson(q ledger.Question, request *protocol.Message) (_ ledger.Question, yes bool, err error) {
	if q.Participant == "" && request.Type != protocol.LowerHand || len(q.Participant) > ledger.MaxText {
		return q, false, fmt.Errorf("name a participant, in 1 to %d bytes", ledger.MaxText)
	}
	switch request.Type {
	case protocol.LowerHand:
		q.Topic = ledger.HandLowered
		return q, true, nil
	case protocol.Remove, protocol.Readmit:
		q.Topic = ledger.Removed
		return q, request.Type == protocol.Remove, nil
	case protocol.SetRole:
		q.Topic = ledger.OnStage
		if request.Role != protocol.Speaker && request.Role != protocol.Guest && request.Role != protocol.Audience {
			err = errors.New("the role must be speaker, guest or audience; only a token makes a host")
		}
		return q, request.Role.MaySend(), err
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
