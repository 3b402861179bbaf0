package cascade_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/internal/lab/agenda"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const meeting = "m"

// world is a few nodes on virtual time, with scripted taps. Regions are a, b, c...; relays a0, a1...
type world struct {
	pinned     media.Pin
	pinVersion uint64
	t          testing.TB
	now        mono.Time
	steps      agenda.Agenda[func()]
	serial     int // counts the steps, and seeds each relay that starts
	layout     cluster.Layout
	relays     map[string]*relay
	trunks     map[[2]int]*netem.Link
	// crossed counts the media that each trunk has carried, in either direction.
	crossed map[crossing]int
	across  int // packets of any kind that were sent to another region
	// reached counts what each relay has been sent, but for what found it dead.
	reached map[arrival]int
	late    map[[2]string]time.Duration // holds up the media that one relay sends to another, in order
	longer  map[[2]string]time.Duration // the path from one relay to another, than its trunk
	ahead   map[string]time.Duration    // the clock of a relay that starts
	// misled says that a relay has been lied to, so that media need not be right.
	misled   bool
	sender   map[[2]int]*relay  // of the last media on each way of each trunk
	cut      map[[2]string]bool // from one relay to another
	probes   map[int]int        // packets, by the region that sent them; nil when they are not counted
	overhead map[int]int        // bytes of control and hellos, by the region that sent them over a trunk; nil likewise
}

type crossing struct {
	trunk [2]int
	media.Header
}

type arrival struct {
	relay string
	media.Header
}

type relay struct {
	cluster.Relay
	*cascade.Node
	world         *world
	log           strings.Builder
	down          bool
	dead          bool // it is down, and its kernel says so
	stoppedUntil  mono.Time
	due           mono.Time
	behind        time.Duration // how long media is said to have lain unread
	sources       map[protocol.SourceID]feed.SourceChanged
	activeSpeaker protocol.SourceID
	claim         uint64
	speakerSince  mono.Time
	pinned        bool
	sound         []*media.Frame
	recent        []*media.Frame // in the last Frames
	count         int
	wakeUps       int // that it has been sent
	vouched       []feed.Vouched
	cut           bool
	gone          feed.SourceGone // the last
	displaced     []string
	brokenAt      [protocol.LayerCount]mono.Time
	farthest      time.Duration
	frames        [protocol.LayerCount][]*media.Frame
	asked         [protocol.LayerCount]int // keyframes
	key           [protocol.LayerCount]bool
	unwatched     bool           // its sender's high layer
	gated         bool           // its sender is not asked for keyframes
	paused        media.LayerSet // its sender leaves these out
	repeats       bool           // all that it sends is a resting picture
	control       int            // bytes that it has sent and been sent, but for media, FEC and probes
}

// newWorld takes the regions' sizes, and trunks such as "ab", each of 30 ms. Every test ends by checking for copies.
func newWorld(t testing.TB, sizes []int, trunks ...string) *world {
	w := &world{
		t: t, now: mono.Time(time.Hour), relays: map[string]*relay{}, trunks: map[[2]int]*netem.Link{},
		crossed: map[crossing]int{}, sender: map[[2]int]*relay{}, reached: map[arrival]int{}, late: map[[2]string]time.Duration{},
	}
	for region, size := range sizes {
		w.layout.Regions = append(w.layout.Regions, cluster.Region{Name: string(rune('a' + region))})
		for i := range size {
			name := fmt.Sprint(w.layout.Regions[region].Name, i)
			w.layout.Regions[region].Relays = append(w.layout.Regions[region].Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name, Region: region})
		}
	}
	for i, name := range trunks {
		a, b := int(name[0]-'a'), int(name[1]-'a')
		w.layout.Trunks = append(w.layout.Trunks, cluster.Trunk{Between: [2]int{a, b}})
		w.trunks[[2]int{a, b}], w.trunks[[2]int{b, a}] = netem.NewLink(netem.Shape{}, 1, uint64(2*i)), netem.NewLink(netem.Shape{}, 1, uint64(2*i+1))
		w.shape(name, 0, 0.01)
	}
	for _, member := range w.layout.Relays() {
		w.start(member)
	}
	w.run(2 * time.Second)
	t.Cleanup(func() {
		for packet, times := range w.crossed {
			if times > 1 && !w.misled {
				t.Fatalf("%+v crossed %d times", packet, times)
			}
		}
		for packet, times := range w.reached {
			if times > 1 && !w.misled {
				t.Fatalf("%+v was sent there %d times", packet, times)
			}
		}
	})
	return w
}

func (w *world) shape(trunk string, capacity units.Rate, loss float64) {
	a, b := int(trunk[0]-'a'), int(trunk[1]-'a')
	for _, way := range [][2]int{{a, b}, {b, a}} {
		w.trunks[way].SetShape(netem.Shape{Delay: 30 * time.Millisecond, Loss: loss, Capacity: capacity, Queue: 50 * time.Millisecond})
	}
}

