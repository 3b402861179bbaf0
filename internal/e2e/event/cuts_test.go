package event

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/memnet"
	"trunkline/protocol"
)

// played is a viewer's contents.
type played struct {
	Duration float64
	Tags     []uint32
	Windows  []int
}

// started also works beyond a partition, where the API gives nothing of a recording.
func (w *taping) started(relay string) time.Time {
	return must(w.Relays[relay].Recordings().Index(w.t.Context(), relaytest.Meeting, w.id)).Started
}

func TestWhatIsCutIsServedByNoPathUntilItIsRestored(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		caption := func(after time.Duration, text string) {
			time.Sleep(after)
			w.api("east-1", "POST /activity", fmt.Sprintf(`{"type": "post", "item": {"kind": "caption", "language": "en", "text": %q}}`, text), http.StatusOK)
		}
		w.start()
		caption(time.Second, "~welcome~")
		caption(4*time.Second, "~secret~")
		caption(5*time.Second, "~secret, written late~")
		caption(11*time.Second, "~goodbye~")
		time.Sleep(2 * time.Second)
		w.stop()
		path, viewer, before := "/recordings/"+w.id, w.Token("eve", token.Audience), w.contents("west-1")
		_, text := w.ask("west-2", viewer, "/"+w.id)
		secret := fmt.Sprintf("/%s/2?tag=%d", w.id, decoded[played](text).Tags[2])
		var said string
		for _, s := range w.samples("west-1") {
			if s.Track == recording.Voice && s.At < 5*time.Second {
				said = string(s.Data)
			}
		}
		everything := func() (all string) {
			_, text := w.ask("west-2", viewer, "/"+w.id)
			for place, tag := range decoded[played](text).Tags {
				_, segment := w.ask("west-2", viewer, fmt.Sprintf("/%s/%d?tag=%d", w.id, place, tag))
				all += segment
			}
			_, segment := w.ask("west-2", viewer, secret)
			for _, piece := range append(w.contents("west-2").Pieces, before.Pieces...) {
				_, data := w.try("west-2", "GET "+path+"/pieces/"+piece.Name, "")
				all += data
			}
			for _, what := range []string{path, path + "/export", "/activity", "/activity.csv"} {
				all += w.api("west-2", "GET "+what, "", http.StatusOK)
			}
			return all + text + segment
		}
		expect := func(when string, secrets bool) {
			t.Helper()
			all := everything()
			if strings.Contains(all, "~secret") != secrets || strings.Contains(all, said) != secrets || strings.Count(all, "~welcome~") < 6 || strings.Count(all, "~goodbye~") < 6 {
				t.Errorf("%s, there are %d secrets, %d of its sound, %d welcomes and %d goodbyes", when, strings.Count(all, "~secret"), strings.Count(all, said), strings.Count(all, "~welcome~"), strings.Count(all, "~goodbye~"))
			}
		}
		expect("at first", true)
		for _, bad := range []string{``, `{}`, `{"cuts": [{"from_s": 4, "to_s": 3}]}`, `{"cuts": [{"from": 4}]}`} {
			w.api("east-1", "PUT "+path+"/cuts", bad, http.StatusBadRequest)
		}
		w.api("east-1", "PUT /recordings/20000101-000000-00000000/cuts", `{"cuts": []}`, http.StatusNotFound)
		w.api("east-1", "PUT "+path+"/cuts", `{"cuts": [{"from_s": 4.5, "to_s": 7}]}`, http.StatusNoContent, "If-Match", `"0"`)
		expect("once it is cut", false)
		w.api("east-1", "PUT "+path+"/cuts", `{"cuts": []}`, http.StatusPreconditionFailed, "If-Match", `"0"`)
		_, list := w.ask("west-2", viewer, "")
		if cuts := w.api("west-3", "GET "+path+"/cuts", "", http.StatusOK); cuts != `{"cuts":[{"from_s":4,"to_s":8}]}` || !strings.Contains(list, fmt.Sprintf(`"duration":%d.`, int(before.Seconds)-4)) {
			t.Errorf("of %v s, the cuts are %s, and the list %s", before.Seconds, cuts, list)
		}
		w.api("west-1", "PUT "+path+"/cuts", `{"cuts": []}`, http.StatusNoContent)
		expect("once it is restored", true)

		w.api("west-1", "PUT "+path+"/cuts", `{"cuts": [{"from_s": 4}]}`, http.StatusNoContent)
		w.api("west-1", "DELETE ", "", http.StatusNoContent)
		if sheet := w.api("west-2", "GET /activity.csv", "", http.StatusOK); strings.Contains(sheet, "~secret") || !strings.Contains(sheet, "~welcome~") {
			t.Error("after the ending, the captions are", sheet)
		}
		caption(0, "~next week~")
		if sheet := w.api("west-2", "GET /activity.csv", "", http.StatusOK); !strings.Contains(sheet, "~next week~") {
			t.Error("a cut to the end takes the next meeting's captions:", sheet)
		}
	})
}

