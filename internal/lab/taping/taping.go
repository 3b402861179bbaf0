// Package taping records a scenario's meetings through the relays' API, and reads the recordings back for package witness to judge.
package taping

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/internal/lab/witness"
	"trunkline/internal/recording"
	"trunkline/protocol"
)

const (
	// patience is for one request, which a paused relay never answers.
	patience = 4 * time.Second
	// A recording that is not ready after readyWithin has failed.
	readyWithin = 30 * time.Second
)

// Operator makes the recordings of one run.
type Operator struct {
	Scenario *scenario.Scenario
	Cluster  *config.Cluster
	// Running may be true of a relay that this host cannot see.
	Running func(relay int) bool

	tapes     []*witness.Tape
	directing sync.WaitGroup
	picks     atomic.Uint64
}

// Start begins the recording of each meeting that has one, in its region.
func (o *Operator) Start(ctx context.Context) {
	for number, meeting := range o.Scenario.Meetings {
		if meeting.Record {
			_, err := o.call(ctx, number, http.MethodPut, "recording")
			o.tapes = append(o.tapes, &witness.Tape{Meeting: number, Start: audit.Now()})
			fail(o.tapes[len(o.tapes)-1], err)
		}
	}
}

func fail(tape *witness.Tape, err error) {
	if err != nil {
		tape.Failure = cmp.Or(tape.Failure, err.Error())
	}
}

// Rank is faults.Stage's for the victim recorder. It takes the first recorded meeting's holders in turn.
func (o *Operator) Rank(ctx context.Context) []int64 {
	ranks := make([]int64, len(o.Cluster.Relays))
	listing, _ := o.find(ctx, slices.IndexFunc(o.Scenario.Meetings, func(m scenario.Meeting) bool { return m.Record })) // or any relay is drawn
	turn := o.picks.Add(1) + o.Scenario.Seed
	for i, relay := range o.Cluster.Relays {
		if place := slices.Index(listing.Holders, relay.Name); place >= 0 {
			ranks[i] = 1 + int64((turn+uint64(place))%uint64(len(listing.Holders)))
		}
	}
	return ranks
}

// Finish stops the recordings, and reads each when it is ready.
func (o *Operator) Finish(ctx context.Context) []*witness.Tape {
	o.directing.Wait()
	for _, tape := range o.tapes {
		tape.Stop = audit.Now()
		_, err := o.call(ctx, tape.Meeting, http.MethodDelete, "recording")
		fail(tape, err)
	}
	for _, tape := range o.tapes {
		fail(tape, o.read(ctx, tape))
	}
	return o.tapes
}

func (o *Operator) find(ctx context.Context, meeting int) (recording.Listing, error) {
	var list admin.Recordings
	body, err := o.call(ctx, meeting, http.MethodGet, "recordings")
	if err := cmp.Or(err, json.Unmarshal(body, &list)); err != nil || len(list.Recordings) != 1 {
		return recording.Listing{}, cmp.Or(err, fmt.Errorf("the meeting has %d recordings", len(list.Recordings)))
	}
	return list.Recordings[0], nil
}

func (o *Operator) read(ctx context.Context, tape *witness.Tape) error {
	listing, err := o.find(ctx, tape.Meeting)
	for ; listing.State != recording.Ready; listing, err = o.find(ctx, tape.Meeting) {
		if ctx.Err() != nil || audit.Now().Sub(tape.Stop) > readyWithin {
			return cmp.Or(err, fmt.Errorf("it is still %s, %v after its stop", listing.State, readyWithin))
		}
		time.Sleep(100 * time.Millisecond)
	}
	tape.Ready = audit.Now()
	var contents admin.Contents
	body, err := o.call(ctx, tape.Meeting, http.MethodGet, "recordings/"+listing.ID)
	err = cmp.Or(err, json.Unmarshal(body, &contents))
	for _, scene := range contents.Scenes {
		shots := witness.Taped[[]protocol.SourceID]{At: time.Duration(scene.At * float64(time.Second))}
		for _, shot := range scene.Shots {
			if shot.Main() {
				shots.Sample = append(shots.Sample, witness.StagePlace)
			} else if shot.Source != 0 {
				shots.Sample = append(shots.Sample, shot.Source)
			}
		}
		tape.Shots = append(tape.Shots, shots)
	}
	for i := 0; err == nil && i < len(contents.Pieces); i++ {
		body, err = o.call(ctx, tape.Meeting, http.MethodGet, "recordings/"+listing.ID+"/pieces/"+contents.Pieces[i].Name)
		err = cmp.Or(err, takePiece(tape, time.Duration(contents.Pieces[i].Start*float64(time.Second)), body))
	}
	return err
}

func takePiece(tape *witness.Tape, start time.Duration, piece []byte) error {
	samples, err := recording.Parse(piece)
	for _, s := range samples {
		if s.Track.IsPicture() && !s.Blank() { // which is a gap like any other
			var tag synth.Tag
			err = cmp.Or(err, tag.ReadEnd(s.Data))
			pictures := &tape.Pictures
			if s.Track == recording.Face {
				pictures = &tape.Faces
			}
			*pictures = append(*pictures, witness.Taped[synth.Tag]{At: start + s.At, Sample: tag})
		} else if s.Track == recording.Voice {
			sound, damage := synth.ReadSound(s.Data)
			tape.Sounds, err = append(tape.Sounds, witness.Taped[synth.Sound]{At: start + s.At, Sample: sound}), cmp.Or(err, damage)
		}
	}
	return err
}

// call asks the relays in turn, from the first of the meeting's region on, until one does it.
func (o *Operator) call(ctx context.Context, number int, method, path string, content ...byte) (body []byte, err error) {
	meeting, relays := &o.Scenario.Meetings[number], o.Scenario.Relays()
	first := slices.IndexFunc(relays, func(r scenario.Relay) bool { return r.Region == meeting.RecordedIn() })
	err = fmt.Errorf("%s %s: no relay runs", method, path)
	for i := 0; err != nil && i < len(relays) && ctx.Err() == nil; i++ {
		if relay := (first + i) % len(relays); o.Running(relay) {
			body, err = o.try(ctx, method, o.Cluster.Relays[relay].HTTP.URL+admin.Prefix+"/meetings/"+url.PathEscape(meeting.Name)+"/"+path, content)
		}
	}
	return body, err
}

func (o *Operator) try(ctx context.Context, method, address string, content []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	bearer, unsigned := token.IssueAdmin(o.Cluster.Key, token.Admin, time.Now().Add(time.Hour))
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(content))
	if err := cmp.Or(unsigned, err); err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+bearer)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %s", method, request.URL.Path, response.Status, body)
	}
	return body, err
}
