package visits

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

// A client whose own line works has left a failed relay within failoverSpan.
const failoverSpan = 3 * time.Second

// visit is one connection's part of a record. Its Tracker's lock guards it.
type visit struct {
	tracker     *Tracker
	session     [16]byte
	incarnation uint32
	serial      uint64
	address     string
	part
	inherited    Record // the troubles of earlier connections
	previousName string // looked up at once, since the relay may be taken out of the file
	rebegin      func(time.Time)

	stay        Stay
	openedAt    time.Time // only its monotonic reading counts
	connectedAt time.Time
	fresh       bool // it has connected since it was last swept
	open        map[inspect.Symptom]Spell
	held        []heldSpell
	notedAt     time.Time
	frozenTo    time.Time // as far as freezes have been counted
	unheardFrom time.Time // zero while the client is heard
	closed      bool
	lineLost    bool // it closed while the client was not heard
	closedAt    time.Time
	// dueAt is when it is written, if no other relay has claimed it by then.
	dueAt time.Time
	// asking says that Previous is being asked, and asked that it has been.
	asking, asked bool
	// refused says that Previous has nothing, and given that the next relay has been sent this part.
	refused, given bool
	followed       bool
	tooLate        bool
}

// part is a record so far, as one relay hands it to the next.
type part struct {
	Record
	// Previous has what came before, or is zero.
	Previous cluster.RelayID `json:"previous,omitempty"`
	// GivenAt is the giver's clock, and Written says that the visit up to Joined is in a log already.
	GivenAt time.Time `json:"given_at,omitzero"`
	Written bool      `json:"written,omitempty"`
	// Unheard says that its last stay ended as the client fell silent, on a relay that ran on.
	Unheard bool `json:"unheard,omitempty"`
}

// skew is the least by which the giver's clock must be ahead, if it answered between two times of this relay's.
func (p *part) skew(sent, received time.Time) time.Duration {
	if p.GivenAt.IsZero() {
		return 0
	}
	return min(0, p.GivenAt.Sub(sent)) + max(0, p.GivenAt.Sub(received))
}

// dateOf counts on from the visit's one reading of the wall clock, so setting that clock changes no duration.
func (v *visit) dateOf(at time.Time) time.Time {
	return v.stay.From.Add(at.Sub(v.openedAt)).Truncate(time.Millisecond)
}

func (v *visit) now() time.Time { return v.dateOf(time.Now()) }

func newVisit(b *Tracker, a inspect.Arrival) *visit {
	v := &visit{tracker: b, session: a.Session, incarnation: a.Incarnation, address: a.Address, stay: Stay{Relay: b.config.Name, Office: a.Office, From: b.now()}, openedAt: time.Now(), rebegin: a.Rebegin}
	v.part = part{Record: Record{
		ID: fmt.Sprintf("%x", a.Session), Meeting: a.Meeting, Participant: a.Participant, Name: a.Name, Role: a.Role,
		Joined: a.Began.UTC().Truncate(time.Millisecond), Spells: []Spell{},
	}}
	v.setPrevious(a.Previous)
	return v
}

func (v *visit) setPrevious(id cluster.RelayID) {
	relay, _ := v.tracker.config.Layout().Find(id)
	v.Previous, v.previousName = id, relay.Name
}

// Connected implements inspect.Diary. Only now is it sure that the client has not given this connection up.
func (v *visit) Connected() {
	v.tracker.mu.Lock()
	defer v.tracker.mu.Unlock()
	v.connectedAt, v.fresh = v.now(), true
	if v.Previous != 0 {
		v.tracker.watch(v)
	}
}

// TooLate implements inspect.Diary.
func (v *visit) TooLate() {
	v.tracker.mu.Lock()
	defer v.tracker.mu.Unlock()
	v.tooLate = true
}

// hasRecord is false of a try that came to nothing or came too late, unless it has claimed an earlier stay.
func (v *visit) hasRecord() bool { return len(v.Stays) > 1 || len(v.Stays) == 1 && !v.tooLate }

// Troubled implements inspect.Diary.
func (v *visit) Troubled(troubles []inspect.Trouble) {
	v.tracker.mu.Lock()
	defer v.tracker.mu.Unlock()
	if !v.closed {
		v.note(v.now(), troubles)
		v.settleHeld(v.tracker.config.ResumeSpan)
	}
}

// note ends the spells that are over, and begins those that are new.
func (v *visit) note(at time.Time, troubles []inspect.Trouble) {
	var frozen, downgraded bool
	var over []Spell
	for symptom, spell := range v.open {
		frozen, downgraded = frozen || symptom.Frozen, downgraded || !symptom.Frozen
		if !slices.ContainsFunc(troubles, func(t inspect.Trouble) bool { return t.Symptom == symptom }) {
			spell.To, spell.Seconds = at, at.Sub(spell.From).Seconds()
			if !v.hold(spell) {
				over = append(over, spell)
			}
			delete(v.open, symptom)
		}
	}
	v.addSpells(over...)
	since := at // of the freezes that were only now noticed
	v.unheardFrom = time.Time{}
	for _, t := range troubles {
		if t.Reason == inspect.Unheard {
			v.unheardFrom = at.Add(-t.For).Truncate(time.Millisecond)
			continue
		}
		if _, known := v.open[t.Symptom]; known {
			continue
		}
		spell := Spell{Kind: "downgrade", Of: "tile", Reason: t.Reason, From: at, Count: 1, Sender: t.Sender, Loss: round(t.Loss), Capacity: t.Capacity}
		if t.Stage {
			spell.Of = "stage"
		}
		if t.Frozen {
			spell.Kind = "freeze"
		}
		if !frozen { // or that time has been counted
			spell.From = at.Add(-min(t.For, at.Sub(v.frozenTo))).Truncate(time.Millisecond)
			since = slices.MinFunc([]time.Time{since, spell.From}, time.Time.Compare)
		}
		if v.open == nil {
			v.open = map[inspect.Symptom]Spell{}
		}
		v.open[t.Symptom] = spell
	}
	if frozen {
		since, v.frozenTo = v.notedAt, at
	}
	v.Frozen = round(v.Frozen + at.Sub(since).Seconds())
	if downgraded {
		v.Downgraded = round(v.Downgraded + at.Sub(v.notedAt).Seconds())
	}
	v.notedAt = at
}

