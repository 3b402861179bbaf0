package seeded

import (
	"cmp"
	"context"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/oracle"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// viewer speaks the protocol itself, since a client would restate a view that the relays had lost.
type viewer struct {
	turn          chan struct{}
	session       int
	token, resume string
	version       uint64
}

// view resumes a session or begins one, saves a new view, and hangs up.
func (w *world) view(s step) {
	v := &w.viewer
	v.turn <- struct{}{}
	defer func() { <-v.turn }()
	ctx, cancel := context.WithTimeout(w.t.Context(), patience)
	defer cancel()
	socket, _, err := websocket.Dial(ctx, w.URL(s.Relay), nil) //nolint:bodyclose // the library closes it
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	join := protocol.Message{ID: 1, Type: protocol.Join, Resume: v.resume, Offer: must(rtc.NewOffer(must(rtc.NewIdentity()), rtc.Shape{VideoSlots: 1})).SDP}
	if v.resume == "" {
		v.session, v.token, join.View = v.session+1, w.Token("vic", token.Audience), v.next()
	}
	join.Token = v.token
	if w.exchange(ctx, s, socket, join) {
		w.exchange(ctx, s, socket, protocol.Message{ID: 2, Type: protocol.SetView, View: v.next()})
	}
}

func (v *viewer) next() *protocol.View {
	v.version++
	return &protocol.View{Version: v.version, Stage: &protocol.Tile{Source: protocol.SourceID(v.version)}}
}

// exchange reports whether a request is acknowledged.
func (w *world) exchange(ctx context.Context, s step, socket *websocket.Conn, request protocol.Message) bool {
	v := &w.viewer
	fact := oracle.View{Call: oracle.Call{By: "vic", Relay: s.Relay, From: w.now(), Outcome: oracle.Unknown}, Session: v.session, Resumes: request.View == nil}
	var m protocol.Message
	for err := wsjson.Write(ctx, socket, request); err == nil && m.Type != protocol.Ack && m.Type != protocol.Refused && m.Type != protocol.Closed; {
		m = protocol.Message{}
		err = wsjson.Read(ctx, socket, &m)
		v.resume = cmp.Or(m.Resume, v.resume)
	}
	fact.To, fact.Reply, fact.Ended = w.now(), string(m.Reason)+" "+m.Detail, m.Reason == protocol.Ended
	if view := cmp.Or(request.View, m.View); view != nil {
		fact.Version = view.Version
	}
	switch {
	case m.Type == protocol.Ack:
		fact.Outcome = oracle.Done
	case m.Reason == protocol.Ended, m.Reason == protocol.MeetingEnded, m.Reason == protocol.Superseded:
		v.resume = ""
	}
	note(w, &w.history.Views, fact)
	return fact.Outcome == oracle.Done
}
