package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"
)

// Take is a recording, from its confirmed start to the request that stopped it.
// A start beyond a cut that the stop has not crossed goes on under the same ID.
type Take struct {
	Span
	Room, ID  string
	Unreached []string // by its start
	Deleted   bool     // somebody has asked for that
}

// Playback is all pieces of a finished recording, as one relay gave them. A sample's At is its place in the recording, and a face's Slot is 1.
type Playback struct {
	Span
	Relay   int
	ID      string
	Samples []Got
	Final   bool
	Earlier bool // some relay ran the earlier release
	Missing []Gap
}

// Gap is in seconds since a recording began. With no To, it goes on to the end.
type Gap struct {
	From float64 `json:"from_s"`
	To   float64 `json:"to_s,omitempty"`
}

type contents struct {
	State    string
	Holders  []string
	Missing  []Gap
	InBucket bool `json:"in_bucket"`
	Pieces   []struct {
		Name  string
		Start float64 `json:"start_s"`
	}
}

func (t Take) path() string { return "/meetings/" + t.Room + "/recordings/" + t.ID }

// readPiece is written from internal/recording/doc.go. It returns the pictures and sounds.
func readPiece(piece []byte, start T) (samples []Got) {
	const headerLen, voiceTrack, faceTrack, interpreterTrack = 17, 2, 7, 9
	end := headerLen + binary.BigEndian.Uint32(piece[5:])
	table, data := bytes.NewBuffer(piece[headerLen+8:end]), bytes.NewBuffer(piece[end:])
	number := func() int {
		n, err := binary.ReadUvarint(table)
		must(err)
		return int(n)
	}
	streams := make([]struct{ track, source int }, number())
	for i := range streams {
		streams[i].track = int(table.Next(3)[0])
		streams[i].source = number()
		number()             // incarnation
		table.Next(number()) // text
		table.Next(number()) // language
	}
	for range number() {
		stream := streams[number()]
		g := Got{At: start + T(number())*time.Microsecond, CSRC: uint32(stream.source), Slot: int16(bit(stream.track == faceTrack, 0))}
		number()      // sequence number
		number()      // and the one before
		table.Next(2) // flags, level
		if body := data.Next(number()); (stream.track <= voiceTrack || stream.track == faceTrack || stream.track == interpreterTrack) && string(body) != black {
			tag, whole := readSample(body, stream.track == voiceTrack || stream.track == interpreterTrack)
			g.Tag, g.Damaged = tag, !whole
			samples = append(samples, g)
		}
	}
	return samples
}

// black is the VP8 keyframe that a recording has in place of a source that has gone.
const black = "\x30\x04\x00\x9d\x01\x2a\x80\x00\x48\x00\x00\x47\x08\x85\x85\x88\x85\x84\x88\x02\x02\x00\x06\x34" +
	"\x19\x1a\xea\x6f\x71\x17\x96\x01\xae\xa6\xf7\x11\x79\x60\x1a\xea\x6f\x6d\x00\xfe\xff\xab\x50\x80"

// readSample takes a frame apart into its packets, which are of one size and have lost their descriptors.
func readSample(body []byte, sound bool) (tag Tag, whole bool) {
	if sound || len(body) < frameHeaderLen+tagLen {
		return readTag(body, sound)
	}
	count := max(1, int(body[frameHeaderLen+3]))
	for i := range count {
		next, ok := readTag(append(make([]byte, 4), body[i*len(body)/count:(i+1)*len(body)/count]...), false)
		if !ok || int(next.Index) != i || i > 0 && next.Seq != tag.Seq+1 {
			return tag, false
		}
		tag = next
	}
	return tag, true
}

// insist repeats a change on any relay until it is confirmed, for up to 30 s.
func (r *run) insist(relay int, method, path string, w change) Call {
	for until := r.now() + 30*second; ; relay = r.anyRelay() {
		c, _ := r.callAPI(relay, method, path, w)
		if r.noteCall(path, c).confirmed() || r.now() > until {
			r.expect("recordings", fmt.Sprint(method, " ", path, " is confirmed, with ", c.Status), "true", fmt.Sprint(c.confirmed()))
			return c
		}
		time.Sleep(300 * ms)
	}
}

// tape records a meeting while something runs. number counts that meeting's recordings from 1.
func (r *run) tape(relay int, room string, number int, during func(Take)) *Take {
	path := "/meetings/" + room + "/recording"
	started := r.insist(relay, http.MethodPut, path, change{value: "yes", rank: 2*number - 1, sequence: fmt.Sprint("taper:", 2*number-1)})
	var live struct{ ID string }
	for relay, until := started.Relay, r.now()+30*second; live.ID == "" && r.now() < until; relay = r.anyRelay() {
		r.get(relay, path, &live)
	}
	take := &Take{Span: Span{From: started.To}, Room: room, ID: live.ID, Unreached: started.Unreached}
	during(*take)
	take.To = r.now()
	r.insist(r.anyRelay(), http.MethodDelete, path, change{rank: 2 * number, sequence: fmt.Sprint("taper:", 2*number)})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.Takes = append(r.rec.Takes, take)
	return take
}

