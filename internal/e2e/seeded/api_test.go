package seeded

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/oracle"
	"trunkline/internal/relay/relaytest"
)

const meetingPath = "/api/v1/meetings/" + relaytest.Meeting

// reply is the API's. With no answer its code is zero, and its body is the error.
type reply struct {
	code    int
	body    []byte
	version *uint64
	// These are in the body.
	Applied   bool
	Unreached []string
}

// fetch makes a request such as "GET /readyz" on a connection of its own. headers are names and values.
func (w *world) fetch(relay, what, body string, headers ...string) (r reply) {
	ctx, cancel := context.WithTimeout(w.t.Context(), patience)
	defer cancel()
	method, path, _ := strings.Cut(what, " ")
	request := must(http.NewRequestWithContext(ctx, method, w.HTTP(relay)+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+must(token.IssueAdmin(w.Config.Key, token.Admin, time.Now().Add(time.Hour))))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	transport := &http.Transport{DialContext: relaytest.Dial}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		r.body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		return reply{body: []byte(err.Error())}
	}
	r.code = response.StatusCode
	if version, err := strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64); err == nil {
		r.version = &version
	}
	_ = json.Unmarshal(r.body, &r) // not every body is JSON
	return r
}

// api is fetch, under the meeting's path.
func (w *world) api(relay, what, body string, headers ...string) reply {
	return w.fetch(relay, strings.Replace(what, " ", " "+meetingPath, 1), body, headers...)
}

func (r reply) decode(into any) {
	if r.code == http.StatusOK {
		must(0, json.Unmarshal(r.body, into))
	}
}

func (r reply) outcome() oracle.Outcome {
	switch {
	case r.code/100 == 2:
		return oracle.Done
	case r.code == 0 && strings.HasPrefix(string(r.body), "dial "):
		return oracle.Refused
	case r.code == 0 || r.code == http.StatusGatewayTimeout || r.Applied:
		return oracle.Unknown
	case r.code == http.StatusPreconditionFailed:
		return oracle.Changed
	default:
		return oracle.Refused
	}
}

func (w *world) begin(s step) oracle.Call {
	return oracle.Call{By: "the API", Relay: s.Relay, From: w.now()}
}

func (w *world) finish(call oracle.Call, r reply) oracle.Call {
	call.To, call.Outcome, call.Reply = w.now(), r.outcome(), fmt.Sprint(r.code, " ", r.Unreached)
	if call.Outcome != oracle.Done {
		call.Reply = fmt.Sprintf("%d %.200s", r.code, strings.TrimSpace(string(r.body)))
	}
	return call
}

// request asks for a change. If its outcome is unknown, and the step says so, it repeats it unchanged. Only a success then settles it.
func (w *world) request(s step, what, body string, headers ...string) (oracle.Call, reply) {
	call := w.begin(s)
	r := w.api(s.Relay, what, body, headers...)
	call = w.finish(call, r)
	if call.Outcome != oracle.Unknown || s.Again == "" {
		return call, r
	}
	time.Sleep(time.Duration(s.Pick) * 3 * time.Millisecond)
	first := fmt.Sprintf("%s; at %.3f s at %s: ", call.Reply, w.now().Seconds(), s.Again)
	r = w.api(s.Again, what, body, headers...)
	call = w.finish(call, r)
	call.Repeated, call.Reply = true, first+call.Reply
	if call.Outcome != oracle.Done {
		call.Outcome = oracle.Unknown
	}
	return call, r
}
