package witness

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

// Each word of a script is a packet: its slot, then its source and origin or else "pad". The lab drops one that
// ends in "?", and the client reports its number. One that ends in "!" is overtaken, and comes last. One that ends in "<" comes
// just after its slot's next packet. One that begins with "~" leaves its number out, and the client reports that too.
func TestADropExcusesOnlyTheRepairOfAPacketThatItMayHaveBeen(t *testing.T) {
	for name, test := range map[string]struct{ script, excused, blamed string }{
		"left out, while another slot drops":      {"1a1 2b1 2b2? 2b3 1a3", "b2", "a1 a2 b1 b3"},
		"left out, after a drop":                  {"1a1 1a2? 1a3 1a5", "a2", "a3 a4"},
		"left out, beside one that is overtaken":  {"1a1 1a2! 1a4 2b1 2b2? 2b3", "b2", "a2 a3"},
		"left out, beside overtaken padding":      {"1a1 1pad! 1a3 2b1 2b2? 2b3", "b2", "a2"},
		"dropped, beside one that is overtaken":   {"1a1 1a2! 1a3? 1a4", "a3", "a1 a2 a4"},
		"before the start":                        {"1a9 2b9 2b10? 2b11", "b10", "a1 a8 b8"},
		"before the start, in a slot that played": {"1a1 2b1 2b2? 2b3 1c9", "b2", "c1 c8"},
		"before the start, after padding":         {"1a1 1a2? 2pad 2b9 1a3", "a2", "b1 b8"},
		"the start, ahead of padding":             {"1a1 2b8? 2pad 2b9", "b8", "a1 b9"},
		"at a change of source":                   {"1a1 1pad 1a2? 1b8? 1pad 1b9 1a9", "a2 b8", "a1 b9 a9"},
		"over a time off screen":                  {"1a1 1b1 1b2? 1b3 1a20", "b2", "a2 a10 a19"},
		"back on screen at once":                  {"1a1 1b1? 1b2 1a2 1a3", "b1", "a2 a3"},
		"before a move to another slot":           {"1a1 2b1 1a2? 1b2? 2a3 1pad", "a2", "a1 a3"},
		"the start, after padding":                {"1pad 1a5? 1a8? 1a9", "a5 a8", "a9"},
		"delivered, behind its slot's padding":    {"2b1 2b2? 2b3 1a5< 1pad 1a6 1a7? 1a8", "a7 b2", "a5"},
		"delivered, between drops":                {"1pad 1a4? 1a5< 1a6? 1pad 1a7", "a4 a6", "a5"},
		"before the start, after an overtaking":   {"2b1 2b2! 2b3 1a9 2b4? 2b5", "b4", "a1 a8"},
		"a move into a slot with an older gap":    {"2b1 2b2? 2pad 1a1 2a3", "b2", "a2"},
		"a move out of a slot with a later gap":   {"1a1 2a3 1pad 1b1? 1b2", "b1", "a2"},
		"delivered late, and its stream's last":   {"1a1 1a2< 1pad 2b1 2b2? 2b3", "b2", "a2"},
		"left out, before a late last packet":     {"1a1 1a3< 1pad 2b1 2b2? 2b3", "b2", "a2"},
		// Had the lab dropped a3 and the relay left out a2, the audit would have been given the same.
		"dropped or left out": {"1a1 1pad 1a2? 1pad 1a4", "a2 a3", "a1 a4"},
	} {
		for _, resent := range strings.Fields(test.excused) {
			t.Run(name+"/"+resent, func(t *testing.T) { repairAfter(t, test.script, resent).expect(audit.OrderedOnce) })
		}
		for _, resent := range strings.Fields(test.blamed) {
			t.Run(name+"/"+resent, func(t *testing.T) {
				repairAfter(t, test.script, resent).expect(audit.OrderedOnce, "without having asked")
			})
		}
	}
}

func TestADropMayBeReportedAfterASecondSpellOfNoNumbers(t *testing.T) {
	repairAfter(t, "1a1 2b1 1a2? ~2b2 2b3 ~1a3 1a4 2b4", "a2").expect(audit.OrderedOnce)
}

func TestTheRepairOfWhatTheLabDroppedIsNeverBlamed(t *testing.T) {
	known.Bug(t, "bug-the-lab-blames-a-repair", "without having asked", func(t *testing.T) {
		repairAfter(t, "1a1 2b1 2a2? 2b2 1a3 2b3", "a2").expect(audit.OrderedOnce)
	})
}

func repairAfter(t *testing.T, script, resent string) *rig {
	t.Helper()
	packet := func(word string) *Offer {
		if word == "pad" {
			return &Offer{At: at(2 * ms), RTP: true, Padded: true}
		}
		origin, err := strconv.ParseUint(word[1:], 10, 24)
		if err != nil {
			t.Fatal(err)
		}
		sent := offer(2*ms, stage, 0, uint32(origin))
		sent.Source += protocol.SourceID(word[0] - 'a')
		return sent
	}
	r := newRig(t, nil)
	m, seqs := NewLastMile(r.watch(stage), west1), map[byte]uint16{}
	m.LabDropped = func() bool { return true }
	var missed []uint16
	var overtaken []*Offer
	passed := map[byte]*Offer{}
	for i, word := range strings.Fields(script) {
		word, unnumbered := strings.CutPrefix(word, "~")
		sent := packet(strings.TrimRight(word[1:], "?!<"))
		seqs[word[0]]++
		sent.At = at(time.Duration(i+1) * time.Microsecond)
		sent.SSRC, sent.Seq, sent.Numbered, sent.Number = uint32(word[0]), seqs[word[0]], !unnumbered, uint16(i+1)
		if unnumbered || strings.HasSuffix(word, "?") {
			missed = append(missed, sent.Number)
		}
		switch word[len(word)-1] {
		case '?':
		case '!':
			overtaken = append(overtaken, sent)
		case '<':
			passed[word[0]] = sent
		default:
			m.Offered(sent)
			if late := passed[word[0]]; late != nil {
				m.Offered(late)
				delete(passed, word[0])
			}
		}
	}
	for _, late := range overtaken {
		m.Offered(late)
	}
	for _, number := range missed {
		m.Missed(at(2*ms), number)
	}
	again := packet(resent)
	again.Repair, again.SSRC = true, 77
	m.Offered(again)
	return r
}
