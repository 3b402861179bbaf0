package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	pieceSpan = 2 * second
	// quoteLag is for how long after a cut the captions and interpreters go too.
	quoteLag = 10 * second
)

// Serving is one reply with something of a recording that is being cut.
type Serving struct {
	Span
	Relay     int
	Cuts, How string // the register of its cuts
	Began     T      // the recording
	Windows   []int  // of a list of its pieces
	Tags      []Tag
	Captions  []string
}

// edit is a finished recording, which is cut and hidden while people watch it.
type edit struct {
	*run
	take       Take
	began      T
	cuts, hide func()

	mu    sync.Mutex
	paths []string // of the segments and pieces that the last lists have named, as a player that is open has them
}

type note struct{ Text string }

func (r *run) openEdit(take Take) *edit {
	e := &edit{run: r, take: take}
	var index struct{ Started time.Time }
	for r.get(r.anyRelay(), take.path(), &index) != http.StatusOK {
		time.Sleep(200 * ms)
	}
	e.began = index.Started.Sub(r.began)
	e.cuts, e.hide = e.cutter(), e.hider()
	return e
}

func (e *edit) change(register, method string, w change) Call {
	w.sequence = fmt.Sprint("editor:", w.rank)
	c, _ := e.callAPI(e.anyRelay(), method, register, w)
	c.Promise = "cuts"
	return e.noteCall(register, c)
}

func (e *edit) setCuts(number int, cuts []Gap) Call {
	return e.change(e.take.path()+"/cuts", http.MethodPut, change{value: asJSON(cuts), rank: number, body: asJSON(claims{"cuts": cuts})})
}

func (e *edit) cutter() func() {
	number := 0
	return func() {
		number++
		from := float64(2 * e.pick(7))
		e.setCuts(number, [][]Gap{{{from, from + 4}}, {{From: from + 4}}, {{0, 2}, {from + 4, from + 6}}, {}}[e.pick(4)])
		time.Sleep(e.between(500*ms, 3*second))
	}
}

// hider has it published for two thirds of the time.
func (e *edit) hider() func() {
	number := 0
	return func() {
		number += 2
		e.change(e.take.path()+"/published", http.MethodPut, change{rank: number - 1})
		time.Sleep(e.between(second, 3*second))
		e.change(e.take.path()+"/published", http.MethodDelete, change{value: "gone", rank: number})
		time.Sleep(e.between(500*ms, 1500*ms))
	}
}

func (e *edit) undo() {
	for !e.setCuts(1<<20, []Gap{}).confirmed() {
		time.Sleep(300 * ms)
	}
}

// watch asks any relay for one thing: as one of the audience, or by the API.
func (e *edit) watch() {
	defer time.Sleep(30 * ms)
	viewed := "/v1/recordings/" + e.take.ID
	e.mu.Lock()
	paths := slices.Concat([]string{viewed, viewed, "/api/v1" + e.take.path(), captionsPath}, e.paths)
	e.mu.Unlock()
	path := paths[e.pick([]int{4, len(paths), len(paths)}[e.pick(3)])]
	token, audience := e.cluster.adminToken(), strings.HasPrefix(path, viewed)
	if audience {
		token = e.cluster.token(air, "replayer", "audience")
	}
	s := Serving{Span: Span{From: e.now()}, Relay: e.anyOrNewest(), Cuts: e.take.path() + "/cuts", How: path, Began: e.began}
	status, body := e.request(s.Relay, http.MethodGet, path, token, "", "")
	s.To = e.now()
	if audience && (status == http.StatusOK || status == http.StatusGone) {
		e.noteCall(e.take.path()+"/published", Call{Span: s.Span, Relay: s.Relay, How: "a viewer", Promise: "cuts", Status: http.StatusOK, Value: map[int]string{http.StatusGone: "gone"}[status]})
	}
	if status != http.StatusOK {
		return
	}
	if slices.Contains(paths[:4], path) {
		e.readList(&s, body)
	} else {
		s.Tags = tagsIn(body)
	}
	e.run.mu.Lock()
	defer e.run.mu.Unlock()
	e.rec.Servings = append(e.rec.Servings, s)
}

