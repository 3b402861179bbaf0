package main

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Event is one POST to the webhook.
type Event struct {
	At                T
	ID, Type, Meeting string
	Timestamp         string
	Source            Source
	Recording         Recording
	Signed, Taken     bool
}

// serveWebhook records every POST, also those that it refuses while it is down.
func (r *run) serveWebhook() (io.Closer, error) {
	listener, err := net.Listen("tcp", r.cluster.webhookAddr())
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var e Event
		body, err := io.ReadAll(req.Body)
		if err != nil { // its relay has died
			return
		}
		id, h := req.Header.Get("webhook-id"), req.Header
		signature := "v1," + base64.StdEncoding.EncodeToString(hmacOf(r.cluster.webhookSecret[:], id+"."+h.Get("webhook-timestamp")+"."+string(body)))
		e.Signed = json.Unmarshal(body, &e) == nil && e.ID == id && slices.Contains(strings.Fields(h.Get("webhook-signature")), signature)
		r.mu.Lock()
		defer r.mu.Unlock()
		e.At, e.Taken = r.now(), !r.webhookDown.Load()
		r.rec.Events = append(r.rec.Events, e)
		if !e.Taken {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

// briefMeeting is a new meeting in which one or two talk for some seconds, each on any relay, and leave.
func (r *run) briefMeeting() {
	room := "brief-" + guestName()
	talk := func() {
		s := r.guestSenderIn(room, r.anyRelay(), false, false)
		time.Sleep(r.between(2500*ms, 5*second))
		s.leave()
		s.await(func(*call) bool { return false })
	}
	r.heels(second, []func(){talk, talk}[r.pick(2):]...)
}

// awaitEvents waits until every brief meeting has been reported as ended, for at most a retry's 30 s and an unreached meeting's 30 s.
func (r *run) awaitEvents() {
	for until := r.now() + 60*second; r.now() < until; time.Sleep(second) {
		open := map[string]bool{}
		r.mu.Lock()
		for _, p := range r.rec.People {
			if strings.HasPrefix(p.Room, "brief-") {
				open[p.Room] = true
			}
		}
		for _, e := range r.rec.Events {
			if e.Taken && open[e.Meeting] && e.Type == "meeting.ended" {
				delete(open, e.Meeting)
			}
		}
		r.mu.Unlock()
		if len(open) == 0 {
			break
		}
	}
	time.Sleep(7 * second) // for any that would come again under another id
}
