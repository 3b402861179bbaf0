package ledger

import "strings"

// guestMark begins the value of a ruling on OnStage that makes a guest. A token's name has no control character.
const guestMark = "\x01"

// GuestNamed is the value of such a ruling.
func GuestNamed(name string) string {
	return guestMark + strings.ToValidUTF8(name[:min(len(name), MaxText-len(guestMark))], "")
}

// Guest reports whether a ruling puts somebody on stage as a guest, and not as a speaker.
func (r *Ruling) Guest() bool {
	return r.Topic == OnStage && r.Yes && strings.HasPrefix(r.Value, guestMark)
}

// Name is what the participant was called, if the host said.
func (r *Ruling) Name() string { return strings.TrimPrefix(r.Value, guestMark) }

// valueAfter keeps the participant's name from an earlier ruling, if the write has none.
func (w Write) valueAfter(earlier Ruling) string {
	switch w.Value {
	case "":
		return earlier.Name()
	case guestMark:
		return GuestNamed(earlier.Name())
	}
	return w.Value
}

func (w Write) guest() bool {
	return (&Ruling{Question: w.Question, Yes: w.Yes, Value: w.Value}).Guest()
}
