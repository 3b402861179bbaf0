package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const meeting = "all-hands"

// run is one scenario on a fresh cluster.
type run struct {
	ctx         context.Context
	began       time.Time
	scenario    scenario
	cluster     *cluster
	proxy       *proxy
	random      *rand.Rand // the script's
	senders     []*sender
	viewers     []*viewer
	take        Take // of the main meeting
	speaker     atomic.Int32
	webhookDown atomic.Bool
	onAck       atomic.Pointer[func(relay int)]
	wg          sync.WaitGroup

	mu    sync.Mutex
	rec   *Record
	reads []func(relay int) // of all that the callers of the API have changed
}

func (r *run) now() T { return time.Since(r.began) }

func (r *run) acknowledged(relay int) {
	if f := r.onAck.Swap(nil); f != nil {
		(*f)(relay)
	}
}

// zipf picks a sender, the first most often.
func (r *run) zipf(random *rand.Rand, except ...int) int {
	for {
		if i := random.IntN(len(r.senders)); random.Float64() < 1/float64(i+1) && !slices.Contains(except, i) {
			return i
		}
	}
}

func (r *run) newClient(p *Person, room, role string, region int) *client {
	r.mu.Lock()
	defer r.mu.Unlock()
	number := len(r.rec.People)
	if number > 255 && p.Sender {
		panic("a tag has one byte for its sender")
	}
	p.Room = room
	r.rec.People = append(r.rec.People, p)
	return &client{run: r, number: number, token: r.cluster.token(room, p.Name, role), region: region, Person: p,
		orders: make(chan order, 1), gone: map[uint32]sourceEnd{}, random: rand.New(rand.NewPCG(r.rec.Seed, uint64(100+number))),
		mile: mile{pipe: pipe{Line: p.Line}, random: rand.New(rand.NewPCG(r.rec.Seed, uint64(10000+number)))}}
}

func record(o options, s scenario, dir string) (*Record, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	o.regions, perRegion = cmp.Or(s.regions, o.regions), cmp.Or(s.relays, perRegion)
	r := &run{ctx: ctx, began: time.Now(), scenario: s, random: rand.New(rand.NewPCG(o.seed, 2)),
		rec:     &Record{Scenario: s.name, Earlier: s.earlier, Seed: o.seed, Regions: o.regions, PerRegion: perRegion, Webhook: s.webhook, Steady: s.steady, Untimed: o.untimed, Joins: s.joins},
		cluster: &cluster{binary: o.binary, dir: dir, port: o.port, regions: o.regions, webhook: s.webhook, signIn: s.signIn, tls: s.tls, bucket: s.bucket, joins: s.joins, founded: s.founded, zones: s.zones || s.joins}}
	r.cluster.binaries = slices.Repeat([]string{map[bool]string{false: o.binary, true: o.earlier}[s.earlier]}, r.cluster.size())
	receiver, err := r.serveWebhook()
	if err != nil {
		return nil, err
	}
	defer receiver.Close()
	r.proxy, err = newProxy(r)
	if err != nil {
		return nil, err
	}
	defer r.cluster.stop()
	if err := r.cluster.begin(); err != nil {
		return nil, err
	}
	r.wg.Go(r.watchSelf)
	time.Sleep(2 * time.Second)
	r.gather(o, s)
	r.wg.Go(r.passFloor)
	time.Sleep(2 * time.Second)
	r.rec.Start = r.now()
	r.cluster.snapshot()
	s.script(r)
	r.rec.End = r.now()
	cancel()
	r.wg.Wait()
	r.cluster.stop()
	receiver.Close()
	r.rec.Hops, r.rec.ProxyDrops = r.proxy.stop()
	r.rec.Died = r.cluster.died
	slices.SortFunc(r.rec.Faults, func(a, b Fault) int { return int(a.From - b.From) })
	return r.rec, nil
}

// gather brings in the senders, and then the viewers, more of them on each region's first relay.
// Three senders in four have temporal layers, and one in four loses 2% of its upload.
func (r *run) gather(o options, s scenario) {
	for i := range o.senders {
		p := &Person{Name: fmt.Sprint("sender-", i), Sender: true, Stubborn: s.stubbornSenders}
		if i%4 == 3 {
			p.Line.UpLoss = 0.02
		}
		one := &sender{client: r.newClient(p, meeting, "speaker", i%o.regions), temporal: i%4 != 2}
		one.role, one.camera.on, one.microphone.on = one, true, true
		r.senders = append(r.senders, one)
	}
	for _, one := range r.senders {
		one.start(one.region*perRegion + r.random.IntN(perRegion))
	}
	time.Sleep(time.Second)
	for slices.ContainsFunc(r.senders, func(s *sender) bool { return s.camera.source.Load() == 0 }) {
		time.Sleep(100 * ms)
	}
	r.giveFloor(0)
	for i := range o.viewers {
		p := &Person{Name: fmt.Sprint("viewer-", i), Kind: kinds[i%len(kinds)], Style: styles[i%len(styles)], Listens: i/4%2 == 0}
		p.Stubborn = s.stubbornViewers && i%3 == 0 && p.Kind != "wanderer"
		if len(s.lines) > 0 && i%3 == 1 {
			p.Line = s.lines[i/3%len(s.lines)]
		}
		p.HTTPS = i%7 == 3 && p.Line.Capacity == 0 && !s.office
		v := &viewer{client: r.newClient(p, meeting, "audience", i%o.regions)}
		v.role, v.wanders = v, p.Kind == "wanderer"
		v.choose()
		r.viewers = append(r.viewers, v)
		relay, phase := v.region*perRegion+max(0, r.pick(2*perRegion+1)-1)/2, r.between(0, 2*second)
		r.wg.Go(func() { v.live(relay) })
		r.wg.Go(func() { v.browse(phase) })
		time.Sleep(20 * time.Millisecond)
	}
}

func (r *run) giveFloor(number int) {
	last, s := r.senders[r.speaker.Swap(int32(number))], r.senders[number]
	if n := len(last.Spoke); n > 0 {
		last.Spoke[n-1].To = r.now()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.floorAt = r.now()
	s.Spoke = append(s.Spoke, Span{s.floorAt, never})
	if s.call != nil && s.call.rec.MediaUp != 0 {
		s.send(Message{Type: "take_floor"})
	}
}

func (r *run) passFloor() {
	random := rand.New(rand.NewPCG(r.rec.Seed, 3))
	for ; r.ctx.Err() == nil; sleep(r.ctx, 2*time.Second) {
		r.giveFloor(r.zipf(random, int(r.speaker.Load())))
	}
}

func (r *run) awaitNewSpeaker() {
	for last := r.speaker.Load(); r.speaker.Load() == last; {
		time.Sleep(2 * ms)
	}
}

// watchSelf notes when the recorder was late, so that its faults can be told from the relays'.
func (r *run) watchSelf() {
	for last := r.now(); r.ctx.Err() == nil; last = r.now() {
		time.Sleep(5 * time.Millisecond)
		if r.now()-last > 55*time.Millisecond {
			r.rec.Stalls = append(r.rec.Stalls, Span{last, r.now()})
		}
	}
}

func largest(counts []int) int { return slices.Index(counts, slices.Max(counts)) }

func must(err error) {
	if err != nil {
		panic(err)
	}
}
