package service

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/mono"
)

// patience is how long a relay gets to answer. It allows a few tries across the world.
const patience = 1500 * time.Millisecond

var errNoCopy = errors.New("that relay no longer has this recording")

// question asks after one recording, or with no ID after all of a meeting. It is JSON, so that releases may differ in fields.
type question struct {
	recording.Info
	// Invites says that the asker has chosen this relay, and Holds that the asker has a copy.
	Invites bool `json:"invites,omitempty"`
	Holds   bool `json:"holds,omitempty"`
	// Begins says that the asker has only just started the recording.
	Begins bool `json:"begins,omitempty"`
	// Up makes it a greeting, from a relay that has run for so long.
	Up time.Duration `json:"up,omitempty"`
	outlets
}

// status is a relay's part in one recording. Its Meta is zero unless it holds a copy.
type status struct {
	Meta  replica.Meta `json:"meta,omitzero"`
	Unfit bool         `json:"unfit,omitempty"`
	// Running is for how long it has been recording, and Clock the recording's time.
	Running time.Duration `json:"running,omitempty"`
	Clock   time.Duration `json:"clock,omitempty"`
	// Empty is for how long its recorder has seen nobody.
	Empty time.Duration `json:"empty,omitempty"`
	// Saves says that it records, on a disk that works. Rolling is capture.Capture's.
	Saves   bool `json:"saves,omitempty"`
	Rolling bool `json:"rolling,omitempty"`
	// Behind says that it may lack much of what the others have.
	Behind bool `json:"behind,omitempty"`
	// DueBytes is the size of the part of a live copy that the others should have by now.
	DueBytes int64 `json:"due_bytes,omitempty"`
	// Unsaved has the windows that it has taken down, and that its failing disk holds up. Silent has those of them with no piece.
	Unsaved recording.Windows `json:"unsaved,omitempty"`
	Silent  recording.Windows `json:"silent,omitempty"`
	// Dropping says that nobody may rely on its copy.
	Dropping bool `json:"dropping,omitempty"`
	// The last status of an answer is the relay's own, and has the rest. Owes answers a greeting: a copy is yet to be made again.
	Owes bool `json:"owes,omitempty"`
	// Warm is the time since the cluster's cold start. Only a relay with a bucket tells it.
	Warm time.Duration `json:"warm_ns,omitempty"`
	outlets
}

func (s *status) holds() bool { return s.Meta.Since != 0 }

// request asks for sound, for a piece, or else for a copy's changes.
type request struct {
	ID     string `json:"id"`
	Window *int   `json:"window,omitempty"`
	// Hash, unless it is zero, is that of the only piece that will do.
	Hash uint64 `json:"hash,omitempty"`
	// Spans, if there are any, are all that is wanted of the piece.
	Spans []recording.Span `json:"spans,omitempty"`
	Since replica.Cursor   `json:"since,omitzero"`
	// Unsaved asks for the piece that waits for the disk.
	Unsaved bool `json:"unsaved,omitempty"`
	// Compares says that it is urgent, and asks for what the copy seeks too.
	Compares bool `json:"compares,omitempty"`
	// Sound is a backfill.Question. It comes with no ID, so a release that does not know it has no such copy.
	Sound []byte `json:"sound,omitempty"`
}

func isUrgent(text []byte) bool {
	var r request
	return json.Unmarshal(text, &r) == nil && r.Compares
}

// mostSpans fit a question.
const mostSpans = 10

func excerptOf(id string, window int, spans []recording.Span) request {
	if len(spans) > mostSpans {
		spans = nil
	}
	return request{ID: id, Window: &window, Spans: spans}
}

// ask gives at least one status.
func (s *Service) ask(ctx context.Context, to cluster.RelayID, q question) (statuses []status, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	q.outlets = s.ownOutlets()
	text, _ := json.Marshal(q) // of plain data
	if to == s.Self {
		text = s.answer(ctx, to, text)
	} else {
		text, err = s.inquiry.Ask(ctx, to, text)
	}
	err = cmp.Or(err, json.Unmarshal(text, &statuses))
	if len(statuses) > 0 {
		own := statuses[len(statuses)-1]
		s.noteOutlets(to, own.outlets)
		s.noteWarm(own.Warm)
	}
	return append(statuses, status{}), err
}

