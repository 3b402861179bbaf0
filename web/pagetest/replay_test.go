package pagetest

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	layout "trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/recording"
	"trunkline/internal/recording/export"
	"trunkline/internal/recording/recordingtest"
	"trunkline/internal/recording/replay"
	"trunkline/web"
)

const replayHelpers = `void Object.assign(window, {
	sound: document.getElementById("replay-sound"),
	shown: document.getElementById("replay-picture"),
	colour(of = shown) {
		const pen = new OffscreenCanvas(3, 3).getContext("2d");
		pen.drawImage(of, 0, 0, 3, 3);
		return ["red", "green", "blue"].filter((_, i) => pen.getImageData(1, 1, 1, 1).data[i] > 128).join();
	},
	seek: (time) => Object.assign(document.getElementById("replay-position"), { value: time }).dispatchEvent(new Event("input")),
	key: (key) => document.activeElement.dispatchEvent(new KeyboardEvent("keydown", { key, bubbles: true })),
})`

// hearing taps the player's sound.
const hearing = `(() => {
	const context = new AudioContext(), ear = new AnalyserNode(context, { smoothingTimeConstant: 0 }), levels = new Float32Array(1024);
	context.createMediaElementSource(sound).connect(ear).connect(context.destination);
	window.hears = (hertz) => (ear.getFloatFrequencyData(levels), levels[Math.round(hertz * 2048 / context.sampleRate)] > -35);
})()`

func inBothBrowsers(t *testing.T, test func(t *testing.T, open opener, chromium bool)) {
	t.Run("Chromium", func(t *testing.T) { test(t, startChromium(t), true) })
	t.Run("Firefox", func(t *testing.T) { test(t, pagesIn(rig.StartFirefox(t)), false) })
}

// serveShow serves the page and a recording on two addresses. The link leads to the first, which can be made to hang.
func serveShow(t *testing.T, show recording.Library, hangs *atomic.Bool) (link string) {
	region := replay.NewRegion(replay.RegionConfig{Members: func() []layout.Relay { return nil }, Library: show, Folder: t.TempDir()})
	t.Cleanup(region.Close)
	mux := http.NewServeMux()
	first, second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hangs.Load() {
			<-t.Context().Done()
		}
		mux.ServeHTTP(w, r)
	})), httptest.NewServer(mux)
	t.Cleanup(first.Close)
	t.Cleanup(second.Close)
	web.Site{Relays: func() []string { return []string{first.URL, second.URL} }}.Register(mux)
	replay.Register(mux, replay.Config{Region: region, Relays: func() []string { return nil }, Admit: func(context.Context, string) (replay.Viewer, error) {
		return replay.Viewer{
			Meeting: "all-hands", Title: "Harborline: the year ahead", May: func(recording.Info) bool { return true },
			Cuts: func(string) recording.Windows { return nil }, Assure: func(context.Context) error { return nil }, Watched: func(recording.Info) {},
		}, nil
	}})
	mux.HandleFunc("POST /v1/standing", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(`{"reason": "meeting_ended"}`)) })
	claims := token.Claims{Meeting: "all-hands", Subject: "gil", Role: token.Audience, Expires: time.Now().Add(time.Hour)}
	return first.URL + "/#token=" + rig.Must(token.Issue(layout.Key{}, claims))(t)
}

func (open opener) watching(link string) *tab {
	p := open(link)
	p.Do(helpers)
	p.Do(replayHelpers)
	p.Describe = "[sound.currentTime, sound.readyState, sound.paused, sound.error?.message, shown.dataset.at, document.body.innerText.slice(0, 400)].join()"
	p.press("Watch the recording")
	return p
}

func TestTheReplayHasTheSameColourFromEveryColourSpace(t *testing.T) {
	t.Parallel()
	show := recordingtest.NewShades(t, recordingtest.Shades)
	p := startChromium(t).watching(serveShow(t, show, new(atomic.Bool)))
	p.Await("shown.dataset.at > 0")
	p.Do("sound.pause()")
	for i, shade := range recordingtest.Shades {
		if at := (time.Duration(i) * recordingtest.ShadeSpan).Seconds(); shade.Codec == media.VP8 {
			p.Do("void (sound.currentTime = %s)", at+0.1)
			p.Await("shown.dataset.at == %s", at)
			if rgb := rig.Eval[[3]byte](p.Tab, "[...shown.getContext('2d').getImageData(9, 9, 1, 1).data.slice(0, 3)]"); !recordingtest.IsGreen(rgb[:]) {
				t.Errorf("%+v is drawn as %v", shade, rgb)
			}
		}
	}
}

