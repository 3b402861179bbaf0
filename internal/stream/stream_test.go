package stream

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/matroska"
	"trunkline/internal/config"
	"trunkline/internal/ingest"
	"trunkline/internal/lab/needs"
	"trunkline/internal/lab/ports"
	"trunkline/internal/recording/recordingtest"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/protocol"
)

const key = "a-stream-key"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// show is a cluster, and a stream of its meeting.
type show struct {
	*testing.T
	*relaytest.Cluster
	program ffmpeg.Program
	running sync.WaitGroup
	viewer  atomic.Pointer[client.Client]
	dated   atomic.Int64
	ended   chan error

	mu  sync.Mutex
	log bytes.Buffer
}

func findFFmpeg(t *testing.T) ffmpeg.Program {
	program, err := ffmpeg.Find()
	needs.Program(t, err)
	return program
}

func newShow(t *testing.T, relays int) *show {
	program := findFFmpeg(t)
	s := &show{T: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: relays}), program: program, ended: make(chan error, 1)}
	t.Cleanup(s.running.Wait)
	return s
}

func (s *show) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return io.MultiWriter(&s.log, s.Output()).Write(line)
}

func (s *show) logged() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.String()
}

func (s *show) stream(role token.Role, to ...Receiver) {
	streamer := &Streamer{FFmpeg: s.program, Quality: Quality{Height: 360, Kbps: 500, FPS: 30}, To: to, Log: slog.New(slog.NewTextHandler(s, nil))}
	streamer.Join = func(ctx context.Context, c client.Config) (*client.Client, error) {
		c.Relays, c.Token = append(c.Relays, s.URL("east-1")), s.Token("stream", role)
		hear := c.OnSound
		c.OnSound = func(sound client.Sound) { s.dated.Add(int64(min(sound.Date, 1))); hear(sound) }
		joined, err := relaytest.Join(ctx, c)
		s.viewer.Store(joined)
		return joined, err
	}
	s.running.Go(func() { s.ended <- streamer.Run(s.Context()) })
}

func (s *show) join(relay, who string, role token.Role, tracks ...client.Track) *client.Client {
	c, err := relaytest.Join(s.Context(), client.Config{Relays: []string{s.URL(relay)}, Token: s.Token(who, role), Tracks: tracks})
	must(s.T, err)
	s.Cleanup(c.Close)
	return c
}

func encoded(t *testing.T, options string) (blocks []matroska.Block) {
	file := recordingtest.FFmpeg(t, "%s -f matroska -", options)
	must(t, matroska.Read(bytes.NewReader(file), func(b matroska.Block) { blocks = append(blocks, b) }))
	return blocks
}

// speak sends one second again and again: a colour with a flash in its middle, and a beep of a pitch with each flash.
func (s *show) speak(relay, who, colour string, pitch int, format client.Codec, tracks ...client.Track) *client.Client {
	blocks := encoded(s.T, fmt.Sprintf("-f lavfi -i color=%s:640x360:25,drawbox=280:160:80:40:white:fill:enable='between(t,0.39,0.59)' "+
		"-f lavfi -i aevalsrc='0.3*sin(2*PI*%d*t)*between(t,0.4,0.6)':s=48000 -t 1 -c:v %s -g 13 -c:a libopus -frames:a 50", colour, pitch, encoders[format]))
	slices.SortStableFunc(blocks, func(a, b matroska.Block) int { return cmp.Compare(a.At, b.At) })
	c := s.join(relay, who, token.Speaker, append(tracks, client.Track{Codec: format, Layers: 1}, client.Track{Kind: protocol.Microphone})...)
	s.running.Go(func() {
		for began, round := time.Now(), time.Duration(0); ; round += time.Second {
			for _, b := range blocks {
				if !pause(s.Context(), time.Until(began.Add(round+b.At))) {
					return
				}
				if b.Track == pictureTrack {
					_ = c.WriteFrame(protocol.Camera, protocol.Low, round+b.At, b.Data) // or the meeting has ended
				} else {
					_ = c.WriteSound(round+b.At, 30, b.Data)
				}
			}
		}
	})
	return c
}

