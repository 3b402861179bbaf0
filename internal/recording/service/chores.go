package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/config/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/recording/replica"
)

const (
	// settle is how long after its time a live piece is compared with the other copies'. By then its neighbours are saved too.
	settle = 2*recording.PieceSpan + lateness
	// A relay fetches parallel pieces of one copy at a time.
	parallel = 4
	// shift bounds one round of chores, so that the next goes by fresh news.
	shift = time.Minute
	// standIn is how long a new recorder leaves the past to two others that have it. Most faults are over by then.
	standIn = 15 * time.Second
	// longestWait is how long a copy that lacks the start waits for relays that may have it.
	longestWait = 10 * time.Minute
)

// chores is a holder's work on the disk and the network. One round runs at a time, and owns readers and upload meanwhile.
type chores struct {
	busy    bool
	cancel  context.CancelFunc
	beganAt time.Time
	failed  bool
	// inBucket is the last Meta of which the bucket had everything.
	inBucket *replica.Meta
	warnedAt time.Time

	readers map[cluster.RelayID]*reader
	upload  *bucket.Upload
}

// reader follows another holder's copy.
type reader struct {
	cursor  replica.Cursor
	digest  uint64
	unseen  recording.Manifest // that has not been compared with this copy
	settled bool               // Taken has been set to a digest
}

// plan is what a round goes by.
type plan struct {
	held     *replica.Replica
	rank     int
	sources  []source
	until    time.Duration // on the recording's clock
	standsIn bool
	mayEnd   bool
	readyFor time.Duration
}

type source struct {
	cluster.Relay
	status
}

func (c *chores) behind() bool { return c.failed || c.busy && time.Since(c.beganAt) > settle }

func (c *chores) stored(meta replica.Meta) bool {
	return c.inBucket != nil && c.inBucket.Digest == meta.Digest && c.inBucket.End == meta.End
}

func (j *job) startChores(ctx context.Context, reach *reach) {
	c, p := &j.chores, plan{held: j.held.Load(), rank: j.rank(j.Self), readyFor: time.Since(j.changedAt)}
	if p.held == nil || c.busy || time.Since(c.beganAt) < briskly*3/4 {
		return
	}
	own := j.status()
	p.until = own.Meta.End.Time()
	if own.Running > 0 {
		p.until = own.Clock - settle
	}
	for _, relay := range j.holders(reach) {
		p.sources = append(p.sources, source{relay, j.peers[relay.ID].status})
	}
	self, _ := reach.layout.Find(j.Self)
	slices.SortStableFunc(p.sources, func(a, b source) int {
		return cmp.Or(last(a.Unfit, b.Unfit), last(a.Region != self.Region, b.Region != self.Region))
	})
	whole := slices.DeleteFunc(slices.Clone(p.sources), func(s source) bool { return !s.Meta.FromStart || s.Unfit || s.Dropping })
	p.standsIn = j.live.Load() && !own.Meta.FromStart && len(whole) >= 2 && time.Since(j.chosenAt) < standIn
	p.mayEnd = own.Meta.State == recording.Finishing && j.heardAll(reach) &&
		!slices.ContainsFunc(p.sources, func(s source) bool { return s.Meta.State == recording.Live && !s.Unfit }) &&
		(own.Meta.FromStart || reach.missing() == 0 || p.readyFor > longestWait)
	ctx, c.cancel = context.WithTimeout(ctx, shift)
	c.busy, c.beganAt = true, time.Now()
	j.running.Go(func() {
		failed := j.repair(ctx, p)
		inBucket, err := j.store(ctx, p)
		j.announce(ctx, p, inBucket != nil, err != nil)
		err = cmp.Or(p.held.Save(), err, failed)
		j.mu.Lock()
		defer j.mu.Unlock()
		if err != nil && ctx.Err() == nil && time.Since(c.warnedAt) > time.Minute {
			c.warnedAt = time.Now()
			j.Log.Warn("a recording was not copied, which is tried again", "meeting", j.info.Meeting, "recording", j.info.ID, "error", err)
		}
		c.cancel()
		c.busy, c.failed, c.inBucket = false, failed != nil, inBucket
	})
}