func TestARegionThatIsCutOffServesNothingThatIsWithheldMeanwhile(t *testing.T) {
	t.Parallel()
	for name, request := range map[string][2]string{
		"a cut": {"PUT /cuts", `{"cuts": [{"from_s": 0, "to_s": 2}]}`}, "a hiding": {"DELETE /published"}, "a deletion": {"DELETE "},
	} {
		t.Run(name, func(t *testing.T) {
			what, body := request[0], request[1]
			inTaping(t, func(t *testing.T, w *taping) {
				segment, viewer := w.record(), w.Token("eve", token.Audience)
				time.Sleep(5 * time.Second)
				w.opens("at first", segment, true, viewer)
				w.cut("west-1", "west-2", "west-3")
				w.api("east-1", strings.Replace(what, " ", " /recordings/"+w.id, 1), body, http.StatusAccepted)
				for _, path := range []string{segment, "/" + w.id, ""} {
					if code, _ := w.ask("west-2", viewer, path); code != http.StatusServiceUnavailable {
						t.Errorf("%q gets %d", path, code)
					}
				}
				w.api("west-2", "GET /recordings/"+w.id+"/export", "", http.StatusServiceUnavailable)
			})
		})
	}
}

func TestALongExportIsAskedForInTurnsAndEndsWithNobodyAsking(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.start()
		time.Sleep(50 * time.Second)
		w.stop()
		time.Sleep(15 * time.Second)
		plain := "GET /recordings/" + w.id + "/export"
		whole, inTurns := w.api("east-1", plain, "", http.StatusOK), plain+"?wait_s=1"
		far := slices.DeleteFunc(slices.Clone(west), func(relay string) bool { return slices.Contains(w.onDisk(), relay) })[0]
		for _, other := range w.Config.Relays { // so that each round of pieces takes a while
			relaytest.Network(t).SetPath(other.Link.Listen.AddrPort, must(w.Config.Relay(far)).Link.Listen.AddrPort, memnet.Path{Delay: 350 * time.Millisecond})
		}
		w.api(far, inTurns+"s", "", http.StatusBadRequest)
		code, file := http.StatusAccepted, w.api(far, inTurns, "", http.StatusAccepted)
		if !strings.Contains(file, `"of_s":5`) {
			t.Error("the progress is", file)
		}
		w.api(far, plain, "", http.StatusServiceUnavailable)
		for code == http.StatusAccepted {
			code, file = w.try(far, inTurns, "")
		}
		if code != http.StatusOK || len(file) != len(whole) {
			t.Errorf("it ends with %d and %d bytes of %d", code, len(file), len(whole))
		}

		t.Log("it is cut while its file waits")
		w.api(far, inTurns, "", http.StatusAccepted)
		time.Sleep(8 * time.Second)
		w.api("east-1", "PUT /recordings/"+w.id+"/cuts", `{"cuts": [{"from_s": 44}]}`, http.StatusNoContent)
		w.api(far, inTurns, "", http.StatusServiceUnavailable)

		w.api(far, inTurns, "", http.StatusAccepted)
		time.Sleep(16 * time.Second)
		w.api(far, plain+"/progress", "", http.StatusNotFound)
		w.api(far, plain, "", http.StatusOK)
	})
}

