package pagetest

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/recording/recordingtest"
	"trunkline/internal/recording/replay"
)

// changingShow is listed twice, and answers as it was last told to.
type changingShow struct {
	*recordingtest.Show
	change atomic.Pointer[func(*recording.Index) error]
}

func (s *changingShow) becomes(change func(*recording.Index) error) { s.change.Store(&change) }

func (s *changingShow) Index(ctx context.Context, meeting, _ string) (*recording.Index, error) {
	whole, err := s.Show.Index(ctx, meeting, s.Whole.ID)
	index := *whole
	return &index, errors.Join(err, (*s.change.Load())(&index))
}

func (s *changingShow) List(ctx context.Context, meeting string) (recording.Catalogue, error) {
	index, err := s.Index(ctx, meeting, "")
	earlier := s.Whole.Info
	earlier.ID = "earlier"
	return recording.Catalogue{Recordings: []recording.Info{earlier, index.Info}}, err
}

func TestTheOffersAndThePlayerSayWhatIsSo(t *testing.T) {
	t.Parallel()
	show := &changingShow{Show: recordingtest.NewShow(t, time.Minute)}
	show.becomes(func(*recording.Index) error { return errors.New("no relay answers") })
	p := startChromium(t)(serveShow(t, show, new(atomic.Bool)))
	p.Do(helpers)
	p.Do(replayHelpers)
	p.Await("says('has ended') && says('cannot be reached just now')")

	t.Log("the offers come after an outage, and when a recording has got its first piece")
	live := func(pieces int) {
		show.becomes(func(x *recording.Index) error {
			x.State, x.Pieces, x.Duration = recording.Live, x.Pieces[:pieces], recording.StartOf(pieces)
			return nil
		})
	}
	live(0)
	p.Await("button('Watch the recording') && visible('#lobby-title')[0].textContent === 'Harborline: the year ahead'")
	p.Expect(false, "says('cannot be reached just now')")
	live(1)
	p.press("Watch from the start")
	p.Await("says('has only just begun')")
	show.becomes(func(x *recording.Index) error {
		x.State, x.Missing, x.Interrupted = recording.Incomplete, recording.Window(2), recording.Windows{{5, 35}}
		return nil
	})
	p.Await("sound.currentTime > 0 && says('is missing at 0:04 for 0:02.') && says('was interrupted at 0:10 for 1:00.')")
	p.press("Close")
	p.Await("says(', part 1') && says(', part 2')")

	p.Do("visible('#lobby-recordings button')[0].click()")
	p.Await("visible('#replay-controls').length")
	show.becomes(func(*recording.Index) error { return replay.BarredError{Why: errors.New("the token has expired")} })
	p.Await("says('the token has expired. Open the meeting')")
}

func TestWatchingFromTheStartOpensNoEarlierRecording(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, sam := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Sam", token.Speaker, "east-1")
	gil := c.attend(open, "Gil", token.Audience, "east-1")
	sam.press("Unmute")
	hana.press("Record")
	gil.Await("visible('#replay-controls').length || void button('Watch from the start')?.click()")
	gil.press("Back to live")
	hana.Do(pageMeeting + ".host.stopRecording()")
	hana.Do(pageMeeting + ".host.goBackstage()")
	gil.Await(pageMeeting + ".backstage && !button('Watch from the start')")
	gil.Await("!says('cannot be watched yet')")
	hana.Do(pageMeeting + ".host.startRecording()")
	gil.Await(pageMeeting + ".recording")
	gil.Do("document.getElementById('from-start').click()") // it is offered only from going live, which is before the list has it
	gil.Await("says('cannot be watched yet') || says('has only just begun')")
}