// playBack reads a recording whole, once it is ready. If it is not after 40 s, it is read as it is.
func (r *run) playBack(take Take, final bool) { r.playBackOn(r.anyRelay, take, final) }

// playEveryCopy reads it on every relay.
func (r *run) playEveryCopy(take Take) {
	r.together(r.all(), func(relay int) { r.playBackOn(func() int { return relay }, take, false) })
}

func (r *run) playBackOn(relay func() int, take Take, final bool) {
	got := ""
	for until := r.now() + 40*second; got != "200 ready" && r.now() < until+20*second; sleep(r.ctx, 500*ms) {
		var index contents
		p := Playback{Span: Span{From: r.now()}, Relay: relay(), ID: take.ID, Final: final, Earlier: r.cluster.mixed()}
		got = fmt.Sprint(r.get(p.Relay, take.path(), &index), " ", index.State)
		if got == "200 finishing" && r.now() > until {
			r.expect("recordings", "the state of "+take.ID+" after 40 s", "200 ready", got)
			got = "200 ready"
		}
		if got == "200 incomplete" && len(index.Missing) > 0 && r.now() > until {
			p.Missing, got = index.Missing, "200 ready"
		}
		for i := 0; i < len(index.Pieces) && got == "200 ready"; i++ {
			status, piece := r.request(p.Relay, http.MethodGet, "/api/v1"+take.path()+"/pieces/"+index.Pieces[i].Name, r.cluster.adminToken(), "", "")
			if status != http.StatusOK {
				got = fmt.Sprint(status, " for piece ", i)
				break
			}
			p.Samples = append(p.Samples, readPiece(piece, T(index.Pieces[i].Start*float64(second)))...)
		}
		p.To = r.now()
		if got == "200 ready" {
			r.mu.Lock()
			r.rec.Playbacks = append(r.rec.Playbacks, p)
			r.mu.Unlock()
		}
	}
	r.expect("recordings", "reading "+take.path(), "200 ready", got)
}

// lookFor reads whether a recording is deleted, as the API's caller or as a viewer.
func (r *run) lookFor(relay int, take Take) {
	c := Call{Span: Span{From: r.now()}, Relay: relay}
	if r.pick(2) == 0 {
		c.Status = r.get(relay, take.path(), new(contents))
	} else {
		c.Status, _ = r.request(relay, http.MethodGet, "/v1/recordings/"+take.ID, r.cluster.token(take.Room, "watcher", "host"), "", "") // it need not be published
		c.How = "a viewer"
	}
	c.To = r.now()
	if c.Status == http.StatusNotFound || c.Status == http.StatusGone {
		c.Status, c.Value = http.StatusOK, "gone"
	}
	r.noteCall(take.path(), c)
}

// briefTakes records the show again and again, and deletes every second recording.
func (r *run) briefTakes() func() {
	number := 0
	return func() {
		number++
		take := r.tape(r.anyRelay(), show, number, func(Take) { time.Sleep(r.between(6*second, 10*second)) })
		r.playBack(*take, false)
		for range 10 { // so that it is often drawn
			r.again(func(relay int) { r.lookFor(relay, Take{Room: take.Room, ID: take.ID}) })
		}
		if number%2 == 0 {
			r.mu.Lock()
			for _, other := range r.rec.Takes {
				other.Deleted = other.Deleted || other.ID == take.ID
			}
			r.mu.Unlock()
			r.insist(r.anyRelay(), http.MethodDelete, take.path(), change{value: "gone", rank: 1})
		}
	}
}

// withRecordings records the main meeting from end to end, and the show in brief takes.
func withRecordings(script func(*run)) func(*run) {
	return func(r *run) {
		r.tape(0, meeting, 1, func(take Take) {
			r.take = take
			r.beside(func() { script(r) }, r.briefTakes(), r.hushed, r.reread)
		})
		var steps []func()
		for _, take := range r.rec.Takes {
			if !take.Deleted {
				steps = append(steps, func() { r.playBack(*take, true) })
			}
			steps = append(steps, func() { r.together(r.all(), func(relay int) { r.lookFor(relay, *take) }) })
		}
		r.heels(100*ms, steps...)
		time.Sleep(limit) // for the last webhook
	}
}

// recorders hold the main meeting's recording. Other relays make them up to three.
func (r *run) recorders() (relays []int) {
	var index contents
	for until := r.now() + 10*second; len(index.Holders) == 0 && r.now() < until; {
		r.get(r.anyRelay(), r.take.path(), &index)
	}
	r.expect("recordings", fmt.Sprint("two or more copies, on ", index.Holders), "true", fmt.Sprint(len(index.Holders) >= 2))
	for _, name := range index.Holders {
		relays = append(relays, relayNumber(name))
	}
	return append(relays, r.except(relays)...)[:3]
}

func (r *run) recorder(place int) int { return r.recorders()[place] }