func TestWhatTrailsACutReachesNoListenerAndNoJoiner(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		w.interpret("west-2", "kenji", "ja")
		w.start()
		for _, text := range []string{"welcome", "secret", "secret, written late", "goodbye"} {
			w.api("east-1", "POST /activity", fmt.Sprintf(`{"type": "post", "item": {"kind": "caption", "language": "en", "text": %q}}`, text), http.StatusOK)
			time.Sleep(7 * time.Second)
		}
		w.stop()
		path, before := "/recordings/"+w.id, w.contents("west-1")
		w.api("east-1", "PUT "+path+"/cuts", `{"cuts": [{"from_s": 6, "to_s": 10}]}`, http.StatusNoContent)
		times := interpreted(w.samples("west-1"), "ja")
		if next, _ := slices.BinarySearch(times, 6*time.Second); next < 100 || next == len(times) || times[next].Truncate(time.Second) != 16*time.Second {
			t.Errorf("%d packets precede the cut, and then come %v", next, times[next:min(next+1, len(times))])
		}
		w.api("west-1", "GET "+path+"/pieces/"+before.Pieces[5].Name, "", http.StatusConflict)
		joiner := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("west-3")}, Token: w.Token("lee", token.Audience), OnActivity: func(client.News) {}}))
		defer joiner.Close()
		relaytest.Await(t, "the captions", func() bool { return len(joiner.Items(protocol.Caption)) > 0 })
		if got := joiner.Items(protocol.Caption); len(got) != 2 || got[0].Text != "welcome" || got[1].Text != "goodbye" {
			t.Errorf("a joiner gets %+v", got)
		}
	})
}

func TestALobbyBeyondAPartitionIsAnsweredIfThereIsNothingToWithhold(t *testing.T) {
	inWorld(t, func(t *testing.T, world *world) {
		w := &taping{world: world}
		w.api("east-1", "PUT /event", `{"title": "Results"}`, http.StatusNoContent)
		w.cut(west...)
		time.Sleep(10 * time.Second)
		if code, list := w.ask("west-2", w.Token("eve", token.Audience), ""); code != http.StatusOK || !strings.Contains(list, `"title":"Results"`) {
			t.Errorf("it gets %d: %s", code, list)
		}
	})
}

func TestEitherRelayOfAPairPlaysAloneAndNothingThatIsCut(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"east-1", "east-2"}, {"east-2", "east-1"}} {
		relaytest.Virtual(t, func(t *testing.T) {
			w, far, near := &taping{world: &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}), t}}, pair[0], pair[1]
			w.StartAll()
			time.Sleep(10 * time.Second)
			w.host, w.ada = w.join("east-1", "hana", token.Host), w.join("east-2", "ada", token.Speaker)
			w.start()
			time.Sleep(8 * time.Second)
			w.api(near, "DELETE /recording", "", http.StatusNoContent)
			time.Sleep(15 * time.Second)
			path, viewer := "/recordings/"+w.id, w.Token("eve", token.Audience)
			for _, relay := range pair {
				w.ask(relay, viewer, "/"+w.id)
			}
			w.api(far, "PUT "+path+"/cuts", `{"cuts": [{"from_s": 0, "to_s": 2}]}`, http.StatusNoContent)
			w.Crash(far)
			time.Sleep(10 * time.Second)
			w.api(near, "GET "+path+"/export", "", http.StatusOK)
			if code, text := w.ask(near, viewer, "/"+w.id); code != http.StatusOK || decoded[played](text).Windows[0] != 1 {
				t.Errorf("without %s, a viewer gets %d: %s", far, code, text)
			}
			w.Restart(near) // its disk may have been rolled back
			time.Sleep(10 * time.Second)
			w.api(near, "GET "+path+"/export", "", http.StatusServiceUnavailable)
		})
	}
}

