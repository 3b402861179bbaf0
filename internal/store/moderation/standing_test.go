package moderation

import (
	"reflect"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestALapsedRulingHoldsUntilItsOpposite(t *testing.T) {
	camera := []protocol.Kind{protocol.Camera}
	staged, sentBack := Standing{Role: protocol.Speaker, given: protocol.Speaker}, Standing{Role: protocol.Audience, SentBack: true, given: protocol.Audience}
	for _, c := range []struct{ before, now, want Standing }{
		{staged, Standing{Role: protocol.Audience}, staged},
		{sentBack, Standing{Role: protocol.Speaker}, sentBack},
		{sentBack, staged, staged},
		{sentBack, Standing{Role: protocol.Host}, Standing{Role: protocol.Host}},
		{Standing{Muted: camera}, Standing{}, Standing{Muted: camera}},
		{Standing{Muted: camera}, Standing{Unmuted: camera}, Standing{Unmuted: camera}},
	} {
		if got := c.now.Keeping(c.before); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%+v after %+v gives %+v", c.now, c.before, got)
		}
	}
}

func TestOnlyATokenThatCameBeforeAnEndingIsVoidedBeyondIt(t *testing.T) {
	after := func(seconds int) time.Time { return time.Unix(int64(2e9+seconds), 0) }
	ending := ledger.Ruling{Question: ledger.Question{Meeting: "m"}, Yes: true, At: ledger.DateOf(after(0))}
	for name, c := range map[string]struct {
		issued, shown int // seconds after the ending's date
		known         ledger.Date
		voided        bool
	}{
		"the issuer's clock is ahead": {3, -1, 0, true},
		"of the next meeting":         {3, 3, 0, false},
		"the ending is told again":    {3, -1, ending.At, false},
		"the ending covers it":        {-1, -1, 0, false},
	} {
		shown := shownTokens{newest: map[string][]shownToken{}}
		shown.note(after(c.shown), token.Claims{Meeting: "m", Issued: after(c.issued)}, c.known)
		if voided := shown.missedBy(ending) != 0; voided != c.voided {
			t.Errorf("%s: voided is %t", name, voided)
		}
	}
}

func TestAnEndingThatIsHeardLateVoidsATokenThoughALaterOneWasShown(t *testing.T) {
	after := func(seconds int) time.Time { return time.Unix(int64(2e9+seconds), 0) }
	shown := shownTokens{newest: map[string][]shownToken{}}
	shown.note(after(-1), token.Claims{Meeting: "m", Issued: after(3)}, 0)
	shown.note(after(20), token.Claims{Meeting: "m", Issued: after(23)}, 0)
	ending := ledger.Ruling{Question: ledger.Question{Meeting: "m"}, Yes: true, At: ledger.DateOf(after(0))}
	if upTo := shown.missedBy(ending); upTo != ledger.DateOf(after(3)) {
		t.Errorf("it voids up to %d, want %d", upTo, ledger.DateOf(after(3)))
	}
}

// The relay was paused, and reads a token of the next meeting before it hears of the ending.
func TestAnEndingThatIsHeardSoonAfterATokenOfTheNextMeetingDoesNotVoidIt(t *testing.T) {
	s, next := ruledAhead(t, "bo", false), token.Claims{Meeting: "m", Subject: "ada", Issued: time.Now()}
	s.Standing(next)
	ending := ledger.Ruling{Question: ledger.Question{Meeting: "m"}, Yes: true, At: ledger.DateOf(next.Issued.Add(-2 * time.Second))}
	saved := make(chan struct{})
	s.do(func(now mono.Time) { s.ledger.Issue(now, ending, func([]string, error) { close(saved) }) })
	<-saved
	if _, err := s.Rule(t.Context(), "m", &protocol.Message{Type: protocol.Remove, Participant: "bo"}); err != nil { // a turn later
		t.Fatal(err)
	}
	if barred := s.Standing(next).Barred; barred != "" {
		t.Errorf("a token from 2 s after the ending gets %s", barred)
	}
}