// readList reads a player's list of pieces, the API's, or the activity's export.
func (e *edit) readList(s *Serving, body []byte) {
	var list struct {
		Captions, Items []note
		Tags, Windows   []int
		Pieces          []struct {
			Name     string
			Recorded float64 `json:"recorded_s"`
		}
	}
	must(json.Unmarshal(body, &list))
	s.Windows = list.Windows
	for _, n := range slices.Concat(list.Captions, list.Items) {
		s.Captions = append(s.Captions, n.Text)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for place, tag := range list.Tags {
		e.paths = append(e.paths, fmt.Sprintf("%s/%d?tag=%d", s.How, place, tag))
	}
	for _, piece := range list.Pieces {
		s.Windows, e.paths = append(s.Windows, int(piece.Recorded/pieceSpan.Seconds())), append(e.paths, s.How+"/pieces/"+piece.Name)
	}
	e.paths = e.paths[max(0, len(e.paths)-60):]
}

// cutsOf gives a change's cuts on the recording's clock.
func cutsOf(w Call) (spans []Span) {
	var cuts []Gap
	must(json.Unmarshal([]byte(w.Value), &cuts))
	for _, cut := range cuts {
		spans = append(spans, Span{T(cut.From * float64(second)), map[bool]T{false: T(cut.To * float64(second)), true: time.Hour}[cut.To == 0]})
	}
	return spans
}

func inWindow(cuts []Span, window int) bool {
	return slices.ContainsFunc(cuts, func(cut Span) bool { return cut.overlaps(T(window)*pieceSpan+1, T(window)*pieceSpan+1) })
}

// betrays names the first thing of a reply that lies in some cuts. It goes by when that was sent, and spares the half second at each end.
func (c *checker) betrays(s Serving, cuts []Span, taken Span, posted map[string]Span) (what string, timed bool) {
	for _, window := range s.Windows {
		if inWindow(cuts, window) {
			return fmt.Sprint("piece ", window), false
		}
	}
	inside := func(sent Span, lag T) bool {
		return sent.To < taken.To && slices.ContainsFunc(cuts, func(cut Span) bool {
			return sent.From-s.Began > cut.From+longestGap && sent.To-s.Began < cut.To+lag-longestGap
		})
	}
	for _, t := range s.Tags {
		if sender := c.People[t.Sender]; inside(Span{t.Captured, t.Captured}, quoteLag*T(bit(sender.Language != "", 0))) {
			return fmt.Sprint(layerNames[t.Layer], " of ", sender, " at ", stamp(t.Captured-s.Began)), true
		}
	}
	for _, text := range s.Captions {
		original, translated := strings.CutPrefix(text, "es:")
		if sent, known := posted[original]; known && inside(sent, quoteLag*T(bit(!translated, 0))) {
			return fmt.Sprint("the caption ", text, " of ", stamp(sent.From-s.Began)), true
		}
	}
	return "", false
}

// checkCuts wants every reply to respect the last confirmed cuts or later ones, whoever was unreached, and a list to lack no other piece.
func (c *checker) checkCuts() {
	posted, all := map[string]Span{}, map[int]bool{}
	for _, caption := range c.Captions {
		posted[caption.Text] = caption.Span
	}
	for _, s := range c.Servings {
		for _, window := range s.Windows {
			all[window] = true
		}
	}
	for _, s := range c.Servings {
		c.Checked["cuts"]++
		changes := append([]Call{{Value: "[]", Status: http.StatusNoContent}}, c.changesOf(s.Cuts)...)
		take := c.Takes[slices.IndexFunc(c.Takes, func(take *Take) bool { return take.path()+"/cuts" == s.Cuts })]
		what, timed := "", false
		if !slices.ContainsFunc(candidates(changes, c.standing(changes, s.Relay, s.From, false), s.To), func(w Call) bool {
			found, byTime := c.betrays(s, cutsOf(w), take.Span, posted)
			what, timed = found, timed || byTime
			return found == ""
		}) {
			c.judge(timed, "cuts", s.From, "%s on %s, until %s, has %s%s", s.How, relayName(s.Relay), stamp(s.To), what, history(changes, s.To))
		}
		if s.Windows != nil && !slices.ContainsFunc(candidates(changes, c.standing(changes, s.Relay, s.From, true), s.To), func(w Call) bool {
			for window := range all {
				if !slices.Contains(s.Windows, window) && !inWindow(cutsOf(w), window) {
					return false
				}
			}
			return true
		}) {
			c.violate("cuts", s.From, "%s on %s has only the pieces %v%s", s.How, relayName(s.Relay), s.Windows, history(changes, s.To))
		}
	}
}
