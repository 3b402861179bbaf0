package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/access"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/store/moderation"
	"trunkline/protocol"
)

type eventCommand struct {
	Set       setEventCommand    `cmd:"" help:"Set a meeting up, or change what the flags name. A new event begins backstage."`
	Show      showEventCommand   `cmd:"" help:"Print a meeting's set-up and link."`
	Live      liveCommand        `cmd:"" help:"Go live."`
	Backstage backstageCommand   `cmd:"" help:"Give the audience the holding slide, while hosts and speakers have only each other."`
	Screen    screenCommand      `cmd:"" help:"Print a link for a lobby's screen, which joins by itself and outlasts endings, or revoke one."`
	Delete    deleteEventCommand `cmd:"" help:"Delete a meeting's set-up, so that nobody can sign in. A rehearsal that it began goes live."`
}

type meetingFlags struct {
	Config  string `required:"" placeholder:"FILE" help:"The cluster file. Its relays are asked in turn until one answers."`
	Meeting string `required:"" help:"The meeting's name."`
	URL     string `help:"Ask only this address of the cluster."`
}

type (
	showEventCommand   struct{ meetingFlags }
	liveCommand        struct{ meetingFlags }
	backstageCommand   struct{ meetingFlags }
	deleteEventCommand struct{ meetingFlags }
)

type setEventCommand struct {
	meetingFlags
	Title        *string  `help:"What people see in place of the meeting's name."`
	Starts       *string  `placeholder:"TIME" help:"Such as '2027-02-01 16:00' in this machine's time zone, or 2027-02-01T16:00:00+01:00."`
	Message      *string  `help:"A line for those who wait."`
	Logo         *string  `placeholder:"URL" help:"A picture."`
	Slide        *string  `placeholder:"URL" help:"A picture for those who wait, in place of the title and the message."`
	Language     *string  `placeholder:"TAG" help:"That of the captions and the page, for those whose browsers ask for none that there is."`
	Open         *bool    `negatable:"" help:"Begin live, and not backstage."`
	Record       *bool    `negatable:"" help:"Start a recording whenever a host goes live."`
	Publish      *bool    `negatable:"" help:"Publish each later recording. Otherwise it is for hosts alone once the meeting has ended."`
	Hosts        []string `placeholder:"RULE" help:"Who may sign in as a host: ada@example.com, *@example.com, group:NAME, id:ID or *."`
	Speakers     []string `placeholder:"RULE" help:"Who may sign in as a speaker."`
	Interpreters []string `placeholder:"TAG=RULE" help:"Who may sign in to interpret, and into which language, as in ja=kenji@example.com."`
	Captioners   []string `placeholder:"RULE" help:"Who may sign in to type captions."`
	Audience     []string `placeholder:"RULE" help:"Who may sign in to watch."`
}

func (c *showEventCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.run(ctx, stdout, func(*meetingAPI) {})
}

func (c *liveCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.run(ctx, stdout, func(api *meetingAPI) { api.change(ctx, http.MethodDelete, "backstage", "", nil) })
}

func (c *backstageCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.run(ctx, stdout, func(api *meetingAPI) { api.change(ctx, http.MethodPut, "backstage", "", nil) })
}

func (c *deleteEventCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.run(ctx, stdout, func(api *meetingAPI) {
		api.change(ctx, http.MethodDelete, "access", "", nil)
		api.change(ctx, http.MethodDelete, "event", "", nil)
	})
}

func (c *setEventCommand) Run(ctx context.Context, stdout io.Writer) error {
	if err := c.change(new(protocol.Event), new(access.List)); err != nil {
		return exitError{exitBadInput, err}
	}
	return c.run(ctx, stdout, func(api *meetingAPI) {
		c.set(ctx, api)
		if api.retries() {
			c.set(ctx, api)
		}
	})
}

func (c *setEventCommand) set(ctx context.Context, api *meetingAPI) {
	var event protocol.Event
	var list access.List
	listTag, eventTag := api.call(ctx, http.MethodGet, "access", "", &list), api.call(ctx, http.MethodGet, "event", "", &event)
	if event == (protocol.Event{Open: true}) && api.header.Get(admin.SetHeader) != "true" { // it has none yet
		event.Open = false
	}
	before := list
	api.err = cmp.Or(api.err, c.change(&event, &list))
	api.change(ctx, http.MethodPut, "event", eventTag, event)
	if !reflect.DeepEqual(list, before) {
		api.change(ctx, http.MethodPut, "access", listTag, list)
	}
}

