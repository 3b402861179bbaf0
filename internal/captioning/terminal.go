package captioning

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// redrawWithin is how soon a recogniser draws a line again that it has not finished.
const redrawWithin = 1500 * time.Millisecond

// code matches a control string, a control sequence or another escape of ECMA-48, or a control character that moves the cursor.
var code = regexp.MustCompile(`\x1b[\]PX^_][^\a\x1b\n]*(?:\a|\x1b\\)?|\x1b\[[0-?]*[ -/]*[@-~]|\x1b[ -/]*[0-~]|[\x08\r\n]`)

// terminal keeps what a recogniser leaves standing on each line. Text after a carriage return replaces the line.
type terminal struct {
	line []rune
	home bool // the cursor is before the line
	// returned is the lines that only a carriage return has ended. They count unless the recogniser shows that it redraws.
	returned []string
	given    string // the last of them that has counted
	redraws  bool
}

// write takes text that no code straddles, and gives the line that it ends, if any.
func (t *terminal) write(text string) (lines []string) {
	from := 0
	for _, at := range code.FindAllStringIndex(text, -1) {
		t.print(text[from:at[0]])
		from = at[1]
		found := text[at[0]:at[1]]
		count, isSequence := strings.CutPrefix(found[:len(found)-1], "\x1b[")
		switch last := found[len(found)-1]; {
		case found == "\n":
			lines, *t = append(lines, string(t.line)), terminal{redraws: t.redraws || t.isRedrawn()}
		case found == "\r", isSequence && last == 'G' && number(count) == 1:
			t.carriageReturn()
		case found == "\b", isSequence && last == 'D':
			t.line = t.line[:max(0, len(t.line)-number(count))]
		case isSequence && (last == 'K' || last == 'J') && (t.home || count != "" && count != "0"):
			*t = terminal{redraws: true}
		}
	}
	t.print(text[from:])
	return lines
}

// isRedrawn reports whether the line has replaced one at once, or goes on from one that has stood.
func (t *terminal) isRedrawn() bool {
	line := string(t.line)
	return len(t.returned) > 0 && t.returned[0] != line || t.given != "" && strings.HasPrefix(line, t.given)
}

func number(parameter string) int {
	n, _ := strconv.Atoi(parameter) // none means one
	return max(n, 1)
}

func (t *terminal) print(text string) {
	if text != "" && t.home {
		t.line, t.home = nil, false
	}
	t.line = append(t.line, []rune(text)...)
}

func (t *terminal) carriageReturn() {
	if line, last := string(t.line), len(t.returned)-1; line != "" && !t.home && !t.redraws {
		if last >= 0 && strings.HasPrefix(line, t.returned[last]) {
			t.returned = t.returned[:last]
		}
		t.returned = append(t.returned, line)
	}
	t.home = true
}

// rest gives the returned lines, once no more has come for a while.
func (t *terminal) rest() (lines []string) {
	if t.home && t.returned != nil {
		lines, *t = t.returned, terminal{given: string(t.line)}
	}
	return lines
}

// readLines gives a recogniser's finished lines, until its text or the context ends.
func readLines(ctx context.Context, text io.Reader, lines chan<- string) error {
	pieces, scanner := make(chan string), bufio.NewScanner(text)
	scanner.Buffer(nil, math.MaxInt)
	scanner.Split(func(data []byte, atEnd bool) (int, []byte, error) {
		size := bytes.IndexAny(data, "\r\n") + 1
		if size == 0 && (!atEnd || len(data) == 0) {
			return 0, nil, nil
		} else if size == 0 {
			size = len(data)
		}
		return size, data[:size], nil
	})
	go func() {
		defer close(pieces)
		for scanner.Scan() {
			give(ctx, pieces, scanner.Text())
		}
	}()
	var screen terminal
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(redrawWithin):
			give(ctx, lines, screen.rest()...)
		case piece, more := <-pieces:
			if !more {
				give(ctx, lines, append(screen.rest(), screen.write("\n")...)...)
				return scanner.Err()
			}
			give(ctx, lines, screen.write(piece)...)
		}
	}
}

func give(ctx context.Context, to chan<- string, texts ...string) {
	for _, text := range texts {
		select {
		case to <- text:
		case <-ctx.Done():
		}
	}
}
