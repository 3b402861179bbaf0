package main

import (
	"net/http"
	"slices"
)

const (
	tapeID    = "/meetings/" + air + "/recordings/tape"
	sceneTurn = 15 * second
)

// airRecord has ava on air and then ben, for a listener who chooses Japanese and later nothing. Its recording is cut and then hidden.
// It also has a caption, an organiser, a lobby's link, a feed out, and a viewer over HTTPS who is told to leave a slow relay.
func airRecord() *Record {
	r := soundRecord()
	first := len(r.People)
	for i, name := range []string{"ava", "ben", "kenji", "listener"} {
		p := soundSender(60 + i)
		p.Name, p.Room, p.Guest, p.Sender = name, air, true, i < 3
		r.People = append(r.People, p)
	}
	l := r.listener()
	r.People[first+2].Language, l.Kind, l.Log[0].M.Language = "ja", "audience", "ja"
	l.Log = append(l.Log, Logged{At: sceneTurn, Out: true, M: Message{Type: "listen", ID: 2}}, Logged{At: sceneTurn, M: Message{Type: "ack", ID: 2}})
	for n := uint32(1); T(n)*second < r.End; n++ {
		at := T(n) * second
		hear := func(who int, layer uint8) {
			l.Got = append(l.Got, Got{At: at, CSRC: camera(60 + who), Tag: Tag{Sender: uint8(first + who), Layer: layer, Count: 1, Seq: n, Frame: n, Captured: at}})
		}
		hear(int(bit(at >= sceneTurn, 0)), 0)
		hear(int(bit(at >= sceneTurn, 0)), voice)
		if at < sceneTurn {
			hear(2, voice)
		}
		r.FeedOut = append(r.FeedOut, Frame{at, [3]uint8{uint8(130 + 10*(n%4))}})
	}
	r.FedOut, r.Aired = Span{0, r.End}, []Aired{{Got: l.Got[0]}}
	r.Captions = []Caption{{Span: Span{9 * second, 9 * second}, ID: "1", Text: "hello"}, {ID: "2", Text: "oops", Deleted: true}}
	r.Transcripts = []Export{{Items: []Item{{Language: "en", Text: "hello"}, {Language: "es", Text: "es:hello", Of: "1"}}}}
	r.Takes = []*Take{{Span: Span{0, 10 * second}, Room: air, ID: "tape", Deleted: true}}
	for _, p := range r.People[first:] {
		p.Log = append(p.Log, Logged{M: Message{Type: "ping", Recording: Recording{"tape"}}})
	}
	r.Servings = []Serving{{Span: Span{11 * second, 11 * second}, Cuts: tapeID + "/cuts", Windows: []int{0, 1, 2, 3, 4}, Captions: []string{"hello"}},
		{Span: Span{13 * second, 13 * second}, Relay: 3, Cuts: tapeID + "/cuts", Windows: []int{0, 3, 4}, Tags: []Tag{l.Got[0].Tag}}}
	done := func(at T, register, promise string, rank int, value string) {
		r.Calls = append(r.Calls, Call{Span: Span{at, at}, Register: register, Promise: promise, Rank: rank, Value: value, Status: http.StatusNoContent})
	}
	done(0, sceneOf(air), "", 1, "ava")
	done(sceneTurn, sceneOf(air), "", 2, "ben")
	done(0, sceneOf(outRoom), "", 1, "red")
	done(12*second, tapeID+"/cuts", "cuts", 1, `[{"from_s": 2, "to_s": 6}]`)
	done(14*second, tapeID+"/published", "cuts", 1, "gone")
	for i := range 2 {
		w := &r.Calls[len(r.Calls)-1-i]
		w.Status, w.Unreached = http.StatusAccepted, []string{"b-1"}
	}
	done(0, "event for olga", "organisers", 1, "yes")
	done(0, "the screen", "lobby", 1, "yes")
	done(second, "the screen", "lobby", 2, "")
	r.Faults = []Fault{{Span: Span{20 * second, 24 * second}, Kind: "stutter", Relays: []int{4}, Share: 0.5}}
	for _, v := range r.People[testSenders : testSenders+2] {
		v.Conns[0].HTTPS, v.Log = true, append(v.Log, Logged{At: 21 * second, M: Message{Type: "move"}})
	}
	return r
}

func (r *Record) listener() *Person { return r.People[len(r.People)-1] }

// late is a packet that the listener has had, as sent again a second before the end.
func (r *Record) late(index int) Got {
	g := r.listener().Got[index]
	g.At, g.Captured, g.Seq, g.Frame = r.End-second, r.End-second, 100, 100
	return g
}

func reads(register, promise, value string) func(*Record) bool {
	return always(func(r *Record) {
		r.Calls = append(r.Calls, Call{Span: Span{16 * second, 16 * second}, Relay: 3, Register: register, Promise: promise, How: "a viewer", Value: value, Status: http.StatusOK})
	})
}