// screen is what a receiver shows, in 16 by 9 letters.
type screen struct {
	mu   sync.Mutex
	last string
	all  strings.Builder
}

func (s *screen) has(letters string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Contains(s.all.String(), letters)
}

func letterOf(rgb []byte) rune {
	return rune(".bgcrmyw"[rgb[0]/128*4+rgb[1]/128*2+rgb[2]/128])
}

// receive has ffmpeg take a stream, and keep it in a file.
func (s *show) receive(ctx context.Context, from string, input io.ReadCloser) (seen *screen, path string, done chan struct{}) {
	seen, path, done = new(screen), filepath.Join(s.TempDir(), "received.mkv"), make(chan struct{})
	options := strings.Fields("-analyzeduration 500000 " + from + " -c copy " + path + " -vf scale=16:9:flags=area -pix_fmt rgb24 -threads 1 -flush_packets 1 -f rawvideo -")
	s.running.Go(func() {
		defer close(done)
		_ = s.program.Run(ctx, options, input, func(output io.Reader) error {
			for frame := make([]byte, 16*9*3); ; {
				if _, err := io.ReadFull(output, frame); err != nil {
					return nil //nolint:nilerr // it has ended
				}
				seen.mu.Lock()
				seen.last = ""
				for pixel := range slices.Chunk(frame, 3) {
					seen.last += string(letterOf(pixel))
				}
				seen.all.WriteString(seen.last)
				seen.mu.Unlock()
			}
		})
	})
	return seen, path, done
}

// shows waits for a row of the picture.
func (s *show) shows(on *screen, what string, row int, want string) {
	s.Helper()
	relaytest.Await(s.T, what, func() bool {
		on.mu.Lock()
		defer on.mu.Unlock()
		return on.last != "" && on.last[16*row:][:16] == want
	})
}

func freePort(t *testing.T) string {
	pair, err := ports.Reserve(netip.MustParseAddr("127.0.0.1"))
	must(t, err)
	t.Cleanup(func() { _ = pair.Release() })
	return pair.Clients.String()
}

func receiver(t *testing.T) func(Receiver, error) Receiver {
	return func(r Receiver, err error) Receiver { must(t, err); return r }
}