func (w *world) start(member cluster.Relay) { w.startWith(member, &w.layout, cluster.Key{1}) }

// startWith gives a relay a cluster file of its own.
func (w *world) startWith(member cluster.Relay, file *cluster.Layout, keys ...cluster.Key) {
	r := &relay{Relay: member, world: w, sources: map[protocol.SourceID]feed.SourceChanged{}}
	r.Node = cascade.New(w.now, mesh.Config{
		Layout: file, Self: member.ID, Keys: keys, Log: slog.New(slog.NewTextHandler(&r.log, nil)),
		Random: rand.NewChaCha8([32]byte{member.Name[0], member.Name[1], byte(w.serial)}), Transmit: r.transmit, WallOffset: w.ahead[member.Name],
		Datagram: func(cluster.RelayID, []byte) {},
	}, r.hear)
	r.SetPin(w.now, meeting, w.pinVersion, w.pinned)
	w.relays[member.Name] = r
	r.advance()
}

func (w *world) at(at mono.Time, do func()) {
	w.serial++
	w.steps.Add(max(at, w.now), do)
}

func (w *world) run(d time.Duration) {
	until := w.now.Add(d)
	for w.steps.Next() <= until {
		w.now = w.steps.Next()
		w.steps.Take()()
	}
	w.now = until
}

func (r *relay) advance() {
	if r.world.now < r.stoppedUntil {
		r.world.at(r.stoppedUntil+1, r.advance) // after it has read what has come
		return
	}
	if due := r.Advance(r.world.now); due < r.due || r.due <= r.world.now {
		r.due = max(due, r.world.now+1)
		r.world.at(r.due, func() {
			if !r.down && r.due <= r.world.now {
				r.advance()
			}
		})
	}
}

func (r *relay) transmit(id cluster.RelayID, packet []byte) {
	if other, _ := r.world.layout.Find(id); other.Region != r.Region {
		r.world.across++
	}
	w, kind := r.world, wire.Type(packet[0]&7)
	to, _ := w.layout.Find(id)
	if far := w.relays[to.Name]; kind == wire.Media && (far == nil || !far.dead) {
		header, _ := wire.ParseMediaHeader(packet[wire.MediaStart:])
		w.reached[arrival{to.Name, header.Header}]++
	}
	if kind == wire.WakeUp {
		w.relays[to.Name].wakeUps++
	}
	if late := w.late[[2]string{r.Name, to.Name}]; late > 0 && (kind == wire.Media || kind == wire.FEC) {
		packet = slices.Clone(packet)
		w.at(w.now.Add(late), func() { r.put(to, packet) })
	} else {
		r.put(to, packet)
	}
}

func (r *relay) put(to cluster.Relay, packet []byte) {
	w := r.world
	if len(packet) > wire.MaxDatagram {
		w.t.Fatalf("%s sent %d bytes", r.Name, len(packet))
	}
	if w.probes != nil && wire.Type(packet[0]&7) == wire.Probe {
		w.probes[r.Region]++
	}
	if w.cut[[2]string{r.Name, to.Name}] {
		return
	}
	if far := w.relays[to.Name]; far != nil && wire.Type(packet[0]&7) == wire.Control {
		r.control, far.control = r.control+len(packet)+netem.HeaderBytes, far.control+len(packet)+netem.HeaderBytes
	}
	fate := netem.Fate{At: w.now.Add(100 * time.Microsecond)}
	if way := [2]int{r.Region, to.Region}; way[0] != way[1] {
		fate = w.trunks[way].Send(w.now, len(packet))
		if kind := wire.TypeOf(packet); w.overhead != nil && (kind == wire.Control || kind == wire.Hello) {
			w.overhead[r.Region] += len(packet) + netem.HeaderBytes
		}
		fate.At = fate.At.Add(w.longer[[2]string{r.Name, to.Name}])
		if wire.Type(packet[0]&7) == wire.Media && fate.Outcome == netem.Delivered {
			header, _ := wire.ParseMediaHeader(packet[wire.MediaStart:])
			w.crossed[crossing{[2]int{min(way[0], way[1]), max(way[0], way[1])}, header.Header}]++
			w.sender[way] = r
		}
	}
	if packet = slices.Clone(packet); fate.Outcome == netem.Delivered {
		var arrive func()
		arrive = func() {
			if far := w.relays[to.Name]; far != nil && w.now < far.stoppedUntil {
				w.at(far.stoppedUntil, arrive)
			} else if far != nil && !far.down {
				arrived := fate.At
				if kind := wire.Type(packet[0] & 7); kind == wire.Media || kind == wire.FEC {
					arrived = arrived.Add(-far.behind)
				}
				far.Mesh.Receive(w.now, arrived, packet)
				if w.now > far.stoppedUntil {
					far.advance()
				}
			} else if far != nil && far.dead && r.Region == far.Region && !r.down {
				r.Mesh.Refused(w.now, to.ID, packet)
				r.advance()
			}
		}
		w.at(fate.At, arrive)
	}
}

