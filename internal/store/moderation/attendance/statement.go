package attendance

import (
	"errors"
	"slices"

	"trunkline/internal/base/tagged"
	"trunkline/internal/store/quorum"
	"trunkline/protocol"
)

// The fields of a page, and of an entry on it.
const (
	tagMeeting tagged.Tag = 1 + iota
	tagVersion
	tagHands
	tagPage
	tagPages
	tagEntry
	tagCutoff // in place of all but tagMeeting
)

const (
	tagParticipant tagged.Tag = 1 + iota
	tagName
	tagRole
	tagRaisedAt
	tagSince
	tagMuted
	tagInvitedToSpeak
)

const (
	// pageBytes leaves room in a datagram for a page's other fields, with the longest name of a meeting.
	pageBytes = quorum.MaxPacket - 180
	// entryBytes is the most that an entry takes beside its texts.
	entryBytes = 31
	// mostPages is beyond what a statement of the longest names needs.
	mostPages = 256
	mostHands = 1 << 24
)

var errMalformed = errors.New("a malformed page of attendance")

// statement is all that one relay says of a meeting.
type statement struct {
	version uint64
	hands   int // how many are raised, named or not
	entries []entry
}

func (e *entry) size() int { return len(e.Participant) + len(e.Name) + len(e.Role) + entryBytes }

// pages encodes a statement, as at least one datagram.
func (s *statement) pages(meeting string) [][]byte {
	pages, used := []tagged.Writer{nil}, 0
	for _, e := range s.entries {
		used += e.size()
		if used > pageBytes {
			pages, used = append(pages, nil), e.size()
		}
		item := tagged.Writer(nil).Text(tagParticipant, e.Participant).Text(tagName, e.Name).Text(tagRole, string(e.Role)).Bool(tagInvitedToSpeak, e.InvitedToSpeak)
		pages[len(pages)-1] = pages[len(pages)-1].Item(tagEntry, item.Uint(tagRaisedAt, e.RaisedAt).Uint(tagSince, e.since).Uint(tagMuted, uint64(e.Muted)))
	}
	packets := make([][]byte, len(pages))
	for i, w := range pages {
		packets[i] = w.Text(tagMeeting, meeting).Uint(tagVersion, s.version).Uint(tagHands, uint64(s.hands)).
			Uint(tagPage, uint64(i)).Uint(tagPages, uint64(len(pages)))
	}
	return packets
}

// page is a part of a statement.
type page struct {
	statement
	meeting      string
	index, count int
	cutoff       uint64 // if it is one, and no page
}

func parsePage(packet []byte) (*page, error) {
	f, ok := tagged.Parse(packet)
	if ok && f.Has(tagCutoff) {
		return &page{meeting: f.Text(tagMeeting), cutoff: max(1, f.Uint(tagCutoff))}, nil
	}
	if !ok || f.Uint(tagPages) > mostPages || f.Uint(tagPage) >= f.Uint(tagPages) || f.Uint(tagHands) > mostHands {
		return nil, errMalformed
	}
	p := &page{meeting: f.Text(tagMeeting), index: int(f.Uint(tagPage)), count: int(f.Uint(tagPages))}
	p.version, p.hands = f.Uint(tagVersion), int(f.Uint(tagHands))
	for item := range f.Messages(tagEntry) {
		who := Attendee{Participant: item.Text(tagParticipant), Name: item.Text(tagName), Role: protocol.Role(item.Text(tagRole)), Raised: item.Has(tagRaisedAt)}
		who.RaisedAt, who.Muted, who.InvitedToSpeak = item.Uint(tagRaisedAt), uint8(item.Uint(tagMuted)), item.Bool(tagInvitedToSpeak)
		p.entries = append(p.entries, entry{Attendee: who, since: item.Uint(tagSince)})
	}
	return p, nil
}

// binder gathers the pages of a relay's newest statement. A repeat of that statement fills the gaps.
type binder struct {
	version uint64
	pages   []*page
}

// add returns the statement, if this page belongs to one that is now whole.
func (b *binder) add(p *page) *statement {
	if p.version < b.version {
		return nil
	}
	if p.version > b.version || len(b.pages) != p.count {
		*b = binder{p.version, make([]*page, p.count)}
	}
	b.pages[p.index] = p
	if slices.Contains(b.pages, nil) {
		return nil
	}
	whole := &statement{version: p.version, hands: p.hands}
	for _, each := range b.pages {
		whole.entries = append(whole.entries, each.entries...)
	}
	clear(b.pages)
	return whole
}