func (w *taping) caption(relay, text string) {
	w.t.Helper()
	w.api(relay, "POST /activity", fmt.Sprintf(`{"type": "post", "item": {"kind": "caption", "language": "en", "text": %q}}`, text), http.StatusOK)
}

func TestNoCaptionThatIsCutIsGivenBeyondAPartitionOrAtItsHeal(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		invited := w.Token("lee", token.Audience) // a later one would show nothing earlier
		time.Sleep(70 * time.Second)
		w.start()
		w.caption("east-1", "welcome")
		time.Sleep(4 * time.Second)
		w.caption("east-1", "secret")
		time.Sleep(2 * time.Second)
		w.cut(west...)
		time.Sleep(4 * time.Second)
		w.caption("east-1", "secret, in the partition")
		time.Sleep(12 * time.Second)
		w.caption("east-1", "goodbye")
		w.api("east-1", "PUT /recordings/"+w.id+"/cuts", `{"cuts": [{"from_s": 4, "to_s": 8}]}`, http.StatusAccepted)
		var told []string
		joiner := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("west-3")}, Token: invited, OnActivity: func(client.News) {}}))
		defer joiner.Close()
		expect := func(when, want string) {
			t.Helper()
			for range 200 {
				time.Sleep(50 * time.Millisecond)
				told = nil
				for _, caption := range joiner.Items(protocol.Caption) {
					told = append(told, caption.Text)
				}
				if strings.Contains(fmt.Sprint(told), "secret") {
					break
				}
			}
			if got := strings.Join(told, "|"); got != want {
				t.Fatalf("%s, a joiner has %q", when, got)
			}
		}
		expect("beyond the partition", "")
		w.caption("west-1", "live")
		expect("with a new caption", "live")
		w.api("west-2", "GET /activity", "", http.StatusServiceUnavailable)
		w.cut()
		expect("after the heal", "welcome|goodbye|live")
	})
}

func TestACutTakesALateTranslationWithItsCaptionAndNoOther(t *testing.T) {
	inTaping(t, func(t *testing.T, w *taping) {
		robot := must(relaytest.Join(relaytest.Context(t), client.Config{Relays: []string{w.URL("east-3")}, Token: w.Token("robot", token.Captioner), OnActivity: func(client.News) {}}))
		defer robot.Close()
		post := func(text string, of protocol.ItemID) protocol.ItemID {
			return must(robot.Post(t.Context(), protocol.Item{Kind: protocol.Caption, Language: "en", Text: text, Of: of}))
		}
		w.start()
		welcome := post("~welcome", 0)
		time.Sleep(7 * time.Second)
		secret := post("~secret", 0)
		post("~willkommen", welcome)
		time.Sleep(20 * time.Second)
		post("~geheim", secret)
		time.Sleep(2 * time.Second)
		w.stop()
		expect := func(want string, paths ...string) {
			t.Helper()
			for _, path := range paths {
				if got := fmt.Sprint(regexp.MustCompile(`~\w+`).FindAllString(w.api("west-1", "GET "+path, "", http.StatusOK), -1)); got != want {
					t.Errorf("%s has %s", path, got)
				}
			}
		}
		expect("[~welcome ~willkommen ~secret ~geheim]", "/recordings/"+w.id)
		w.api("east-1", "PUT /recordings/"+w.id+"/cuts", `{"cuts": [{"from_s": 6, "to_s": 10}]}`, http.StatusNoContent)
		expect("[~welcome ~willkommen]", "/recordings/"+w.id, "/activity")
	})
}