// change applies the flags that were given.
func (c *setEventCommand) change(event *protocol.Event, list *access.List) (err error) {
	for field, given := range map[*string]*string{&event.Title: c.Title, &event.Message: c.Message, &event.Logo: c.Logo, &event.Slide: c.Slide, &event.Language: c.Language} {
		*field = *cmp.Or(given, field)
	}
	for field, given := range map[*[]string][]string{&list.Hosts: c.Hosts, &list.Speakers: c.Speakers, &list.Interpreters: c.Interpreters, &list.Captioners: c.Captioners, &list.Audience: c.Audience} {
		if given == nil {
			given = *field
		}
		*field = access.ReadRules(strings.Join(given, "\n"))
	}
	event.Open, event.Record, event.Publish = *cmp.Or(c.Open, &event.Open), *cmp.Or(c.Record, &event.Record), *cmp.Or(c.Publish, &event.Publish)
	if c.Starts != nil {
		event.Starts, err = parseStart(*c.Starts)
	}
	if text, _ := json.Marshal(list); len(text) > moderation.MaxDocument { // else the event would be saved without it
		err = fmt.Errorf("the access list has %d bytes, and the limit is %d: name groups or domains in place of people", len(text), moderation.MaxDocument)
	}
	return cmp.Or(err, event.Check(), list.Check())
}

func parseStart(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04"} {
		if start, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), time.Local); err == nil || text == "" {
			return start, nil
		}
	}
	return time.Time{}, fmt.Errorf("--starts takes a time such as '2027-02-01 16:00', not %q", text)
}

func (f *meetingFlags) connect() (*meetingAPI, *config.Cluster, error) {
	cluster, err := config.Load(f.Config)
	err = cmp.Or(err, token.CheckText("meeting", f.Meeting))
	if err != nil {
		return nil, nil, exitError{exitBadInput, err}
	}
	api := &meetingAPI{urls: urlsOf(cluster, f.URL), meeting: f.Meeting, caller: rand.Text(), patience: decisionPatience}
	if len(api.urls) == 0 {
		return nil, nil, exitError{exitBadInput, errNoURL}
	}
	api.bearer, api.err = token.IssueAdmin(cluster.Key, token.Admin, time.Now().Add(24*time.Hour)) // an export can take hours
	return api, cluster, nil
}

// run makes some requests, and prints the set-up as it is then.
func (f *meetingFlags) run(ctx context.Context, stdout io.Writer, requests func(*meetingAPI)) error {
	api, cluster, err := f.connect()
	if err != nil {
		return err
	}
	requests(api)
	var (
		event protocol.Event
		list  access.List
		phase admin.Phase
	)
	for part, into := range map[string]any{"event": &event, "access": &list, "backstage": &phase} {
		api.call(ctx, http.MethodGet, part, "", into)
	}
	if api.err != nil {
		return api.err
	}
	link, now, starts := api.urls[0]+"/m/"+url.PathEscape(f.Meeting), "live", ""
	if cluster.SignIn == nil || len(list.Hosts)+len(list.Speakers)+len(list.Interpreters)+len(list.Captioners)+len(list.Audience) == 0 {
		link = "none: it needs sign_in in the cluster file, and --hosts, --speakers or --audience"
	}
	if phase.Backstage {
		now = "backstage"
	}
	if event.Record {
		now += "; going live starts a recording"
	}
	if event.Publish {
		now += "; recordings begin as published"
	}
	if !event.Starts.IsZero() {
		starts = event.Starts.Format("Monday 2 January 2006, 15:04 -07:00")
	}
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	for _, row := range [][]string{
		{"link", link}, {"now", now}, {"title", event.Title}, {"starts", starts}, {"message", event.Message}, {"logo", event.Logo}, {"slide", event.Slide},
		{"language", event.Language}, {"hosts", strings.Join(list.Hosts, ", ")}, {"speakers", strings.Join(list.Speakers, ", ")}, {"audience", strings.Join(list.Audience, ", ")},
		{"interpreters", strings.Join(list.Interpreters, ", ")}, {"captioners", strings.Join(list.Captioners, ", ")},
		{"screens", strings.Join(slices.Sorted(maps.Keys(list.Screens)), ", ")}, {"not yet on", strings.Join(api.spreading.Unreached, ", ")},
	} {
		if row[1] != "" {
			_, _ = fmt.Fprintln(table, row[0]+"\t"+row[1]) // Flush tells
		}
	}
	return table.Flush()
}

