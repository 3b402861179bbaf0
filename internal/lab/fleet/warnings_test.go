package fleet

import (
	"log/slog"
	"os"
	"testing"
	"time"
)

func TestWarningsAreReadFromALogThatHasOtherLinesToo(t *testing.T) {
	relay := &Relay{Name: "a-1", fleet: &Fleet{dir: t.TempDir()}}
	file, err := os.Create(relay.logPath())
	if err != nil {
		t.Fatal(err)
	}
	log, began := slog.New(slog.NewTextHandler(file, nil)), time.Now().Truncate(time.Millisecond)
	log.Info("ready", "name", "level=WARN msg=forged")
	log.Warn("link lost", "peer", "a-2")
	log.Error("full")
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	if got := relay.Warnings(); len(got) != 2 || got[0].Text != `"link lost" peer=a-2` || got[1].Text != "full" || got[0].At.Before(began) {
		t.Errorf("%v", got)
	}
}
