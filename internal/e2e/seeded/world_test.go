package seeded

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/oracle"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

const (
	// patience is how long any user waits for a reply.
	patience = 12 * time.Second
	forever  = 24 * time.Hour
)

// world plays a plan, and keeps its history.
type world struct {
	*relaytest.Cluster
	t      *testing.T
	plan   plan
	names  []string
	bucket *bucket
	began  time.Time
	people map[string]*person
	viewer viewer

	mu       sync.Mutex
	history  oracle.History
	log      bytes.Buffer
	count    int                        // of the names that have been given out
	versions map[oracle.Register]uint64 // the last that the API gave
	items    map[string]protocol.ItemID // by text, of those that were acknowledged
	sounds   map[string]int             // places in the history, by text
	recorded []string                   // the ids that anybody was told of
}

// actions have what each kind of request does.
var actions = map[string]func(*world, step){
	"join": (*world).rejoin, "decide": (*world).decide, "read": (*world).read, "view": (*world).view,
	"post": (*world).post, "vote": (*world).vote, "list": (*world).list, "close": (*world).change, "delete": (*world).change, "erase": (*world).erase,
	"play": (*world).play, "delete recording": (*world).deleteRecording,
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (w *world) now() time.Duration { return time.Since(w.began) }

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// note adds a fact to one of the history's lists.
func note[T any](w *world, list *[]T, fact T) { w.locked(func() { *list = append(*list, fact) }) }

// unique gives a text that can be found on a disk.
func (w *world) unique(kind string) (text string) {
	w.locked(func() {
		w.count++
		text = fmt.Sprintf("~%s.%d~", kind, w.count)
	})
	return text
}

// Write takes the relays' logs.
func (w *world) Write(line []byte) (int, error) {
	w.locked(func() { fmt.Fprintf(&w.log, "%8.3f %s", w.now().Seconds(), line[bytes.IndexByte(line, ' ')+1:]) })
	return len(line), nil
}

// outcome is what a run has come to.
type outcome struct {
	*oracle.Verdict
	history oracle.History
	log     []byte
}

// enact must be called in relaytest.Virtual.
func enact(t *testing.T, p plan) (o outcome) {
	w, n := start(t, p)
	w.history.Faults, w.history.Lossy = p.faultSpans(), p.Loss > 0 && len(p.Regions) > 1
	var users sync.WaitGroup
	for _, s := range p.Steps {
		if !n.add(&s) {
			users.Go(func() {
				time.Sleep(s.At - w.now())
				w.act(s)
			})
		}
	}
	n.run()
	users.Wait()
	trouble := w.settle()
	w.locked(func() { o = outcome{oracle.Judge(&w.history), w.history, slices.Clone(w.log.Bytes())} })
	if trouble != nil {
		o.Findings = append(o.Findings, *trouble)
	} else if len(o.Findings) == 0 && p.Replay != nil {
		replayed := w.replay(n)
		o.Findings, o.Judged[3] = replayed.Findings, o.Judged[3]+replayed.Judged[3]
		w.locked(func() { o.log = slices.Clone(w.log.Bytes()) })
		t.Log("facts judged of its replay:", replayed.Judged[3])
	}
	return o
}

// act has each person do one thing at a time.
func (w *world) act(s step) {
	if p := w.people[s.Who]; p != nil {
		p.turn <- struct{}{}
		defer func() { <-p.turn }()
	}
	actions[s.Do](w, s)
}

func start(t *testing.T, p plan) (*world, *nemesis) {
	var regions []relaytest.Region
	for i, count := range p.Regions {
		regions = append(regions, relaytest.Region{Name: regionNames[i], Relays: count})
	}
	w := &world{
		Cluster: relaytest.Describe(t, config.Limits{}, regions...), t: t, plan: p, names: slices.Concat(p.relays()...), bucket: newBucket(), began: time.Now(),
		people: castOf(p), viewer: viewer{turn: make(chan struct{}, 1)},
		versions: map[oracle.Register]uint64{oracle.Ending: 1}, items: map[string]protocol.ItemID{}, sounds: map[string]int{},
	}
	w.Log = w
	w.Amend(func(f *config.File) {
		for _, ends := range p.shortcuts() {
			f.Trunks = append(f.Trunks, config.Trunk{Between: [2]string{regionNames[ends[0]], regionNames[ends[1]]}})
		}
		for _, region := range p.NoTransit {
			f.Regions[region].Transit = new(false)
		}
		if p.Bucket {
			f.Recordings.S3 = w.bucket.serve(t, slog.New(slog.NewTextHandler(w, nil)))
		}
	})
	n := &nemesis{world: w, machines: w.UseMachines(p.Sync), obstacles: map[*step]float64{}, struck: map[string]*step{}}
	n.setPaths()
	w.StartAll()
	relaytest.Await(t, "the status to pass", func() bool { return w.trouble() == "" })
	w.locked(func() { w.began = time.Now() })
	return w, n
}