func recorderFaults(r *run) {
	r.each(func() { r.crash(r.recorder(0), 3*second, "kept") }, func() { r.pause(r.recorder(1), 6*second) },
		func() { r.isolate(r.recorder(0), "both") }, func() { r.crash(r.recorder(2), 50*ms, "empty") },
		func() { r.drain(r.recorder(0)) }, func() { r.crashed(0, r.recorders()[:2], 2*second, "empty", "old") },
		func() { r.isolate(r.recorder(1), "in") })
}

func recorderRegions(r *run) {
	r.each(r.split(12*second, relaysOf(0)...), r.split(12*second, relaysOf(2)...),
		func() { r.crashed(0, relaysOf(0), 8*second, "empty", "empty", "empty") }, r.rest, r.split(10*second, relaysOf(0, 1)...),
		func() { r.crashed(0, r.all(), second) }, r.rest)
}

// whoMayWatch records two generations of one meeting, and asks every relay with each token, also after lost disks.
func whoMayWatch(r *run) {
	const room = "idle-taped"
	token := func(who string) string { return r.cluster.token(room, who, "audience") }
	tape := func(number int, removed string) *Take {
		s := r.guestSenderIn(room, r.anyRelay(), true, false)
		defer s.leave()
		take := r.tape(r.anyRelay(), room, number, func(Take) { time.Sleep(5 * second) })
		r.playBack(*take, true)
		r.insist(r.anyRelay(), http.MethodPut, take.path()+"/published", change{rank: 1})
		r.insist(r.anyRelay(), http.MethodDelete, "/meetings/"+room+"/attendees/"+removed, change{rank: 1})
		return take
	}
	early, earlyRemoved := token("early"), token("rex")
	first := tape(1, "rex")
	r.insist(r.anyRelay(), http.MethodDelete, "/meetings/"+room, change{rank: 1})
	time.Sleep(2 * second)
	next := tape(2, "rita")
	tokens := []struct{ who, token, opens string }{
		{"a token that the ending voided", early, "true false"}, {"somebody removed from the first", earlyRemoved, "false false"},
		{"the same with a new token", token("rex"), "false true"}, {"somebody who is removed now", token("rita"), "false false"},
		{"a later token", token("late"), "true true"}, {"another meeting's host", r.cluster.token(meeting, "late", "host"), "false false"},
		{"no token", "", "false false"},
	}
	ask := func() {
		r.together(r.all(), func(relay int) {
			for _, t := range tokens {
				opens := func(path string) bool {
					status, _ := r.request(relay, http.MethodGet, path, t.token, "", "")
					return status == http.StatusOK || status == http.StatusConflict
				}
				_, list := r.request(relay, http.MethodGet, "/v1/recordings", t.token, "", "")
				for what, try := range map[string]func(*Take) bool{
					"list":  func(take *Take) bool { return bytes.Contains(list, []byte(take.ID)) },
					"index": func(take *Take) bool { return opens("/v1/recordings/" + take.ID) },
					"piece": func(take *Take) bool { return opens("/v1/recordings/" + take.ID + "/0?tag=1") },
				} {
					r.expect("watching", fmt.Sprintf("the %s on %s, for %s", what, relayName(relay), t.who), t.opens, fmt.Sprint(try(first), try(next)))
				}
				r.expect("watching", "an export for "+t.who, "false", fmt.Sprint(opens("/api/v1"+first.path()+"/export?format=webm")))
			}
			r.expect("watching", "a recording under another meeting's name", "404", fmt.Sprint(r.get(relay, Take{Room: meeting, ID: first.ID}.path(), new(contents))))
		})
	}
	r.each(ask, func() { r.crashed(0, slices.Concat([]int{1, 5}, r.except([]int{1, 5})), second, "empty") }, r.rest, ask)
	r.insist(r.anyRelay(), http.MethodDelete, "/meetings/"+room, change{rank: 2})
	ask()
}

// keptAndDeleted deletes one recording while its holders are down, and brings them back with disks from before.
// The first holders of another lose their disks in turn, with time between for a new copy.
func keptAndDeleted(r *run) {
	tape := func(number int) (Take, []int) {
		r.take = *r.tape(0, meeting, number, func(Take) { hold() })
		r.playBack(r.take, false)
		r.rest()
		take := r.take
		r.again(func(relay int) { r.lookFor(relay, take) })
		return take, r.recorders()[:2]
	}
	deleted, holders := tape(1)
	kept, replicas := tape(2)
	r.cluster.snapshot()
	r.beside(func() {
		r.each(func() {
			r.heels(second, func() { r.crashed(0, holders, 5*second) }, func() {
				r.insist(r.anyRelay(), http.MethodDelete, deleted.path(), change{value: "gone", rank: 1})
			})
		}, func() { r.crashed(0, append(holders, r.except(holders)...), second, "old", "old") })
		r.crash(replicas[0], 75*second, "empty")
		r.each(func() { r.crash(replicas[1], second, "empty") })
	}, r.reread)
	r.playBack(kept, true)
	copies, _ := filepath.Glob(filepath.Join(r.cluster.dir, "data", "?-?", "recordings", deleted.ID))
	r.expect("recordings", "the deleted recording's copies", "[]", fmt.Sprint(copies))
}