func TestAShowGoesOutWholeByAllThreeWays(t *testing.T) {
	s, made := newShow(t, 3), receiver(t)
	ctx := t.Context()
	host := s.join("east-2", "host", token.Host)
	must(t, host.SetEvent(ctx, &protocol.Event{Title: "All hands"}))
	must(t, host.GoBackstage(ctx))
	ana := s.speak("east-2", "ana", "red", 400, client.VP8, client.Track{Kind: protocol.Screen, Layers: 1})
	s.speak("east-3", "ben", "blue", 700, client.H264)
	s.speak("east-2", "crew", "magenta", 1500, client.VP8)

	address, folder := freePort(t), filepath.Join(t.TempDir(), "100% live")
	seen, byRTMP, rtmpDone := s.receive(ctx, "-listen 1 -i rtmp://"+address+"/live/"+key, nil)
	settings := srt.DefaultConfig()
	settings.PeerIdleTimeout = relaytest.Patience
	listener, err := srt.Listen("srt", "127.0.0.1:0", settings)
	must(t, err)
	defer listener.Close()
	s.stream(token.Audience, made(RTMP("rtmp://"+address+"/live/", key)), made(SRT("srt://"+listener.Addr().String()+"?peeridletimeo=30000&conntimeo=30000", key)), made(HLS(s.program, folder)))
	request, err := listener.Accept2()
	must(t, err)
	must(t, request.SetPassphrase(key))
	call, err := request.Accept()
	must(t, err)
	seenBySRT, _, _ := s.receive(ctx, "-f mpegts -i pipe:0", call)

	put := func(layout protocol.Layout, from string, people ...string) {
		must(t, host.SetScene(ctx, protocol.Scene{Layout: layout, From: from, People: people}))
	}
	s.shows(seen, "a picture", 1, "................")
	put(protocol.PanelLayout, "", "ana", "ben")
	time.Sleep(2 * delay)
	if seen.has("r") || seen.has("b") {
		t.Error("the backstage was seen")
	}
	must(t, host.GoLive(ctx))
	s.shows(seen, "a panel of VP8 and H.264", 3, "rrrrrrrrbbbbbbbb")

	slide := encoded(t, "-f lavfi -i color=lime:640x360 -frames:v 1 -c:v libvpx")[0]
	relaytest.Await(t, "the one frame of a slide", func() bool {
		must(t, ana.WriteFrame(protocol.Screen, protocol.Low, time.Duration(time.Now().UnixNano()), slide.Data))
		time.Sleep(200 * time.Millisecond)
		return slices.ContainsFunc(host.Sources(), func(one protocol.Source) bool { return one.Kind == protocol.Screen && len(one.Layers) > 0 })
	})
	put(protocol.ScreenLayout, "ana", "ben")
	s.shows(seen, "a still slide", 2, "ggggggggggggg...")
	put(protocol.ScreenLayout, "ana")
	s.shows(seen, "that slide in another size", 0, "gggggggggggggggg")
	put(protocol.SpeakerLayout, "", "ana")
	s.shows(seen, "a speaker", 1, "rrrrrrrrrrrrrrrr")

	home := s.viewer.Load().Relay().Name
	must(t, s.Relays[home].Close())
	relaytest.Await(t, "a move", func() bool { return s.viewer.Load().Relay().Name != home })
	for range 6 {
		s.shows(seen, "a flash", 4, "rrrrrrrwwrrrrrrr")
		s.shows(seen, "its end", 4, "rrrrrrrrrrrrrrrr")
	}
	if s.dated.Load() == 0 {
		t.Error("no sound had a date")
	}
	s.shows(seenBySRT, "the speaker by SRT", 1, "rrrrrrrrrrrrrrrr")
	relaytest.Await(t, "the ending", func() bool { _ = host.EndMeeting(ctx); return len(s.ended) > 0 })
	must(t, <-s.ended)
	<-rtmpDone

	playlist, err := os.ReadFile(filepath.Join(folder, Playlist))
	must(t, err)
	if !bytes.Contains(playlist, []byte("#EXT-X-ENDLIST")) || !bytes.Contains(playlist, []byte("#EXT-X-TARGETDURATION:")) {
		t.Errorf("the playlist is\n%s", playlist)
	}
	byHLS := filepath.Join(t.TempDir(), "hls")
	must(t, os.Symlink(folder, byHLS))
	if seen.has("mm") {
		t.Error("the crew was seen")
	}
	for _, path := range []string{byRTMP, filepath.Join(byHLS, Playlist)} {
		checkFile(t, path, strings.Contains(s.logged(), "cannot keep up"))
	}
}