// decisionPatience outlasts a relay's wait for a leader.
const decisionPatience = 8 * time.Second

// meetingAPI makes requests about one meeting. After one has failed it makes no more.
type meetingAPI struct {
	urls                    []string // the first has not failed yet
	bearer, meeting, caller string
	query                   string // more of it, after an &
	patience                time.Duration
	sequence                int
	spreading               admin.Spreading
	header                  http.Header // of the last reply
	err                     error
}

// apiRefusal is a relay's reply.
type apiRefusal struct {
	admin.Problem
	url    string
	status int
}

func (r apiRefusal) Error() string { return r.url + ": " + r.Message }

func (a *meetingAPI) refusal() apiRefusal {
	refusal, _ := errors.AsType[apiRefusal](a.err)
	return refusal
}

// change is call for a decision. It names a version if a relay needs that.
func (a *meetingAPI) change(ctx context.Context, method, part, ifMatch string, value any) {
	if a.err != nil {
		return
	}
	a.call(ctx, method, part, ifMatch, value)
	if ifMatch == "" && a.refusal().status == http.StatusPreconditionRequired {
		a.err = nil
		a.call(ctx, method, part, a.call(ctx, http.MethodGet, part, "", new(any)), value)
	}
}

// call reads into a value, or writes it, and gives the ETag. It repeats the request at the next relay if one cannot answer.
func (a *meetingAPI) call(ctx context.Context, method, part, ifMatch string, value any) (tag string) {
	a.sequence++
	var refused error // which says more than a dead relay's silence
	inDoubt := false
	for a.err == nil {
		tag, again, err := a.try(ctx, method, part, ifMatch, value)
		if refusal, is := errors.AsType[apiRefusal](err); is && refusal.status != http.StatusNotFound {
			refused = err
		}
		inDoubt = inDoubt || again && method != http.MethodGet && mayBeDone(err)
		switch {
		case !again:
			a.err = err
			return tag
		case len(a.urls) > 1:
			a.urls = a.urls[1:]
		case inDoubt:
			a.err = fmt.Errorf("that may or may not have been done, so run this again. The last reply was from %w", cmp.Or(refused, err))
		default:
			a.err = cmp.Or(refused, err)
		}
	}
	return ""
}

// mayBeDone takes the failure of a change. Only a relay's 503, or a connection that was never made, says that it is not done.
func mayBeDone(err error) bool {
	if refusal, is := errors.AsType[apiRefusal](err); is {
		return refusal.status >= http.StatusInternalServerError && refusal.status != http.StatusServiceUnavailable
	}
	failure, is := errors.AsType[*net.OpError](err)
	return !is || failure.Op != "dial"
}

func (a *meetingAPI) try(ctx context.Context, method, part, ifMatch string, value any) (tag string, again bool, err error) {
	var body []byte
	if method == http.MethodPut {
		body, _ = json.Marshal(value) // of plain data
	}
	request, err := http.NewRequestWithContext(ctx, method, a.urls[0]+admin.Prefix+"/meetings/-/"+part+"?meeting="+url.QueryEscape(a.meeting)+a.query, bytes.NewReader(body))
	if err != nil {
		return "", false, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + a.bearer}, "If-Match": {cmp.Or(ifMatch, "*")}, admin.SequenceHeader: {fmt.Sprint(a.caller, ":", a.sequence)}}
	response, err := (&http.Client{Timeout: a.patience}).Do(request)
	if err != nil {
		return "", true, err
	}
	defer response.Body.Close()
	a.header = response.Header
	reply, tag := json.NewDecoder(response.Body), response.Header.Get("ETag")
	switch response.StatusCode {
	case http.StatusOK:
		if octets, is := value.(*[]byte); is {
			*octets, err = io.ReadAll(response.Body)
			return tag, err != nil, err
		}
		return tag, false, reply.Decode(value)
	case http.StatusAccepted:
		return tag, false, reply.Decode(&a.spreading)
	case http.StatusNoContent:
		return tag, false, nil
	}
	var problem admin.Problem
	_ = reply.Decode(&problem)                                                                                  // a proxy's page has none
	again = response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusNotFound // as from an older relay
	problem.Message = cmp.Or(problem.Message, response.Status)
	return "", again, apiRefusal{problem, a.urls[0], response.StatusCode}
}
