package main

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"
)

// T is time since the recorder began the run.
type T = time.Duration

const (
	ms     = time.Millisecond
	second = time.Second
	never  = T(1 << 62)
)

// Record is all that was seen from outside in one run. The checks read nothing else.
type Record struct {
	Scenario           string
	Earlier            bool // it began on the earlier release
	Seed               uint64
	Regions, PerRegion int
	Webhook            bool // the cluster had a receiver
	Untimed            bool // only what no slowness explains is a breach
	Steady             bool // nobody came or went, and nobody was cut off
	Joins              bool // only the first three relays of each region ran at the start
	Start, End         T    // everybody had joined; the run was stopped
	Faults             []Fault
	Stops              []Stop
	Hops               []Hop
	People             []*Person // the steady senders first. A sender's number is its index.
	Probes             []Probe
	Rulings            []Ruling
	Calls              []Call
	Exports            []Export
	Played             []Got // by WHEP players
	Rosters            []Roster
	Attendance         []Attendance
	Rolls              []Roll
	Takes              []*Take
	Playbacks          []Playback
	Films              []Playback // as exported
	Feeds              []Feed
	Aired              []Aired
	Captions           []Caption
	Transcripts        []Export
	Servings           []Serving
	FeedOut            []Frame
	FedOut             Span // while it was owed
	Events             []Event
	Stalls             []Span // of the recorder itself, 50 ms or more
	ProxyDrops         int    // datagrams that overflowed the proxy's own sockets
	Died               []string
}

type Span struct{ From, To T }

func (s Span) overlaps(from, to T) bool { return s.From <= to && from <= s.To }

type Fault struct {
	Span
	Kind, Detail string
	Relays       []int
	ForGood      bool     // those are no members afterwards
	Disks        []string // with which the first of those start again
	Cut          [][2]int // from relay, to relay
	Trunks       [][2]int // by regions, the lower first
	Capacity     float64  // of those trunks
	Lag          T        // that they reach
	Share        float64  // of the CPU under a throttle, or of the time for which a stutter runs
}

func (f Fault) hits(relay int) bool { return slices.Contains(f.Relays, relay) }
func (f Fault) kills() bool         { return f.Kind == "crash" || f.Kind == "drain" }

// Stop is a time in which a throttled relay had used its whole quota.
type Stop struct {
	Span
	Relay int
}

// What became of a datagram.
const (
	delivered = iota
	lost
	overflowed
	cut
)

// Hop is one datagram between two relays, read as docs/links.md says.
type Hop struct {
	At, Arrives             T
	From, To, Type, Outcome uint8
	Size, Link, LinkSeq     uint16
	Count                   uint8 // of parity
	Voice                   bool
	ID                      PacketID
	Timestamp               uint32
}

type PacketID struct {
	Source      uint32
	Incarnation uint16
	Layer       uint8
	Seq         uint32
}

type Person struct {
	Name, Room, Kind, Style string
	Sender, Stubborn        bool
	Listens                 bool
	HTTPS                   bool   // it takes its media on the WebSocket, from a relay that offers that
	Language                string // of an interpreter
	Guest                   bool   // it comes and goes, so nobody is owed its picture, and it is owed none
	Line                    Line
	Dials                   []T
	Conns                   []*Conn
	Log                     []Logged // signalling, without ping, pong and SDP
	Counts                  []Logged
	Wants                   []Want
	Got                     []Got
	Sent                    []Sent
	Spoke                   []Span
	KeyRequests             []KeyRequest
	PLIs                    int
}

// Line is a last mile, or one way of a trunk. The zero Line passes everything at once.
type Line struct {
	Capacity     float64 // bits a second
	Delay, Queue T
	Bucket       int     // unless zero, a policer of so many bytes takes the place of the queue
	BulkFrom     T       // unless zero, a bulk flow shares the queue from then on
	UpLoss       float64 // of what the client sends
}

type Conn struct {
	Span
	Relay     int
	Office    bool // its media comes from an office relay
	HTTPS     bool
	Malformed int // binary messages
	MediaUp   T
	Why       string // it ended
	Offers    []Offer
	Silences  []Span // of over 0.5 s on a WebSocket that has heartbeats
}

// Offer is the open header of one RTP packet of media that a relay sent to a client, before the last mile.
type Offer struct {
	At             T
	Source, Origin uint32
	Seq            uint16
	Outcome        uint8
	Voice          bool
	Again          bool // it is RTX, or is not the newest of its slot
	Asked          bool // and it used up a report of its own
}

type Logged struct {
	At   T
	Conn int
	Out  bool
	M    Message
}

// Want is what each slot should show from an instant on: a sender (or -1) and a layer. Slot 0 is the stage.
type Want struct {
	At            T
	Sender, Layer [slots]int
}

// Got is one RTP packet of media as it came, before any reordering or removal of copies.
type Got struct {
	At           T
	Conn, Slot   int16
	RTPSeq       uint16
	RTX, Damaged bool
	Asked        bool // by NACK, or in transport-wide feedback
	CSRC         uint32
	Tag
	place uint32 // among its connection's packets, at the socket
}

type Sent struct {
	At        T
	ID        PacketID // with the 16 bits of RTP
	Timestamp uint32
	Voice     bool
}

type KeyRequest struct {
	At          T
	Conn, Layer int
	Message     bool
}

// Probe is one scripted question with a known right answer.
type Probe struct {
	At                       T
	Promise, What, Want, Got string
}

// undecided stands for the reply to a ruling whose connection has ended or is silent.
const undecided = "undecided"

// Ruling is a host's request, from when it was sent to its reply.
type Ruling struct {
	Span
	Type, Kind, Reply string
	Person            int
	Unreached         []string
	Lifted            Span // unless zero, the request that undid it
	Relay             int
	Applied, Held     bool
}

// perRegion is the number of relays in each region. A process runs or checks one record at a time.
var perRegion = 3

func regionOf[N int | uint8](relay N) int { return int(relay) / perRegion }
func regionName(region int) string        { return string(rune('a' + region)) }
func relayName[N int | uint8](relay N) string {
	return fmt.Sprintf("%s-%d", regionName(regionOf(relay)), int(relay)%perRegion+1)
}
func relayNumber(name string) int {
	n, err := strconv.Atoi(name[2:])
	must(err)
	return int(name[0]-'a')*perRegion + n - 1
}
func relaysOf(regions ...int) (relays []int) {
	for _, region := range regions {
		for i := range perRegion {
			relays = append(relays, region*perRegion+i)
		}
	}
	return relays
}
func trunkOf(a, b int) [2]int { return [2]int{min(a, b), max(a, b)} }
func stamp(t T) string        { return fmt.Sprintf("%.3fs", t.Seconds()) }

func (r *Record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	return errors.Join(gob.NewEncoder(w).Encode(r), w.Flush(), f.Close())
}

func load(path string) (*Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := new(Record)
	return r, gob.NewDecoder(bufio.NewReader(f)).Decode(r)
}
