package export

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"

	"trunkline/internal/base/matroska"
	"trunkline/internal/recording"
)

const (
	// A caption stays until the next, but for captionSpan at most, and for readingTime a byte and leastSpan at least.
	captionSpan = 6 * time.Second
	leastSpan   = time.Second
	readingTime = 50 * time.Millisecond
	// mostStacked is how many show at once. Further ones wait.
	mostStacked = 3
)

// captionTracks gives each language a track, numbered from first on, and returns all cues in order.
func captionTracks(index *recording.Index, format Format, first int) (tracks []matroska.Track, blocks []matroska.Block) {
	var tags []string
	byTag := map[string][]recording.Note{}
	for _, note := range slices.SortedStableFunc(slices.Values(index.Captions), func(a, b recording.Note) int { return cmp.Compare(a.At, b.At) }) {
		if byTag[note.Language] == nil {
			tags = append(tags, note.Language)
		}
		byTag[note.Language] = append(byTag[note.Language], note)
	}
	for i, tag := range tags {
		base, _ := language.Make(tag).Base()
		if parsed, err := language.Raw.Parse(tag); err == nil {
			tags[i] = parsed.String()
		}
		tracks = append(tracks, matroska.Track{Number: first + i, Codec: markups[format].codec, Language: base.ISO3(), Name: tags[i]})
		for _, c := range stack(schedule(byTag[tag], index.Duration)) {
			text := markups[format].opening + markups[format].escape.Replace(c.text)
			blocks = append(blocks, matroska.Block{Track: first + i, At: c.from, Duration: c.to - c.from, Data: []byte(text)})
		}
	}
	slices.SortStableFunc(blocks, func(a, b matroska.Block) int { return cmp.Compare(a.At, b.At) })
	return tracks, blocks
}

// markups say how a cue's text is written. ffmpeg makes an MP4's from ASS, which has no escapes. But a reset
// of the style, which changes nothing, parts a brace or a backslash from what follows.
var markups = map[Format]struct {
	codec   matroska.Codec
	opening string // the fields before the text
	escape  *strings.Replacer
}{
	WebM: {matroska.WebVTT, "\n\n", strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")},
	MP4:  {matroska.ASS, "0,0,Default,,0,0,0,,", strings.NewReplacer("\n", `\N`, "{", `{{\r}`, `\`, `\{\r}`)},
}

// labels are the options that name an MP4's tracks where its players look.
func labels(tracks []matroska.Track) (options []string) {
	for i, track := range tracks {
		options = append(options, fmt.Sprint("-metadata:s:s:", i), "handler_name="+track.Name)
	}
	return options
}

type cue struct {
	from, to time.Duration
	text     string
}

// schedule says when each of one language's captions is shown.
func schedule(notes []recording.Note, end time.Duration) []cue {
	cues := make([]cue, len(notes))
	reading := func(i int) time.Duration {
		return min(max(time.Duration(len(notes[i].Text))*readingTime, leastSpan), captionSpan)
	}
	for i, note := range notes {
		from := note.At
		if above := i - mostStacked; above >= 0 {
			from = max(from, cues[i-1].from, cues[above].from+reading(above))
		}
		lines := strings.FieldsFunc(note.Text, func(r rune) bool { return r == '\n' }) // a blank one would end a cue
		cues[i] = cue{from: max(min(from, end-leastSpan), 0).Truncate(time.Millisecond), text: strings.Join(lines, "\n")}
	}
	var readAt time.Duration
	for i := range cues {
		c := &cues[i]
		c.to = min(c.from+captionSpan, end)
		readAt = min(max(readAt, c.from)+reading(i), c.to)
		if next := i + 1; next < len(cues) {
			c.to = min(c.to, max(cues[next].from, readAt))
		}
		if below := i + mostStacked; below < len(cues) {
			c.to = min(c.to, max(cues[below].from, c.from+reading(i)))
		}
		c.to = c.to.Truncate(time.Millisecond)
	}
	return cues
}

// stack joins the cues that overlap, which an MP4's may not.
func stack(cues []cue) (stacked []cue) {
	var times []time.Duration
	for _, c := range cues {
		times = append(times, c.from, c.to)
	}
	slices.Sort(times)
	times = slices.Compact(times)
	var showing []cue
	for i, at := range times {
		for ; len(cues) > 0 && cues[0].from == at; cues = cues[1:] {
			showing = append(showing, cues[0])
		}
		showing = slices.DeleteFunc(showing, func(c cue) bool { return c.to <= at })
		var lines []string
		for _, c := range showing {
			lines = append(lines, c.text)
		}
		if lines != nil {
			stacked = append(stacked, cue{at, times[i+1], strings.Join(lines, "\n")})
		}
	}
	return stacked
}
