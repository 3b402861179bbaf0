package seeded

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/oracle"
	"trunkline/protocol"
)

// control is how users read and set a kind of register.
type control struct {
	// read and set are the API's requests. set has one for each value, or else one under "*". WHO stands for the participant.
	read  string
	set   map[string]string
	value func(register) string
	host  func(ctx context.Context, p *person, who, value string) error
}

type register struct {
	Muted, Removed, Recording, Backstage bool
	Role, Title, ID                      string
	Scene                                protocol.Scene
}

func yesIf(is bool) string {
	if is {
		return oracle.Yes
	}
	return ""
}

func either[T any](value string, yes, no T) T {
	if value == oracle.Yes {
		return yes
	}
	return no
}

var controls = map[string]control{
	"muted": {
		"GET /attendees/WHO/muted/microphone",
		map[string]string{oracle.Yes: "PUT /attendees/WHO/muted/microphone", "": "DELETE /attendees/WHO/muted/microphone"},
		func(r register) string { return yesIf(r.Muted) },
		func(ctx context.Context, p *person, who, value string) error {
			return either(value, p.Mute, p.Unmute)(ctx, who, protocol.Microphone)
		},
	},
	"removed": {
		"GET /attendees/WHO/removed",
		map[string]string{oracle.Yes: "DELETE /attendees/WHO", "": "POST /attendees/WHO/readmit"},
		func(r register) string { return yesIf(r.Removed) },
		func(ctx context.Context, p *person, who, value string) error {
			return either(value, p.Remove, p.Readmit)(ctx, who)
		},
	},
	"role": {
		"GET /attendees/WHO/role",
		map[string]string{"speaker": "PUT /attendees/WHO/role/speaker", "audience": "PUT /attendees/WHO/role/audience"},
		func(r register) string { return r.Role },
		func(ctx context.Context, p *person, who, value string) error {
			return p.SetRole(ctx, who, protocol.Role(value))
		},
	},
	"event": {
		"GET /event",
		map[string]string{"*": "PUT /event"},
		func(r register) string { return r.Title },
		func(ctx context.Context, p *person, _, value string) error {
			return p.SetEvent(ctx, &protocol.Event{Title: value, Open: true})
		},
	},
	"recording": {
		"GET /recording",
		map[string]string{oracle.Yes: "PUT /recording", "": "DELETE /recording"},
		func(r register) string { return yesIf(r.Recording) },
		func(ctx context.Context, p *person, _, value string) error {
			return either(value, p.StartRecording, p.StopRecording)(ctx)
		},
	},
	"backstage": {
		"GET /backstage",
		map[string]string{oracle.Yes: "PUT /backstage", "": "DELETE /backstage"},
		func(r register) string { return yesIf(r.Backstage) },
		func(ctx context.Context, p *person, _, value string) error {
			return either(value, p.GoBackstage, p.GoLive)(ctx)
		},
	},
	"scene": {
		"GET /scene",
		map[string]string{"*": "PUT /scene", "": "DELETE /scene"},
		func(r register) string { return strings.Join(r.Scene.People, " ") },
		func(ctx context.Context, p *person, _, value string) error {
			if value == "" {
				return p.ClearScene(ctx)
			}
			return p.SetScene(ctx, panelOf(value))
		},
	},
	"ending": {
		"GET /generation",
		map[string]string{"": "DELETE "},
		func(register) string { return "" },
		func(ctx context.Context, p *person, _, _ string) error { return p.EndMeeting(ctx) },
	},
}

func panelOf(people string) protocol.Scene {
	return protocol.Scene{Layout: protocol.PanelLayout, People: strings.Fields(people)}
}

func controlOf(r oracle.Register) (c control, who string) {
	kind, who, _ := strings.Cut(string(r), "/")
	return controls[kind], who
}

func (w *world) decide(s step) {
	c, who := controlOf(s.Register)
	d := oracle.Decision{Register: s.Register, Value: s.Value}
	if s.Who == "" {
		what, body := c.set[s.Value], ""
		if s.Register == oracle.Event {
			what, body = c.set["*"], fmt.Sprintf(`{"title": %q, "open": true}`, s.Value)
		} else if s.Register == oracle.Scene && s.Value != "" {
			what, body = c.set["*"], string(must(json.Marshal(panelOf(s.Value))))
		}
		w.decideByAPI(s, d, strings.Replace(what, "WHO", who, 1), body)
	} else if p := w.enter(s); p != nil {
		d.Call = w.ask(s, p, func(ctx context.Context) error { return c.host(ctx, p, who, s.Value) })
		d.Everywhere = len(p.Unreached()) == 0
		note(w, &w.history.Decisions, d)
	}
}

// decideByAPI is a caller of its own each time, since If-Match passes over a caller's own changes.
func (w *world) decideByAPI(s step, d oracle.Decision, what, body string) {
	headers := []string{"Trunkline-Sequence", w.unique("caller") + ":1"}
	if s.IfMatch {
		w.locked(func() { d.IfMatch = new(w.versions[d.Register]) })
		headers = append(headers, "If-Match", fmt.Sprintf(`"%d"`, *d.IfMatch))
	}
	var r reply
	d.Call, r = w.request(s, what, body, headers...)
	d.Everywhere = len(r.Unreached) == 0
	if d.Outcome == oracle.Changed && d.IfMatch == nil {
		d.Outcome = oracle.Refused
	}
	if !d.Repeated && d.Deletes == "" && d.Outcome != oracle.Unknown {
		d.Version = r.version
		w.learn(d.Register, r.version)
	}
	note(w, &w.history.Decisions, d)
}

func (w *world) learn(register oracle.Register, version *uint64) {
	if version != nil {
		w.locked(func() { w.versions[register] = *version })
	}
}

func (w *world) read(s step) {
	c, who := controlOf(s.Register)
	call := w.begin(s)
	r := w.api(s.Relay, strings.Replace(c.read, "WHO", who, 1), "")
	var body register
	r.decode(&body)
	w.learn(s.Register, r.version)
	w.noteRecording(body.ID)
	note(w, &w.history.Readings, oracle.Reading{Call: w.finish(call, r), Register: s.Register, Value: c.value(body), Version: r.version, Partial: len(r.Unreached) > 0})
}

// knock asks a relay how it would admit somebody, which shows what is in force there.
func (w *world) knock(relay, who string) {
	call := oracle.Call{By: who, Relay: relay, From: w.now()}
	r := w.fetch(relay, "POST /v1/standing", w.Token(who, token.Speaker))
	var standing protocol.Message
	if json.Unmarshal(r.body, &standing) != nil || standing.Type != protocol.Ack && standing.Reason != protocol.Removed {
		return
	}
	call = w.finish(call, r)
	note(w, &w.history.Readings, oracle.Reading{Call: call, Register: oracle.Removed(who), Value: yesIf(standing.Type != protocol.Ack)})
	if standing.Type == protocol.Ack {
		note(w, &w.history.Readings, oracle.Reading{Call: call, Register: oracle.Muted(who), Value: yesIf(len(standing.Muted) > 0)})
	}
}
