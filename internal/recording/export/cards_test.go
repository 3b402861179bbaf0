package export

import (
	"bytes"
	"context"
	"path/filepath"
	"strings"
	"testing"

	"trunkline/internal/recording"
	"trunkline/internal/recording/recordingtest"
)

func TestASpeakerWithNoCameraIsExportedByName(t *testing.T) {
	t.Parallel()
	names := []string{"Al", "Zoë {Ångström} \\ Ли: 'x'", "ليلى حداد", strings.Repeat("W", 128), "\n"}
	show := recordingtest.NewShow(t, recording.StartOf(len(names)))
	for _, format := range []Format{WebM, MP4} {
		job, path := jobFor(show, format), filepath.Join(t.TempDir(), "show")
		job.Piece = func(_ context.Context, place string) ([]byte, error) {
			return recording.Encode([]recording.Sample{recording.NameCard(1, 0, names[place[0]-'0'], 1)}), nil
		}
		if err := job.Write(t.Context(), path); err != nil {
			t.Fatal(err)
		}
		// width is that of what is written across the middle, in hundredths.
		width := func(place int) int {
			row := recordingtest.FFmpeg(t, "-i %s -vf fps=1,select=eq(n\\,%d),crop=iw:ih/10,scale=100:1:flags=area -frames:v 1 -pix_fmt gray -f rawvideo -", path, 2*place)
			return len(bytes.TrimFunc(row, func(grey rune) bool { return grey < 5 }))
		}
		if short, long, longest := width(0), width(1), width(3); short < 3 || short > 10 || long < 50 || longest < 85 || longest > 93 {
			t.Errorf("%s: the names are %d, %d and %d wide", format, short, long, longest)
		}
	}
}