// last orders those for which something holds behind the rest.
func last(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// repair takes what a chosen copy lacks from the others. Once all have stopped, that makes it ready.
func (j *job) repair(ctx context.Context, p plan) (err error) {
	if p.rank < 0 || p.standsIn {
		return nil
	}
	for _, from := range p.sources {
		if !from.Unfit {
			err = cmp.Or(j.takeFrom(ctx, p, from), err)
			continue
		}
		brief, cancel := context.WithTimeout(ctx, overlap) // its disk may hang
		_ = j.takeFrom(brief, p, from)
		cancel()
	}
	if err == nil && p.mayEnd {
		p.held.Update(func(m *replica.Meta) {
			if m.State == recording.Finishing {
				m.State, m.FromStart = recording.Ready, true
			}
		})
	}
	if p.readyFor > absence && p.held.Meta().State == recording.Ready && j.Bucket == nil {
		p.held.Unload()
	}
	return err
}

func (j *job) takeFrom(ctx context.Context, p plan, from source) error {
	c, taken := &j.chores, p.held.Meta().Taken[from.ID]
	if taken == from.Meta.Digest {
		return nil
	}
	if c.readers == nil {
		c.readers = map[cluster.RelayID]*reader{}
	}
	if r := c.readers[from.ID]; r == nil || r.settled && taken == 0 { // this copy has lost a piece
		c.readers[from.ID] = new(reader)
	}
	r := c.readers[from.ID]
	if r.digest != from.Meta.Digest {
		changes, err := j.fetchChanges(ctx, from.ID, j.info.ID, r.cursor)
		if err != nil {
			return err
		}
		r.unseen, r.cursor, r.digest = follow(r.unseen, r.cursor, changes), changes.Cursor, changes.Digest
	}
	if err := j.takePieces(ctx, p, from, r); err != nil {
		return err
	}
	p.held.Update(func(m *replica.Meta) {
		m.FromStart = m.FromStart || from.Meta.FromStart
		r.settled = true
		switch {
		case m.Taken[from.ID] != taken: // it has lost a piece meanwhile
		case len(r.unseen) == 0 || p.until == m.End.Time():
			m.SetTaken(from.ID, r.digest)
		case taken == 0:
			m.SetTaken(from.ID, someTaken)
		}
	})
	return nil
}

// someTaken is in place of a digest while a live copy has all of another but the last few seconds.
const someTaken = 1

// follow applies the changes since a cursor.
func follow(pieces recording.Manifest, since replica.Cursor, changes replica.Changes) recording.Manifest {
	if changes.Cursor.Epoch != since.Epoch {
		return changes.Pieces
	}
	for _, s := range changes.Pieces {
		pieces.Put(s)
	}
	return pieces
}

func (j *job) takePieces(ctx context.Context, p plan, from source, r *reader) error {
	for {
		var wanted []request
		seen := 0
		for ; seen < len(r.unseen) && len(wanted) < parallel && recording.StartOf(r.unseen[seen].Window) < p.until; seen++ {
			if spans, lacks, err := p.held.Lacks(r.unseen[seen]); err != nil {
				return err
			} else if lacks {
				wanted = append(wanted, excerptOf(j.info.ID, r.unseen[seen].Window, spans))
			}
		}
		if seen == 0 {
			return nil
		}
		samples, err := j.fetchAll(ctx, from, wanted)
		for i := 0; err == nil && i < len(wanted); i++ {
			err = p.held.Add(*wanted[i].Window, samples[i])
		}
		if err != nil {
			return err
		}
		r.unseen = slices.Clone(r.unseen[seen:])
	}
}

// fetchAll takes turns with the other finished recordings, of which a lost disk can leave hundreds to copy.
func (j *job) fetchAll(ctx context.Context, from source, wanted []request) ([][]recording.Sample, error) {
	if from.Meta.State == recording.Ready && len(wanted) > 0 {
		if err := j.copying.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer j.copying.Release(1)
	}
	var fetches errgroup.Group
	samples := make([][]recording.Sample, len(wanted))
	for i := range wanted {
		fetches.Go(func() (err error) {
			piece, unread := j.fetch(ctx, from.ID, wanted[i])
			samples[i], err = recording.Parse(piece)
			return cmp.Or(unread, err)
		})
	}
	return samples, fetches.Wait()
}

// store has the first holder put the recording into the bucket. It gives the Meta of which the bucket has everything, or nil.
func (j *job) store(ctx context.Context, p plan) (*replica.Meta, error) {
	meta, c := p.held.Meta(), &j.chores
	if j.Bucket == nil || meta.State == recording.Live && p.rank != 0 {
		return nil, nil
	}
	if c.upload == nil {
		c.upload = j.Bucket.Upload(j.info, p.held.Piece)
	}
	own, err := p.held.Changes(replica.Cursor{})
	done := false
	switch {
	case err != nil:
	case meta.State == recording.Live:
		brief, cancel := context.WithTimeout(ctx, overlap) // repairs come first
		defer cancel()
		err = c.upload.Ahead(brief, slices.DeleteFunc(own.Pieces, func(s recording.Summary) bool { return recording.StartOf(s.Window) > p.until-settle }))
	case meta.State == recording.Ready && p.rank == 0:
		err = c.upload.Finish(ctx, own.Pieces, meta.End.Time())
		done = err == nil
	case meta.State == recording.Ready || p.rank < 0:
		done, err = c.upload.Done(ctx, own.Pieces, meta.End.Time())
	}
	if !done {
		return nil, err
	}
	return &meta, nil
}

// announce has the first holder tell the webhook. It waits for the bucket, unless that fails.
func (j *job) announce(ctx context.Context, p plan, inBucket, bucketFails bool) {
	_ = p.held.Save() // for its totals; the caller saves again
	meta := p.held.Meta()
	if p.rank != 0 || meta.State != recording.Ready || meta.Announced || j.Bucket != nil && !inBucket && !bucketFails {
		return
	}
	meta.InBucket = inBucket
	if j.Announce == nil || j.Announce(ctx, meta.Info) {
		j.Log.Info("a recording is ready", "meeting", meta.Meeting, "recording", meta.ID, "duration", meta.Duration, "bytes", meta.Bytes)
		p.held.Update(func(m *replica.Meta) { m.Announced = true })
	}
}
