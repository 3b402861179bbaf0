// Package ffmpeg runs that program, which does all of Trunkline's video encoding.
package ffmpeg

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// ErrMissing says how to get it.
var ErrMissing = errors.New("this needs ffmpeg 5.1 or later, and there is none on the PATH: install it, as with apt install ffmpeg or brew install ffmpeg")

// Program is an installed ffmpeg.
type Program struct {
	path, folder string
	gentle       bool
}

// Gently has it run at the lowest priority, so that it holds up no relay.
func (p Program) Gently() Program { return Program{p.path, p.folder, true} }

// In has it run in a folder, whose name ffmpeg then cannot take for a pattern.
func (p Program) In(folder string) Program { return Program{p.path, folder, p.gentle} }

// Find looks on the PATH.
func Find() (Program, error) {
	path, err := exec.LookPath("ffmpeg")
	if err != nil {
		return Program{}, ErrMissing
	}
	return Program{path: path}, nil
}

// Run feeds ffmpeg the input, which may be nil, and has read take its output. It closes the input.
// If ffmpeg fails, the error has its last words.
func (p Program) Run(ctx context.Context, options []string, input io.ReadCloser, read func(io.Reader) error) error {
	running, kill := context.WithCancel(ctx)
	defer kill()
	command := exec.CommandContext(running, p.path, append([]string{"-hide_banner", "-nostdin", "-loglevel", "error"}, options...)...)
	var complaints tail
	command.Dir, command.Stderr = p.folder, &complaints
	stdin, inErr := command.StdinPipe()
	stdout, outErr := command.StdoutPipe()
	if input != nil {
		defer func() { _ = input.Close() }()
	}
	if err := errors.Join(inErr, outErr, command.Start()); err != nil {
		return fmt.Errorf("start ffmpeg: %w", err)
	}
	if p.gentle {
		const nicest = 19
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, command.Process.Pid, nicest) // fails if it has ended
	}
	if input != nil {
		go func() {
			_, _ = io.Copy(stdin, input) // whoever failed says so
			_ = stdin.Close()
		}()
	}
	readErr := read(stdout)
	if readErr != nil {
		kill()
	}
	switch err := command.Wait(); {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && (readErr == nil || command.ProcessState.Exited()):
		return fmt.Errorf("ffmpeg: %w: %s", err, bytes.TrimSpace(complaints))
	}
	return readErr
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(data []byte) (int, error) {
	const kept = 2000
	*t = append(*t, data...)
	*t = (*t)[max(0, len(*t)-kept):]
	return len(data), nil
}