// checkFile looks for a break in either track, for the crew's voice, and at the lip sync of the last seconds. A busy machine leaves pictures out.
func checkFile(t *testing.T, path string, busy bool) {
	var ends [2]int
	for line := range strings.Lines(string(recordingtest.FFmpeg(t, "-i %s -map 0:v -map 0:a -c:v rawvideo -s 16x9 -fps_mode passthrough -enc_time_base 1:1000 -f framecrc -", path))) {
		if fields := strings.Fields(strings.ReplaceAll(line, ",", " ")); line[0] != '#' {
			track, _ := strconv.Atoi(fields[0])
			at, _ := strconv.Atoi(fields[2])
			if most := [2]int{35, 25}[track]; ends[track] > 0 && (at <= ends[track] || at > ends[track]+most && (track == 1 || !busy)) {
				t.Errorf("%s: track %d goes from %d ms to %d", path, track, ends[track], at)
			}
			ends[track] = at
		}
	}
	const rate, window = 48000, 480 // 10 ms
	raw := recordingtest.FFmpeg(t, "-i %s -af aresample=async=1:first_pts=0 -ac 1 -f f32le -", path)
	sound := make([]float32, len(raw)/4)
	_, err := binary.Decode(raw, binary.LittleEndian, sound)
	must(t, err)
	var beeps []bool
	for part := range slices.Chunk(sound, window) {
		beeps = append(beeps, recordingtest.Amplitude(part, 400) > 0.1)
	}
	for part := range slices.Chunk(sound[:len(sound)/(rate/5)*(rate/5)], rate/5) {
		if recordingtest.Amplitude(part, 1500) > 0.03 {
			t.Errorf("%s: the crew is heard", path)
		}
	}
	middles := recordingtest.FFmpeg(t, "-i %s -vf fps=100:start_time=0,crop=8:8,scale=1:1 -pix_fmt gray -f rawvideo -", path)
	var leads []int
	for i := max(1, len(middles)-700); i < len(middles); i++ {
		for j := max(1, i-50); middles[i] > 200 && middles[i-1] <= 200 && j < min(len(beeps), i+50); j++ {
			if beeps[j] && !beeps[j-1] {
				leads = append(leads, 10*(i-j))
				break
			}
		}
	}
	t.Logf("%s: sound leads by %v ms", filepath.Base(path), leads)
	inStep := slices.DeleteFunc(slices.Clone(leads), func(lead int) bool { return lead < -80 || lead > 80 })
	if len(inStep) == 0 || !busy && 2*len(inStep) <= len(leads) {
		t.Errorf("%s: sound leads its picture by %v ms", path, leads)
	}
}

func TestAReceiverThatDropsIsDialledAgainAndKeysStayOutOfTheLog(t *testing.T) {
	t.Parallel()
	s, made, address := newShow(t, 1), receiver(t), freePort(t)
	s.speak("east-1", "ana", "red", 400, client.VP8)
	strict, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	s.running.Go(func() {
		_ = ingest.NewGate("another-key", slog.New(slog.DiscardHandler)).ServeRTMP(t.Context(), strict)
	})
	quoting := made(RTMP("rtmp://127.0.0.1/live/"+key+"?sign=a-signature", ""))
	quoting.dial = func(context.Context) (connection, error) {
		return connection{}, errors.New("no such stream as " + key + "?sign=a-signature")
	}
	s.stream(token.Audience, made(RTMP("rtmp://"+address+"/live/"+key, "")), made(RTMP("rtmp://"+strict.Addr().String()+"/live", key)), quoting)
	for range 2 {
		listening, drop := context.WithCancel(t.Context())
		seen, _, done := s.receive(listening, "-listen 1 -i rtmp://"+address+"/live/"+key, nil)
		s.shows(seen, "the speaker", 1, "rrrrrrrrrrrrrrrr")
		drop()
		<-done
	}
	if log := s.logged(); strings.Contains(log, key) || strings.Contains(log, "a-signature") || strings.Count(log, "no such stream") != 1 || !strings.Contains(log, "wrong") {
		t.Errorf("the log is\n%s", log)
	}
}

func TestTheCrewCannotStream(t *testing.T) {
	t.Parallel()
	s := newShow(t, 1)
	s.stream(token.Speaker)
	if err := <-s.ended; !errors.Is(err, ErrCrew) {
		t.Errorf("a speaker's stream ends with %v", err)
	}
	s.viewer.Store(nil)
	s.stream(token.Audience)
	relaytest.Await(t, "its join", func() bool { return s.viewer.Load() != nil })
	must(t, s.join("east-1", "host", token.Host).SetRole(t.Context(), "stream", protocol.Speaker))
	if err := <-s.ended; !errors.Is(err, ErrCrew) {
		t.Errorf("a stream that is made a speaker ends with %v", err)
	}
}
