package main

import (
	"strings"
	"testing"

	"trunkline/internal/lab/needs"
	"trunkline/internal/sys/ffmpeg"
)

func TestStreamNamesWhatIsWrongAndNeverTheKey(t *testing.T) {
	_, err := ffmpeg.Find()
	needs.Program(t, err)
	refused := func(flags, want string) {
		t.Helper()
		var said strings.Builder
		code := run(t.Context(), strings.Fields("stream --url http://127.0.0.1:1 --token t "+flags), &said, &said)
		if code != exitBadInput || !strings.Contains(said.String(), want) || strings.Contains(said.String(), "secret") {
			t.Errorf("%s: it exits %d with %q, want %q", flags, code, said.String(), want)
		}
	}
	refused("", "give --rtmp, --srt or --hls")
	refused("--hls x --height 500", "360, 720 or 1080")
	refused("--rtmp http://127.0.0.1/live/secret", "--rtmp: give an address")
	refused("--rtmp rtmp://127.0.0.1:port/live/secret", "--rtmp: give an address")
	refused("--rtmp rtmp://127.0.0.1/live", "give the stream key")
	refused("--srt srt://127.0.0.1?passphrase=a-long-secret", "--srt: give an address")
	refused("--srt srt://127.0.0.1:9000 --key secret", "Passphrase must be")
	refused("--hls /dev/null/live", "--hls: mkdir")
	t.Setenv("PATH", "")
	refused("--hls x", "needs ffmpeg")
}
