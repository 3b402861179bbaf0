package main

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"strings"
	"time"
)

const captionsPath = "/api/v1/meetings/" + air + "/activity"

// Caption is an English one, from its first sending to its acknowledgement.
type Caption struct {
	Span
	ID, Text string
	Deleted  bool
}

func (c *cluster) urls() string {
	var all []string
	for _, relay := range c.members() {
		all = append(all, c.url(relay))
	}
	return strings.Join(all, ",")
}

// translate starts two translators, each of which puts its language before a line. The second would only find translations.
func (r *run) translate() {
	for _, way := range [][2]string{{"en", "es"}, {"es", "it"}} {
		r.helper("caption-"+way[1]+".log", []string{"TRUNKLINE_TOKEN=" + r.cluster.token(air, "into-"+way[1], "captioner")},
			r.cluster.binary, "caption", "--url", r.cluster.urls(), "--from", way[0], "--language", way[1], "--", "sed", "-u", "s/^/"+way[1]+":/")
	}
}

// act repeats a request of the meeting's activity on any relay, until it is acknowledged.
func (r *run) act(m Message) (id string) {
	for ; ; time.Sleep(200 * ms) {
		var reply Item
		if status, body := r.request(r.anyRelay(), http.MethodPost, captionsPath, r.cluster.adminToken(), "", asJSON(m)); status/100 == 2 {
			_ = json.Unmarshal(body, &reply) // a deletion has none
			return reply.ID
		}
	}
}

// caption posts one, and deletes every sixth, often before it is translated.
func (r *run) caption() {
	time.Sleep(600 * ms)
	c := Caption{Span: Span{From: r.now()}, Text: rand.Text()[:10], Deleted: r.pick(6) == 0}
	c.ID = r.act(Message{Type: "post", Key: rand.Text(), Item: &Item{Kind: "caption", Language: "en", Text: c.Text}})
	c.To = r.now()
	if c.Deleted {
		time.Sleep(r.between(0, second))
		r.act(Message{Type: "set_state", Target: c.ID, State: "deleted"})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.Captions = append(r.rec.Captions, c)
}

// transcribe exports the captions when nobody posts any more.
func (r *run) transcribe(relay int) {
	var all Activity
	at, status := r.now(), r.get(relay, strings.TrimPrefix(captionsPath, "/api/v1"), &all)
	r.expect("translations", "an export on "+relayName(relay), http.StatusText(http.StatusOK), http.StatusText(status))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.Transcripts = append(r.rec.Transcripts, Export{Span: Span{at, r.now()}, Relay: relay, Items: all.Items})
}

// checkTranslations wants each caption once with one translation, or neither if it was deleted, and nothing else.
func (c *checker) checkTranslations() {
	for _, e := range c.Transcripts {
		listed := map[[3]string]int{}
		for _, item := range e.Items {
			listed[[3]string{item.Language, item.Text, item.Of}]++
		}
		for _, caption := range c.Captions {
			for _, key := range [][3]string{{"en", caption.Text, ""}, {"es", "es:" + caption.Text, caption.ID}} {
				c.Checked["translations"]++
				if want := int(bit(!caption.Deleted, 0)); listed[key] != want {
					c.violate("translations", caption.From, "the export on %s has %v %d times, not %d; acknowledged at %s", relayName(e.Relay), key, listed[key], want, stamp(caption.To))
				}
				delete(listed, key)
			}
		}
		for key := range listed {
			c.violate("translations", e.From, "the export on %s has %v, which nobody should have posted", relayName(e.Relay), key)
		}
	}
}