func (r *relay) hear(_ cascade.Tap, event feed.Event) {
	switch e := event.(type) {
	case feed.SourceChanged:
		r.sources[e.ID] = e
	case feed.SourceGone:
		delete(r.sources, e.ID)
		r.gone = e
	case feed.ActiveSpeakerChanged:
		r.activeSpeaker, r.pinned, r.claim, r.speakerSince = e.Source, e.Pinned, e.Claim, e.Since
	case feed.CountChanged:
		r.count = e.Count
	case feed.Farthest:
		r.farthest, r.cut = e.RoundTrip, e.Cut
	case feed.Displaced:
		r.displaced = append(r.displaced, e.Sender.Participant)
	case feed.Broken:
		r.brokenAt[e.Layer] = r.world.now
	case feed.Vouched:
		r.vouched = append(r.vouched, e)
	case feed.SenderDoubted:
		r.world.at(r.world.now.Add(time.Millisecond), func() {
			if !r.down && r.paused != media.AllLayers {
				r.send(feed.SenderHeard{Source: e.Source, At: r.world.now})
			}
		})
	case feed.HighWatched:
		r.unwatched = !e.Watched
	case feed.KeyframeWanted:
		r.asked[e.Layer]++
		r.key[e.Layer] = !r.gated
	case *feed.Frames:
		frame, before := e.Recent[len(e.Recent)-1], r.frames[e.Layer]
		if r.recent = e.Recent; frame.Packets[0].Kind == media.Microphone {
			r.sound = append(r.sound, frame)
		}
		if e.Source.ID == 1 && !r.world.misled {
			if !frame.Key() && (len(before) == 0 || frame.Previous != before[len(before)-1].LastSeq()) {
				r.world.t.Errorf("%s got a frame whose chain is broken", r.Name)
			}
			r.frames[e.Layer] = append(before, frame)
		}
	}
}

func (r *relay) send(requests ...feed.Request) {
	for _, request := range requests {
		if packet, ok := request.(*media.Packet); ok {
			packet.Arrived = r.world.now.Add(-r.behind)
		}
		r.Request(r.world.now, 0, request)
	}
	r.advance()
}

// watch makes r wait for a layer of source 1 until it plays.
func (r *relay) watch(layer protocol.Layer) {
	r.send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Want{Meeting: meeting, Source: 1, Layers: media.Only(layer)})
	var ask func()
	ask = func() {
		if !r.down && len(r.frames[layer]) == 0 {
			r.send(feed.WantKeyframe{Source: media.KeyOf(meeting, 1), Incarnation: r.sources[1].Incarnation, Layer: layer})
			r.world.at(r.world.now.Add(300*time.Millisecond), ask)
		}
	}
	ask()
}

// publish sends 30 frames a second, of 1, 2 and 6 packets.
func (r *relay) publish(id protocol.SourceID, incarnation uint32) {
	r.publishAs(feed.Source{Meeting: meeting, ID: id, Incarnation: incarnation})
}

func (r *relay) publishAs(source feed.Source) {
	id, incarnation := source.ID, source.Incarnation
	sizes, seqs := [protocol.LayerCount]int{1, 2, 6}, [protocol.LayerCount]media.Seq{}
	for layer, packets := range sizes {
		source.Rates[layer], r.key[layer] = units.RateOf(30*1000*packets, time.Second), true
	}
	r.send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Publish{Source: source})
	var frame func()
	frame = func() {
		if r.down {
			return
		}
		for layer, packets := range sizes {
			if r.paused.Has(protocol.Layer(layer)) {
				continue
			}
			for i := range packets {
				seqs[layer]++
				r.send(&media.Packet{Payload: make([]byte, 1000), Header: media.Header{
					Source: media.KeyOf(meeting, id), Incarnation: incarnation, Layer: protocol.Layer(layer), Seq: media.FirstCycle + seqs[layer],
					Timestamp: uint32(r.world.now / 1e6), First: i == 0, Last: i == packets-1, Key: i == 0 && r.key[layer], Repeat: r.repeats,
				}})
			}
			r.key[layer] = false
		}
		r.world.at(r.world.now.Add(time.Second/30), frame)
	}
	frame()
}

// longestGap is the longest that r has gone without a frame of source 1, from an instant until now.
func (r *relay) longestGap(layer protocol.Layer, since mono.Time) (gap time.Duration) {
	for _, frame := range r.frames[layer] {
		if frame.Ready > since {
			gap, since = max(gap, frame.Ready.Sub(since)), frame.Ready
		}
	}
	return max(gap, r.world.now.Sub(since))
}
