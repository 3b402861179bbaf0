package logs

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func plain(out io.Writer) slog.Handler { return slog.NewTextHandler(out, nil) }

func TestAFloodIsCountedAndDrownsNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		logger, flush := New(&text, plain)
		library := log.New(Writer{logger.With("relay", "east-1"), "HTTP error"}, "", 0)
		for port := range 1000 {
			library.Printf("bad handshake from port %d", port)
		}
		logger.Info("trunk taken")
		time.Sleep(interval)
		library.Print("one more")
		flush()
		lines := strings.Split(strings.TrimSpace(text.String()), "\n")
		if len(lines) != burst+2 || !strings.Contains(lines[burst], "trunk taken") || !strings.Contains(lines[burst+1], fmt.Sprint("dropped=", 1000-burst)) {
			t.Errorf("%d lines, ending with %q", len(lines), lines[len(lines)-2:])
		}
	})
}

func TestMessagesThatAllDifferCannotFloodEither(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		logger, flush := New(&text, plain)
		for i := range 10_000 {
			logger.Info(fmt.Sprint("message ", i))
		}
		flush()
		if lines := strings.Count(text.String(), "\n"); lines != maxMessages+burst {
			t.Errorf("%d lines", lines)
		}
	})
}

// fullDisk takes one byte of each write, until it has room.
type fullDisk struct {
	strings.Builder
	room atomic.Bool
}

func (d *fullDisk) Write(line []byte) (int, error) {
	if d.room.Load() {
		return d.Builder.Write(line)
	}
	_ = d.WriteByte(line[0])
	return 1, syscall.ENOSPC
}

func TestALogThatIsNotWrittenLosesNoVisit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk fullDisk
		logger, flush := New(&disk, plain)
		logger.Info("started")
		visits := 0
		for record := strings.Repeat("x", 20_000); !Full(logger.With("relay", "east-1")); visits++ {
			logger.Info(Visit, "record", record)
		}
		logger.Info("link lost")
		time.AfterFunc(5*time.Second, func() { disk.room.Store(true) })
		flush()
		logger.Info("link lost")
		flush()
		text := disk.String()
		if !strings.HasPrefix(text, "time=") || strings.Count(text, "msg=visit") != visits || !strings.HasSuffix(text, "msg=\"link lost\" dropped=1\n") || Full(logger) {
			t.Errorf("%d of %d visits, in %.50q ... %q", strings.Count(text, "msg=visit"), visits, text, text[max(0, len(text)-50):])
		}
	})
}

// namedPipe fails while it has no reader.
type namedPipe struct {
	strings.Builder
	read atomic.Bool
}

func (p *namedPipe) Write(line []byte) (int, error) {
	if !p.read.Load() {
		return 0, syscall.EPIPE
	}
	return p.Builder.Write(line)
}

func TestVisitsWaitForTheLogsNextReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pipe namedPipe
		logger, flush := New(&pipe, plain)
		logger.Info(Visit)
		time.Sleep(time.Minute)
		if flush() {
			t.Error("a relay that stopped now would not know that it loses a record")
		}
		pipe.read.Store(true)
		time.Sleep(2 * retryEvery)
		if written := flush(); !written || strings.Count(pipe.String(), "msg=visit") != 1 {
			t.Errorf("written: %v, and the reader got %q", written, pipe.String())
		}
	})
}

func TestOtherLinesDoNotKeepARelayFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, out := io.Pipe()
		defer func() { _, _ = unread.Read(make([]byte, 1024)) }()
		logger, flush := New(out, plain)
		logger.Info("draining")
		began := time.Now()
		if flush(); time.Since(began) != lastWait {
			t.Errorf("it waited %v", time.Since(began))
		}
	})
}
