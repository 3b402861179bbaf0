package export

import (
	"bytes"
	"fmt"
	"image/png"
	"os"
	"path/filepath"
	"strings"

	"trunkline/internal/base/titles"
	"trunkline/internal/recording"
	"trunkline/internal/sys/ffmpeg"
)

// A scene is drawn at frameRate on black. Each frame has every shot's last picture, so none is over a frame late.
const frameRate = 30

// composer has ffmpeg draw the stretches that have shots. Any goroutine may call it.
type composer struct {
	framings []recording.Framing
	height   int
	// beside is a file next to which it may put its own.
	beside string
	names  titles.Typesetter
}

// graph is the inputs and filters of one stretch.
type graph struct {
	folder           string
	options, filters []string
	inputs           int
}

// source gives ffmpeg's inputs and filters for a stretch. Each input is a file, so that a screen that rests keeps no other waiting in memory.
func (c *composer) source(s stretch, to encoding, folder string) ([]string, error) {
	g := graph{folder: folder}
	frames := (s.end - s.from - 1).Seconds() * frameRate
	g.filters = []string{fmt.Sprintf("color=black:%dx%d:%d,trim=end_frame=%d,settb=1/1000,setpts=PTS+%d[on0]", s.track.Width, s.track.Height, frameRate, 1+int(frames-0.05), s.from.Milliseconds())}
	for _, shot := range s.shots {
		box := titles.Place(shot.Box, c.height)
		var err error
		if r := s.reels[shot.Source]; len(r.pictures) > 0 && shot.Main() == (shot.Source == 0) {
			err = g.lay(r.file(), "matroska", r.labelled+ffmpeg.Fitted(int(r.turns), box.Dx(), box.Dy(), to.matrix), fmt.Sprintf("%d+(%d-w)/2:%d+(%d-h)/2", box.Min.X, box.Dx(), box.Min.Y, box.Dy()))
		}
		if err == nil && shot.Name != "" {
			label := c.names.Label(shot.Name, box, c.height, shot.Source == 0 && !shot.Main())
			var file bytes.Buffer
			_ = png.Encode(&file, label) // a Buffer takes all
			err = g.lay(file.Bytes(), "png_pipe", "null", fmt.Sprintf("%d:%d", label.Rect.Min.X, label.Rect.Min.Y))
		}
		if err != nil {
			return nil, err
		}
	}
	g.filters = append(g.filters, fmt.Sprintf("[on%d]%s", g.inputs, to.filters))
	return append(g.options, "-filter_complex_threads", "1", "-filter_complex", strings.Join(g.filters, ";")), nil
}

// lay puts an input over those so far. Its last picture stays.
func (g *graph) lay(input []byte, format, filters, place string) error {
	path := filepath.Join(g.folder, fmt.Sprint(g.inputs))
	g.options = append(g.options, "-threads", "1", "-f", format, "-i", "file:"+path)
	g.filters = append(g.filters, fmt.Sprintf("[%[1]d]%[3]s[in%[1]d];[on%[1]d][in%[1]d]overlay=%[4]s[on%[2]d]", g.inputs, g.inputs+1, filters, place))
	g.inputs++
	return os.WriteFile(path, input, 0o600)
}
