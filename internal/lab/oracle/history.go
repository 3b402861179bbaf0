package oracle

import (
	"fmt"
	"time"
)

// History is all that users did and were told about one name of a meeting. Times count from the start of the run.
type History struct {
	Decisions []Decision
	Readings  []Reading
	Posts     []Post
	Changes   []Change
	Votes     []Vote
	Lists     []List
	Sightings []Sighting
	Views     []View
	Sounds    []Sound
	Listings  []Listing
	Playbacks []Playback
	// Remains are what the disks and the bucket held once all had settled.
	Remains []Remnant
	// Faults has when relays were down or apart, or recovering from that. Lossy says that packets could be lost at any time.
	Faults []Span
	Lossy  bool
	// OnlyCopies has the texts that were on one disk and nowhere else, when that was rolled back unseen to before them.
	OnlyCopies []string
}

// Span is a stretch of time.
type Span struct{ From, To time.Duration }

// Outcome is what a caller was told.
type Outcome string

// The outcomes.
const (
	Done Outcome = "done"
	// Refused is not done, and never will be. So is Changed, for a version that was out of date.
	Refused Outcome = "refused"
	Changed Outcome = "changed"
	// Unknown may take effect at any later time.
	Unknown Outcome = "unknown"
)

// Call is a request and its reply. It spans all repeats.
type Call struct {
	By, Relay string
	From, To  time.Duration
	// Token is when the caller's was issued, or zero at the API.
	Token    time.Duration `json:",omitempty"`
	Outcome  Outcome
	Repeated bool   `json:",omitempty"`
	Reply    string `json:",omitempty"`
}

func (c Call) describe(format string, values ...any) string {
	return fmt.Sprintf("%.3f to %.3f s, %s at %s: %s: %s %s", c.From.Seconds(), c.To.Seconds(), c.By, c.Relay, fmt.Sprintf(format, values...), c.Outcome, c.Reply)
}

func (c Call) doneBefore(t time.Duration) bool { return c.Outcome == Done && c.To < t }

// mayActBefore reports whether it can have taken effect by a time.
func (c Call) mayActBefore(t time.Duration) bool {
	return (c.Outcome == Done || c.Outcome == Unknown) && c.From <= t
}

func (c Call) mayActWithin(from, to time.Duration) bool {
	return c.mayActBefore(to) && !c.doneBefore(from)
}

// Register is what a decision changes. Its value is empty at first.
type Register string

// The registers of a meeting. An Ending empties all others but the Event.
const (
	Ending    Register = "ending"
	Event     Register = "event"
	Backstage Register = "backstage"
	Recording Register = "recording"
	// Scene is empty, or the names of those who are on air with a space between each two.
	Scene Register = "scene"
)

// Muted and the next two are a participant's registers.
func Muted(who string) Register { return Register("muted/" + who) }

// Removed is Yes or empty, as Muted, Backstage and Recording are.
func Removed(who string) Register { return Register("removed/" + who) }

// Role is empty, or a role's name.
func Role(who string) Register { return Register("role/" + who) }

// Yes is a register's value.
const Yes = "yes"

// Decision sets a register.
type Decision struct {
	Call
	Register Register
	Value    string
	// Deletes is the id of a recording, which this stops if it is live.
	Deletes string `json:",omitempty"`
	// IfMatch and Version, the reply's ETag, may be nil.
	IfMatch, Version *uint64
	// Everywhere says that the reply named no relay as unreached.
	Everywhere bool
}

func (d Decision) String() string {
	return d.describe("set %s to %q%s%s%s", d.Register, d.Value+d.Deletes, versionText(" if at", d.IfMatch), versionText(", version", d.Version), tokenText(d.Token))
}

// Reading is a register's value. A Partial one has said that it may be out of date.
type Reading struct {
	Call
	Register Register
	Value    string
	Version  *uint64
	Partial  bool
}

func (r Reading) String() string {
	return r.describe("read %s as %q%s, partial %t", r.Register, r.Value, versionText(", version", r.Version), r.Partial)
}

func versionText(what string, version *uint64) string {
	if version == nil {
		return ""
	}
	return fmt.Sprint(what, " ", *version)
}

func tokenText(issued time.Duration) string {
	if issued == 0 {
		return ""
	}
	return fmt.Sprintf(", with a token of %.3f s", issued.Seconds())
}

// Post is an item, with a Text that no other has.
type Post struct {
	Call
	Kind, Text string
}

func (p Post) String() string {
	return p.describe("post the %s %s%s", p.Kind, p.Text, tokenText(p.Token))
}

// Change closes or deletes the item with a Text. With no Text it erases all.
type Change struct {
	Call
	Text    string
	Deletes bool
}

func (c Change) String() string {
	return c.describe("change the item %q, deleting %t", c.Text, c.Deletes)
}

// Vote is in a poll in which each voter has Options of their own, counted from 1. A Choice of zero takes it back.
type Vote struct {
	Call
	Poll    string
	Options []int
	Choice  int
}

func (v Vote) String() string { return v.describe("vote %d in %s", v.Choice, v.Poll) }

// List is an export of every generation's items. A Partial one has said that it may lack some.
type List struct {
	Call
	Items   []Item
	Partial bool
	// Sheet says that it was a spreadsheet, whose items have only their Text.
	Sheet bool
}

func (l List) String() string { return l.describe("list %v, partial %t", l.Items, l.Partial) }

// Item is in a List.
type Item struct {
	Text       string
	Generation uint64
	Votes      []int
}

// Sighting is an item that a client was shown.
type Sighting struct {
	By, Text string
	// Token is when the client's was issued, and Dated is what that says, in whole seconds.
	Token, Dated, At time.Duration
}

// View saves the view of a Version in a Session, or if it Resumes, is told which one was saved.
type View struct {
	Call
	Session int
	Resumes bool
	Version uint64
	// Ended says that the session was no more.
	Ended bool
}

func (v View) String() string {
	return v.describe("session %d, resuming %t, view %d", v.Session, v.Resumes, v.Version)
}

// SoundSpan is how long a Sound plays.
const SoundSpan = 60 * time.Millisecond

// Sound is one packet of speech, with a Text that no other has.
type Sound struct {
	Who, Text string
	At        time.Duration
	// Recording and Backstage are what its speaker had been told by then.
	Recording string `json:",omitempty"`
	Backstage bool   `json:",omitempty"`
	// HeardOn is the relay of the first in the audience to hear it, or empty.
	HeardOn string
}

// Listing names a meeting's recordings. A Partial one has said that it may lack some.
type Listing struct {
	Call
	IDs     []string
	Partial bool
}

func (l Listing) String() string {
	return l.describe("list the recordings %v, partial %t", l.IDs, l.Partial)
}

// Playback is a recording with all its pieces, or else the answer that it is Gone.
type Playback struct {
	Call
	ID, State string
	Gone      bool
	Started   time.Duration
	Sounds    []string
	// Lacks has the spans that it names as missing, interrupted or unheard.
	Lacks []Span
	// Minority says that half of the relays or more were named as unreached, just before or after.
	Minority bool
}

func (p Playback) String() string {
	return p.describe("play %s of %.3f s, %s, with %d sounds, lacking %v", p.ID, p.Started.Seconds(), p.State, len(p.Sounds), p.Lacks)
}

// Remnant is a file or an object, with the texts of the posts and sounds that are in it.
type Remnant struct {
	Path  string
	Texts []string
}
