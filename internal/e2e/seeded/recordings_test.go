package seeded

import (
	"net/http"
	"regexp"
	"slices"
	"time"

	"trunkline/client"
	"trunkline/internal/lab/oracle"
	"trunkline/protocol"
)

// soundHead says in Opus that a packet has oracle.SoundSpan.
const soundHead = "\x18"

// texts finds what world.unique has made, in any format that neither compresses nor encrypts.
var texts = regexp.MustCompile(`~[a-z]+\.\d+~`)

func (w *world) speak(who string, c *client.Client) {
	for ; c.Err() == nil; time.Sleep(oracle.SoundSpan) {
		told, _ := c.Recording()
		sound := oracle.Sound{Who: who, Text: w.unique(who), At: w.now(), Recording: told.ID, Backstage: c.Backstage()}
		w.noteRecording(told.ID)
		w.locked(func() {
			w.sounds[sound.Text], w.history.Sounds = len(w.history.Sounds), append(w.history.Sounds, sound)
		})
		_ = c.WriteSound(sound.At, 25, []byte(soundHead+sound.Text)) // it fails between two relays
	}
}

func (w *world) listen() (onSound func(client.Sound), onConnection func(protocol.Relay, error)) {
	home := "its first relay"
	return func(s client.Sound) {
		w.locked(func() {
			if sound := &w.history.Sounds[w.sounds[string(s.Data[len(soundHead):])]]; sound.HeardOn == "" {
				sound.HeardOn = home
			}
		})
	}, func(relay protocol.Relay, _ error) { home = relay.Name }
}

func (w *world) noteRecording(id string) {
	w.locked(func() {
		if id != "" && !slices.Contains(w.recorded, id) {
			w.recorded = append(w.recorded, id)
		}
	})
}

func (w *world) knownRecordings() (ids []string) {
	w.locked(func() { ids = slices.Clone(w.recorded) })
	return ids
}

// contents is the API's word on a recording.
type contents struct {
	ID, State                     string
	Started                       time.Time
	Missing, Interrupted, Unheard []struct {
		From   float64  `json:"from_s"`
		To     *float64 `json:"to_s"`
		Relays []string
	}
	Pieces []struct{ Name string }
}

// listRecordings also reports whether the relay seems to be in a minority.
func (w *world) listRecordings(s step) (all []contents, minority bool) {
	var body struct{ Recordings []contents }
	call := w.begin(s)
	r := w.api(s.Relay, "GET /recordings", "")
	r.decode(&body)
	listing := oracle.Listing{Call: w.finish(call, r), Partial: len(r.Unreached) > 0}
	for _, c := range body.Recordings {
		w.noteRecording(c.ID)
		listing.IDs = append(listing.IDs, c.ID)
	}
	note(w, &w.history.Listings, listing)
	away := slices.DeleteFunc(r.Unreached, func(name string) bool { return !slices.Contains(w.names, name) })
	return body.Recordings, listing.Outcome != oracle.Done || 2*len(away) >= len(w.names)
}

// play fetches every recording that anybody has heard of.
func (w *world) play(s step) {
	_, before := w.listRecordings(s)
	var playbacks []oracle.Playback
	for _, id := range w.knownRecordings() {
		playbacks = append(playbacks, w.playOne(s, id))
	}
	_, after := w.listRecordings(s)
	for _, p := range playbacks {
		p.Minority = before || after
		note(w, &w.history.Playbacks, p)
	}
}

func (w *world) playOne(s step, id string) oracle.Playback {
	var c contents
	call := w.begin(s)
	r := w.api(s.Relay, "GET /recordings/"+id, "")
	if r.code == http.StatusNotFound {
		call = w.finish(call, r)
		call.Outcome = oracle.Done
		return oracle.Playback{Call: call, ID: id, Gone: true}
	}
	r.decode(&c)
	p := oracle.Playback{ID: id, State: c.State, Started: c.Started.Sub(w.began)}
	at := func(seconds float64) time.Duration { return p.Started + time.Duration(seconds*float64(time.Second)) }
	for _, gap := range slices.Concat(c.Missing, c.Interrupted, c.Unheard) {
		span := oracle.Span{From: at(gap.From), To: forever}
		if gap.To != nil {
			span.To = at(*gap.To)
		}
		p.Lacks = append(p.Lacks, span)
	}
	for _, piece := range c.Pieces {
		if r.code == http.StatusOK {
			r = w.api(s.Relay, "GET /recordings/"+id+"/pieces/"+piece.Name, "")
			p.Sounds = append(p.Sounds, texts.FindAllString(string(r.body), -1)...)
		}
	}
	p.Call = w.finish(call, r)
	return p
}

// explainsUnheard wants evidence for each second that is unheard. Near it, a sound was heard or allowed and is not played, or the relay was struck.
func (w *world) explainsUnheard(c contents) bool {
	if len(c.Unheard) == 0 {
		return true
	}
	p := w.playOne(step{Relay: w.names[0]}, c.ID)
	var lacks []time.Duration
	w.locked(func() {
		end := forever
		for _, d := range w.history.Decisions {
			if (d.Register == oracle.Ending || d.Register == oracle.Recording && d.Value != oracle.Yes) && d.Outcome != oracle.Refused && d.Outcome != oracle.Changed && d.From > p.Started {
				end = min(end, d.From)
			}
		}
		for _, s := range w.history.Sounds {
			if slices.Contains(p.Sounds, s.Text) { // an end takes time to be decided
				end = max(end, s.At)
			}
		}
		for _, s := range w.history.Sounds {
			if !s.Backstage && p.Started < s.At && s.At < end && !slices.Contains(p.Sounds, s.Text) && (s.HeardOn != "" || oracle.Allowed(&w.history, s)) {
				lacks = append(lacks, s.At)
			}
		}
	})
	for _, gap := range c.Unheard {
		if gap.To == nil || p.Outcome != oracle.Done {
			return false
		}
		for _, relay := range gap.Relays {
			evidence := slices.Concat(lacks, w.plan.strikesOf(relay))
			for second := gap.From; second < *gap.To; second++ {
				at := p.Started + time.Duration(second*float64(time.Second))
				if !slices.ContainsFunc(evidence, func(t time.Duration) bool { return t-3*time.Second <= at && at <= t+4*time.Second }) { // a break, in whole pieces
					return false
				}
			}
		}
	}
	return true
}

// strikesOf gives the times at which a relay is stopped or paused.
func (p plan) strikesOf(relay string) (times []time.Duration) {
	for _, s := range p.Steps {
		if slices.Contains([]string{"kill", "power", "pause", "drain"}, s.Do) && slices.Contains(s.Side, relay) {
			times = append(times, s.At)
		}
	}
	return times
}

func (w *world) deleteRecording(s step) {
	if ids := w.knownRecordings(); len(ids) > 0 {
		id := ids[s.Pick%len(ids)]
		w.decideByAPI(s, oracle.Decision{Register: oracle.Recording, Deletes: id}, "DELETE /recordings/"+id, "")
	}
}