// Closed implements inspect.Diary.
func (v *visit) Closed(why protocol.Reason, resumable bool) {
	v.tracker.mu.Lock()
	defer v.tracker.mu.Unlock()
	if v.closed {
		return
	}
	if v.idle() && (why == protocol.Removed || why == protocol.MeetingEnded || why == "" && !resumable) {
		v.connectedAt = v.now() // the visit ends here, though its media never came
	}
	switch {
	case why == protocol.Superseded:
		why = moved
	case !resumable:
		why = cmp.Or(why, left)
	}
	v.lineLost = resumable && why != moved && !v.unheardFrom.IsZero()
	v.close(cmp.Or(why, disconnected))
	if resumable {
		v.dueAt = v.dueAt.Add(v.tracker.config.ResumeSpan)
	} else if why != left { // a client that was moving is put out by its next relay too, whose claim may be on its way
		v.dueAt = v.dueAt.Add(claimPatience)
	}
	v.tracker.watch(v)
}

func (v *visit) close(why protocol.Reason) {
	at, unheardFrom := v.now(), v.unheardFrom
	v.note(at, nil)
	v.settleHeld(0)
	if wait := at.Sub(v.stay.From); v.connectedAt.IsZero() && !v.idle() && wait > 0 {
		v.Frozen = round(v.Frozen + wait.Seconds())
		v.addSpells(Spell{Kind: "freeze", Of: "stage", Reason: inspect.MediaBlocked, From: v.stay.From, To: at, Count: 1, Seconds: wait.Seconds()})
	}
	v.closed, v.closedAt, v.dueAt, v.Left, v.stay.To, v.stay.End = true, at, at, at, at, why
	if !v.idle() {
		v.AddStay(v.stay)
		if !unheardFrom.IsZero() { // even a leave may have waited out a pause or a cut
			v.endAt(unheardFrom)
			v.Unheard = true
		}
		if pausedAt := v.tracker.pauses.recent(); why != present && pausedAt.After(v.openedAt) {
			v.endAt(v.dateOf(pausedAt))
			v.Unheard = false
		}
	}
}

// idle says that it was a try to resume that came to nothing. That is no stay.
func (v *visit) idle() bool { return v.connectedAt.IsZero() && v.incarnation > 1 }

// follow takes in the part before, and counts any time between the two as a freeze. The giver's clock is ahead by skew.
func (v *visit) follow(earlier *part, skew time.Duration) {
	v.setPrevious(earlier.Previous)
	v.asked = false
	if len(earlier.Stays) == 0 && !earlier.Written {
		return
	}
	earlier.shift(-skew)
	reason := inspect.Reconnecting // of the gap
	for i := range earlier.Spells {
		if earlier.Spells[i].Reason == inspect.MediaBlocked { // it has come up here
			earlier.Spells[i].Reason, reason = inspect.Connecting, inspect.Connecting
		}
	}
	if len(earlier.Stays) > 0 {
		earlier.endAt(v.connectedAt) // a relay that was paused notices late
		v.Joined = earlier.Joined
		v.prepend(&earlier.Record)
		v.inherit(&earlier.Record)
	}
	if earlier.Written {
		v.Written, v.Joined = true, earlier.Joined
		if v.rebegin != nil {
			v.rebegin(v.Joined)
		}
	}
	if gap := v.connectedAt.Sub(earlier.Left); gap > 0 && !v.followed {
		v.Frozen = round(v.Frozen + gap.Seconds())
		if reason == inspect.Reconnecting && earlier.Unheard && gap > failoverSpan && v.now().Sub(v.connectedAt) < claimPatience { // a relay that answers late was itself cut off
			reason = inspect.LastMileSilent
		}
		v.addSpells(Spell{Kind: "freeze", Of: "stage", Reason: reason, From: v.connectedAt.Add(-gap), To: v.connectedAt, Count: 1, Seconds: gap.Seconds()})
	}
	v.followed = true
}

// give returns a copy for the next relay, whose client has left this one even if that has not noticed yet.
func (v *visit) give() part {
	if !v.closed {
		v.close(moved)
		v.tracker.watch(v)
	}
	v.given, v.dueAt = true, v.closedAt.Add(v.tracker.config.ResumeSpan)
	given := v.part
	given.GivenAt = v.now()
	given.Stays, given.Spells = slices.Clone(v.Stays), slices.Clone(v.Spells)
	return given
}

// finish returns the record, with a stay for the relay whose part has not come.
func (v *visit) finish() Record {
	if v.Previous != 0 {
		v.prepend(&Record{Joined: v.Joined, Stays: []Stay{{Relay: v.previousName, To: v.Stays[0].From, End: Unreported}}})
	}
	v.Seconds = v.Left.Sub(v.Joined).Seconds()
	return v.Record
}