func (s *Service) answer(_ context.Context, from cluster.RelayID, text []byte) []byte {
	var q question
	_ = json.Unmarshal(text, &q) // what is malformed matches nothing
	s.noteOutlets(from, q.outlets)
	if _, valid := recording.ParseID(q.ID); valid && q.Invites {
		s.jobFor(q.Info, nil)
	}
	var statuses []status
	own := status{Unfit: s.unfit(), Warm: s.warm(), outlets: s.ownOutlets()}
	for _, j := range s.allJobs() {
		if q.Up > 0 && j.greeted(from, time.Now().Add(-q.Up)) {
			own.Owes = true
		}
		if j.info.Meeting == q.Meeting && (q.ID == "" || q.ID == j.info.ID) {
			statuses = append(statuses, j.asked(from, q))
		}
	}
	text, _ = json.Marshal(append(statuses, own)) // of plain data
	return text
}

func (s *Service) unfit() bool { return s.leaving.Load() || !s.disk.Fit() || s.Stranded() }

func (s *Service) fetch(ctx context.Context, from cluster.RelayID, r request) ([]byte, error) {
	text, _ := json.Marshal(r) // of plain data
	if from == s.Self {
		return s.serve(ctx, from, text)
	}
	ctx, cancel := s.whileInReach(ctx, from)
	defer cancel()
	go func() {
		defer cancel()
		for mono.Sleep(ctx, patience) {
			if _, err := s.ask(ctx, from, question{}); err != nil { // a piece may wait long behind media, but not for a relay that has gone
				return
			}
		}
	}()
	return s.transfer.Get(ctx, from, text)
}

// whileInReach ends a wait for a relay once there is no path to it.
func (s *Service) whileInReach(ctx context.Context, id cluster.RelayID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for mono.Sleep(ctx, briskly) {
			s.look()
			if !s.reach.Load().has(id) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

func (s *Service) fetchChanges(ctx context.Context, from cluster.RelayID, asked request) (replica.Changes, error) {
	data, err := s.fetch(ctx, from, asked)
	r := pack.NewReader(data)
	changes := replica.Changes{Cursor: replica.Cursor{Epoch: r.Uint64(), Count: r.Uint()}, Digest: r.Uint64(), Pieces: recording.ReadManifest(&r)}
	if r.More() {
		changes.Sought = recording.ReadManifest(&r)
	}
	return changes, cmp.Or(err, r.Err())
}

// serve gives up on a disk that hangs, so that the asker turns to another copy.
func (s *Service) serve(ctx context.Context, _ cluster.RelayID, text []byte) ([]byte, error) {
	var r request
	_ = json.Unmarshal(text, &r) // what is malformed matches nothing
	if r.Sound != nil {
		return s.ownSound.answer(r.Sound)
	}
	var answer []byte
	var unread error
	if err := s.unlessDiskHangs(ctx, func() { answer, unread = s.fromDisk(r) }); err != nil {
		return nil, err
	}
	return answer, unread
}

// unlessDiskHangs waits for some work. With an error, that is still under way.
func (s *Service) unlessDiskHangs(ctx context.Context, work func()) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(steadily):
			if err := s.disk.Failure(); errors.Is(err, replica.ErrHangs) {
				return err
			}
		}
	}
}

func (s *Service) fromDisk(r request) ([]byte, error) {
	var held *replica.Replica
	s.mu.Lock()
	j := s.jobs[r.ID]
	if j != nil {
		held = j.held.Load()
	}
	s.mu.Unlock()
	if held == nil {
		return nil, errNoCopy
	}
	defer func(losses int) {
		if held.Meta().Losses != losses {
			wake(j.woken)
		}
	}(held.Meta().Losses)
	if r.Window != nil && r.Unsaved {
		return j.unsaved.piece(*r.Window)
	}
	if r.Window != nil {
		piece, err := held.Piece(*r.Window)
		if summary, _ := recording.Summarize(*r.Window, piece); err == nil && r.Hash != 0 && r.Hash != summary.Hash {
			return nil, recording.ErrChanged
		}
		if err == nil && r.Spans != nil {
			piece = recording.Excerpt(piece, r.Spans)
		}
		return piece, err
	}
	c, err := held.Changes(r.Since)
	answer := c.Pieces.Append(pack.Writer{}.Uint64(c.Cursor.Epoch).Uint(c.Cursor.Count).Uint64(c.Digest))
	if r.Compares {
		answer = c.Sought.Append(answer)
	}
	return answer, err
}