func lacks(layer uint8, name string) func(*Record) bool {
	return always(func(r *Record) {
		r.listener().Got = slices.DeleteFunc(r.listener().Got, func(g Got) bool {
			return g.Layer == layer && r.People[g.Sender].Name == name && g.At > 4*second && g.At < 8*second
		})
	})
}

func forFourSeconds(frames func(f *Frame)) func(*Record) bool {
	return always(func(r *Record) {
		for i := range 4 {
			frames(&r.FeedOut[8+i])
		}
	})
}

var airPlants = []plant{
	{"over_https", "a tunnel has no media", always(func(r *Record) { r.follower().Conns[0].Offers = nil })},
	{"over_https", "a message is malformed", always(func(r *Record) { r.follower().Conns[0].Malformed++ })},
	{"off_air", "the audience sees somebody off air", always(func(r *Record) { r.listener().Got = append(r.listener().Got, r.late(0)) })},
	{"off_air", "a player hears them", always(func(r *Record) { r.Aired[0].Got = r.late(1) })},
	{"off_air", "a recording has them", always(func(r *Record) { r.Playbacks = []Playback{{Samples: []Got{r.late(1)}}} })},
	{"off_air", "what was said off air follows its speaker on air", always(func(r *Record) { r.Aired[0].Sender, r.Aired[0].At = r.Aired[0].Sender+1, r.End })},
	{"off_air", "a seat names them", always(func(r *Record) {
		r.listener().Log = append(r.listener().Log, Logged{At: r.End, M: Message{Type: "seats", Seats: []Seat{{"ava"}}}})
	})},
	{"on_air", "somebody on air is not seen", lacks(0, "ava")},
	{"on_air", "somebody on air is not heard", lacks(voice, "ava")},
	{"on_air", "the crew miss those off air", always(func(r *Record) { r.listener().Kind = "host" })},
	{"languages", "the interpreter is not heard", lacks(voice, "kenji")},
	{"languages", "the interpreter goes on unasked", always(func(r *Record) { r.listener().Got = append(r.listener().Got, r.late(2)) })},
	{"languages", "an unwanted language crosses a trunk", always(func(r *Record) {
		r.Takes, r.Servings = nil, nil
		r.Hops = append(r.Hops, Hop{At: r.End, To: 3, Type: mediaType, ID: PacketID{Source: camera(62)}})
	})},
	{"translations", "a caption is not translated", always(func(r *Record) { r.Transcripts[0].Items = r.Transcripts[0].Items[:1] })},
	{"translations", "it is translated twice", always(func(r *Record) { r.Transcripts[0].Items = append(r.Transcripts[0].Items, r.Transcripts[0].Items[1]) })},
	{"translations", "a translation is translated", always(func(r *Record) {
		r.Transcripts[0].Items = append(r.Transcripts[0].Items, Item{Language: "it", Text: "it:es:hello"})
	})},
	{"translations", "a deleted caption's stays", always(func(r *Record) {
		r.Transcripts[0].Items = append(r.Transcripts[0].Items, Item{Language: "es", Text: "es:oops", Of: "2"})
	})},
	{"cuts", "an unreached relay lists a piece that is cut", always(func(r *Record) { r.Servings[1].Windows = r.Servings[0].Windows })},
	{"cuts", "it serves a picture of one", always(func(r *Record) { r.Servings[1].Tags[0].Captured = 3 * second })},
	{"cuts", "it serves a caption that lags one", always(func(r *Record) { r.Servings[1].Captions = []string{"hello"} })},
	{"cuts", "a piece is lost that was not cut", always(func(r *Record) { r.Servings[1].Windows = []int{0, 4} })},
	{"cuts", "an unreached relay plays what is hidden", reads(tapeID+"/published", "cuts", "")},
	{"organisers", "an event is lost", reads("event for olga", "organisers", "")},
	{"organisers", "it is listed twice", reads("event for olga", "organisers", "yesyes")},
	{"organisers", "an outsider opens it", reads("event for outsider", "organisers", "yes")},
	{"lobby", "a revoked link lets in", reads("the screen", "lobby", "yes")},
	{"feed_out", "it stands", forFourSeconds(func(f *Frame) { f.RGB[0] = 200 })},
	{"feed_out", "it is black", forFourSeconds(func(f *Frame) { f.RGB[0] = 0 })},
	{"feed_out", "it shows a studio that is off air", forFourSeconds(func(f *Frame) { f.RGB[0], f.RGB[2] = 0, f.RGB[0] })},
	{"feed_out", "it ends", always(func(r *Record) { r.FeedOut = r.FeedOut[:20] })},
	{"left_when_slow", "a slow relay keeps its clients", always(func(r *Record) { r.follower().Log = r.follower().Log[:len(r.follower().Log)-1] })},
}