func TestARecordingPlaysAndSeeks(t *testing.T) {
	t.Parallel()
	show := recordingtest.NewShow(t, 90*time.Minute)
	inBothBrowsers(t, func(t *testing.T, open opener, chromium bool) {
		var hangs atomic.Bool
		p := open.watching(serveShow(t, show, &hangs))
		p.Await("shown.dataset.at > 0 && !sound.paused")
		p.Do("key('>'), key('>'), key('>')")
		p.Expect(2.0, "sound.playbackRate")
		t.Log("through a change of codec, and a slide that rests")
		p.Await("shown.dataset.at > 14")
		p.Do("key('k'), key('c'), seek(3)")
		p.Await("sound.paused && colour() === 'red' && says(%s)", recordingtest.Caption)
		if chromium {
			p.Screenshot("replay")
			p.point("Hide chapters", 0)
			p.Act(chromedp.KeyEvent(" "))
			p.Expect(false, "sound.paused")
			p.Do("sound.pause(), seek(3)")
			p.press("Show chapters")
			p.onAPhone()
			p.Await(fitsItsWidth)
			p.Screenshot("replay-phone")
		}
		p.Do("key('ArrowRight')")
		p.Await("sound.currentTime === 13 && colour() === 'blue'")
		p.Do("key('Home')")
		p.Await("sound.currentTime === 0 && colour() === ''")

		t.Log("to a far chapter, while its relay hangs")
		hangs.Store(true)
		p.Do("visible('#replay-chapters button').find((node) => node.textContent === '53:25 Bo Lindqvist').click()")
		p.Await("sound.currentTime === 3205 && visible('#replay [aria-current]')[0]?.textContent.includes('53:25')")
		if rig.Eval[bool](p.Tab, "(await VideoDecoder.isConfigSupported({ codec: 'avc1.42c01e' })).supported") {
			p.Await("shown.dataset.at == 3205 && colour() === 'green'")
		} else {
			p.Await("says('which is H.264')")
		}
		p.Do("key('<'), key('<'), key('<')")
		p.press("Play")
		if chromium { // this Firefox has no sound device
			p.Do(hearing)
			p.Await("hears(440) && hears(1000) || void (sound.currentTime > 3207 && seek(3205))")
		}
		p.Do("seek(5399)")
		p.Await("sound.ended && button('Play')")

		t.Log("far sound is let go, since a browser's own eviction can fail")
		p.Await("sound.buffered.start(0) > 5000")
		p.Do("key('Home')")
		p.Await("sound.buffered.length && sound.buffered.end(sound.buffered.length - 1) < 100")
		p.press("Play")
		p.Do("key('End')")
		p.Await("sound.ended && button('Play')")
		p.press("Close")
		p.Await("!visible('#replay').length && !sound.src")
	})
}

// playsFile checks that a video element plays and seeks in a file, and calls look at each of some times.
func playsFile(open opener, url string, seconds float64, look func(*tab, float64), times ...float64) {
	p := open(url[:len(url)-len(filepath.Base(url))])
	p.Do(replayHelpers)
	if filepath.Ext(url) == ".mp4" && rig.Eval[string](p.Tab, "new Audio().canPlayType('audio/mp4; codecs=mp4a.40.2')") == "" {
		p.T.Log("this browser plays no MP4")
		return
	}
	p.Do("document.body.append(window.film = Object.assign(document.createElement('video'), { src: %s, width: 320 }))", url)
	p.Describe = "[film.src, film.currentTime, film.duration, film.readyState, film.error?.message, colour(film)].join()"
	p.Await("Math.abs(film.duration - %s) < 0.2", seconds)
	for _, at := range times {
		p.Do("void (film.currentTime = %s)", at)
		p.Await("!film.seeking && film.readyState >= 2 && Math.abs(film.currentTime - %s) < 0.1", at)
		look(p, at)
	}
	p.Do("film.play()")
	p.Await("film.currentTime > %s", times[len(times)-1]+0.5)
	p.Do("film.pause()")
}

func TestBrowsersPlayExports(t *testing.T) {
	t.Parallel()
	show, folder := recordingtest.NewShow(t, recordingtest.Span), t.TempDir()
	files := httptest.NewServer(http.FileServer(http.Dir(folder)))
	defer files.Close()
	for _, format := range []export.Format{export.WebM, export.MP4} {
		job := export.Job{Index: &show.Whole, Format: format, Cores: 2, Piece: show.Named}
		if err := job.Write(t.Context(), filepath.Join(folder, "show."+string(format))); err != nil {
			t.Fatal(err)
		}
	}
	inBothBrowsers(t, func(_ *testing.T, open opener, _ bool) {
		colours := map[float64]string{12: "blue", 3: "red", 15: "red", 6: "green"}
		for _, name := range []string{"/show.webm", "/show.mp4"} {
			playsFile(open, files.URL+name, 16, func(p *tab, at float64) { p.Await("colour(film) === %s", colours[at]) }, 12, 3, 15, 6)
		}
	})
}
