package export

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/recording/recordingtest"
)

// withCaptions exports 16 s with only these captions, and has each file checked.
func withCaptions(t *testing.T, notes []recording.Note, check func(t *testing.T, format Format, path string)) {
	show := recordingtest.NewShow(t, recordingtest.Span)
	show.Whole.Captions = notes
	for _, format := range []Format{WebM, MP4} {
		t.Run(string(format), func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "show")
			if err := jobFor(show, format).Write(t.Context(), path); err != nil {
				t.Fatal(err)
			}
			check(t, format, path)
		})
	}
}

func TestCaptionsThatComeTogetherCanEachBeRead(t *testing.T) {
	var notes []recording.Note
	for i := range 9 { // the last two come as the recording ends
		at := time.Second + time.Duration(i)*80*time.Millisecond
		if i >= 7 {
			at += 14300 * time.Millisecond
		}
		notes = append(notes, recording.Note{At: at, Language: "en", Text: fmt.Sprint("This is what is said in line ", i)})
	}
	withCaptions(t, notes, func(t *testing.T, _ Format, path string) {
		cues := regexp.MustCompile(`00:([\d.]+) --> 00:([\d.]+)\n((?:.+\n?)*)`).FindAllStringSubmatch(string(recordingtest.FFmpeg(t, "-i %s -map 0:s:0 -f webvtt -", path)), -1)
		shown, last := map[string]time.Duration{}, time.Duration(0)
		for _, cue := range cues {
			from, _ := time.ParseDuration(cue[1] + "s")
			to, _ := time.ParseDuration(cue[2] + "s")
			lines := strings.Split(strings.TrimSpace(cue[3]), "\n")
			if len(lines) > 3 || from < last {
				t.Errorf("a cue is too long, or overlaps the last: %s", cue[0])
			}
			for _, line := range lines {
				shown[line] += to - from
			}
			last = to
		}
		for _, note := range notes {
			if shown[note.Text] < time.Second {
				t.Errorf("%q is shown for %v", note.Text, shown[note.Text])
			}
		}
	})
}

func TestACaptionKeepsItsTextAndItsFormOfALanguage(t *testing.T) {
	const text = `{name} in \\files\new\N\h, {\an8}{\b1} {} \{ 繁體, "x"` + "\nand\\"
	notes := []recording.Note{{At: time.Second, Language: "zh-hant", Text: text}, {At: time.Second, Language: "zh-hans", Text: "R&D <b> &amp;"}}
	withCaptions(t, notes, func(t *testing.T, format Format, path string) {
		other := map[Format]string{WebM: "R&amp;D &lt;b&gt; &amp;amp;", MP4: "R&D <b> &amp;"}[format]
		for track, want := range []string{text, other} {
			if got := string(recordingtest.FFmpeg(t, "-i %s -map 0:s:%d -c copy -f data -", path, track)); !strings.Contains(got, want) {
				t.Errorf("it has %q, want %q", got, want)
			}
		}
		remuxed := filepath.Join(t.TempDir(), "labels")
		recordingtest.FFmpeg(t, "-i %s -map 0:s -c:s srt -f matroska %s", path, remuxed)
		labels, _ := os.ReadFile(remuxed)
		for _, want := range []string{"zh-Hant", "zh-Hans"} {
			if !strings.Contains(string(labels), want) {
				t.Errorf("no track is called %s", want)
			}
		}
	})
}
