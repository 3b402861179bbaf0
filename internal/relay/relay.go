// Package relay assembles one relay: its backbone, session store, shards and signalling.
package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/activity/service"
	"trunkline/internal/admin"
	"trunkline/internal/auth/issuers"
	"trunkline/internal/backbone"
	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/config/certs"
	"trunkline/internal/edge/shard"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/feed"
	holds "trunkline/internal/hold/service"
	"trunkline/internal/membership"
	members "trunkline/internal/membership/service"
	"trunkline/internal/office/driver"
	"trunkline/internal/recording/replay"
	recordings "trunkline/internal/recording/service"
	"trunkline/internal/signal/server"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/custody"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/gcm"
	"trunkline/internal/sys/logs"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/visits"
	"trunkline/internal/visits/visitlog"
	"trunkline/internal/webhook"
	"trunkline/internal/webrtc/rtc"
	"trunkline/internal/webrtc/turnserver"
)

// DrainTimeout is how long a draining relay serves clients that have not moved. A client needs
// about a second. Closing takes up to a second more, and the whole is promised to take 4.
const DrainTimeout = 2500 * time.Millisecond

// handOnTimeout is how long a draining relay waits for others to save what it knows of leaves: a far round trip and a sync.
const handOnTimeout = 300 * time.Millisecond

// replyGrace lets the replies to the last requests leave before the relay exits.
const replyGrace = 200 * time.Millisecond

// Relay is a running relay.
type Relay struct {
	name        string
	cluster     atomic.Pointer[config.Cluster]
	log         *slog.Logger
	backbone    atomic.Pointer[backbone.Backbone] // the store sends through it, and starts first
	stores      *custody.Stores
	sessions    *session.Store
	moderation  *moderation.Store
	holds       *holds.Rulings
	activity    atomic.Pointer[service.Service]
	recordings  atomic.Pointer[recordings.Service]
	replay      atomic.Pointer[replay.Region]
	visits      *visits.Tracker
	visitLog    atomic.Pointer[visitlog.Log]
	issuers     *issuers.Set
	admin       atomic.Pointer[admin.Service]
	webhooks    atomic.Pointer[webhook.Reporter]
	loop        *schedule.Loop // of the session store, the backbone and the first shard
	shards      *shard.Pool
	lines       *lines
	offices     *driver.Hub
	server      *http.Server
	doors       net.Listener    // the server's
	secure      *certs.Listener // nil without TLS
	turn        *turnserver.Server
	mediaTCP    net.Listener // nil unless ICE-TCP has a port of its own
	quotas      chan float64
	surveyor    *surveyor
	whereabouts atomic.Pointer[whereabouts]
	serving     sync.WaitGroup
	served      chan error
	close       func() error
	release     func() error // the part of close that lets another process take this relay's place
	peers       peers
	chores      sync.WaitGroup // goroutines that end with stopChores
	stopChores  func()
	drained     chan struct{} // an operator has had it drain

	self       config.Relay
	newDisk    bool   // no relay has run on its data directory
	pastEpoch  uint64 // the highest that it had run before this start
	damage     damage
	spare      spare
	member     membership.Member
	joiner     *Joiner // nil for a relay of the file
	members    *members.Service
	reloading  sync.Mutex
	stopping   atomic.Bool
	handedOver atomic.Bool // all but its sessions, so it may have left at any time

	mu         sync.Mutex // the backbone reports on stranding before signalling has started
	signalling *server.Server
	stranded   bool
}

// Start opens the sockets and data directory of the named relay, and serves until Close.
func Start(c *config.Cluster, name string, log *slog.Logger) (*Relay, error) {
	return StartOn(schedule.System, c, name, log)
}

// StartOn is Start on any host.
func StartOn(host schedule.Host, c *config.Cluster, name string, log *slog.Logger) (*Relay, error) {
	return StartListed(context.Background(), host, c, name, log)
}

// StartListed is StartOn, and waits for a log that cannot be read only until ctx ends.
func StartListed(ctx context.Context, host schedule.Host, c *config.Cluster, name string, log *slog.Logger) (*Relay, error) {
	self, err := c.Relay(name)
	err = cmp.Or(err, self.Unresolved)
	if err != nil {
		return nil, err
	}
	r := newRelay(name, log)
	listed, _ := c.Layout.Find(cluster.IDOf(name))
	r.member = membership.Member{Name: name, Region: c.Layout.Regions[listed.Region].Name, Listed: true}
	if err := r.openDisk(ctx, host, c, self); err != nil {
		return nil, r.giveUp(err)
	}
	return r.start(host, self)
}

func newRelay(name string, log *slog.Logger) *Relay {
	r := &Relay{name: name, log: log.With("relay", name), served: make(chan error, 1), drained: make(chan struct{}, 1), quotas: make(chan float64, 1)}
	r.close, r.release, r.stopChores = sync.OnceValue(r.stop), sync.OnceValue(r.stopParts), func() {}
	return r
}

func (r *Relay) start(host schedule.Host, self config.Relay) (*Relay, error) {
	listener, err := host.Listen(self.HTTP.Listen.AddrPort)
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.newDisk = !moderation.HasUsed(self.DataDir)
	r.guardKeepDays()
	c, linked := r.withMembers(r.cluster.Load())
	r.cluster.Store(c)
	r.lines, r.turn = r.newLines(), turnserver.New()
	running, stop := context.WithCancel(context.Background())
	r.stopChores = stop
	if err := r.assemble(host, c, linked, self); err != nil {
		return nil, errors.Join(err, listener.Close(), r.Close())
	}
	r.doors, err = r.openDoors(self, listener)
	if err != nil {
		return nil, errors.Join(err, listener.Close(), r.Close())
	}
	r.startAdmin(c, r.name)
	r.startMembers(running)
	r.warnOfNames(c)
	r.chores.Go(func() { r.reportReady(running) })
	r.chores.Go(func() { r.adoptVisits(running) })
	r.chores.Go(func() { r.followNames(running) })
	r.chores.Go(func() { r.followOwnAddresses(running, r.surveyor) })
	r.server = r.newServer()
	r.serving.Go(func() {
		if err := r.server.Serve(r.doors); !errors.Is(err, net.ErrClosed) {
			r.served <- err
		}
	})
	r.log.Info("started", "http", self.HTTP.Listen, "media", self.Media.Listen, "link", self.Link.Listen, "wide_gcm", gcm.Wide())
	return r, nil
}

func (r *Relay) assemble(host schedule.Host, c, linked *config.Cluster, self config.Relay) error {
	identity, err := rtc.NewIdentity()
	if err != nil {
		return err
	}
	r.loop, err = schedule.StartOn(host)
	if err != nil {
		return err
	}
	r.sessions, err = session.Open(session.Config{
		Layout: c.Layout, Self: cluster.IDOf(self.Name), Keys: c.Keys(), Dir: self.DataDir, Logger: r.log,
		Send: r.loopSender(sessionChannel), Reaches: r.reaches, MayBeRemoved: r.mayBeRemoved,
	}, r.loop)
	if err != nil {
		return fmt.Errorf("open the session store: %w", err)
	}
	r.moderation, err = r.openModeration(c, self)
	if err != nil {
		return fmt.Errorf("open the hosts' rulings: %w", err)
	}
	r.holds = holds.New(r.moderation, holds.Config{
		Self: cluster.IDOf(self.Name), Relays: func() []cluster.Relay { return r.cluster.Load().Layout.Relays() }, Send: r.sender(holdChannel), Log: r.log,
	})

	r.startVisits(c)
	r.peers.listen = self.Link.Listen.Addr()
	r.peers.addresses = r.peers.of(linked)
	b, err := backbone.Start(backbone.Config{
		Loop:   r.loop,
		Layout: linked.Layout, Self: cluster.IDOf(self.Name), Keys: c.Keys(), Listen: self.Link.Listen.AddrPort, Addresses: r.peers.addresses,
		OnDatagram: r.receive, OnListener: r.moderation.SetListener, OnUndeliverable: r.sessions.HandleUndeliverable, OnStranded: r.setStranded, OnSick: r.callClientsOf, Log: r.log,
		OnSender: r.visits.NoteSender, OnDeath: r.noteDeath,
	})
	if err != nil {
		return fmt.Errorf("start the backbone: %w", err)
	}
	r.backbone.Store(b)
	r.importPins(self.DataDir)

	r.shards, err = shard.Start(shard.Config{
		Loop:   r.loop,
		Listen: self.Media.Listen.AddrPort, Identity: identity, Log: r.log, MaxSources: c.Limits.MaxSources,
		OnQuota: r.tellQuota, Lines: r.lines.open,
		Tap: func(deliver func([]feed.Event)) shard.Tap { return b.Tap(deliver) },
	})
	if err != nil {
		return fmt.Errorf("open the media port: %w", err)
	}

	b.WatchStrain(func() (float64, bool) { return r.shards.Load(), r.shards.Shed() >= shedding.SomeTiles })

	r.surveyor = newSurveyor(self, identity, r.shards.Addr().Addr())
	r.whereabouts.Store(r.surveyor.survey())
	b.SendFrom(r.whereabouts.Load().sources)

	talk, err := r.openActivity(self)
	if err != nil {
		return err
	}
	if err := r.openVisitLog(self); err != nil {
		return err
	}
	if err := r.startRecordings(c, self); err != nil {
		return err
	}
	r.startReplay(self)
	r.issuers = issuers.New(issuers.Config{Dir: self.DataDir, Log: r.log, Fetched: func() { r.signalling.Retry() }}) // it has none until signalling runs
	r.offices = driver.NewHub(driver.HubConfig{Name: r.name, Cluster: r.cluster.Load, Loop: r.loop, Backbone: b, Shards: r.shards, Lines: r.lines, Use: r.moderation.Feed, Log: r.log})
	started, err := server.Start(signalling.Config{
		VerifyForeign: r.issuers.Verify, Visit: r.visits.Begin, LogFull: func() bool { return logs.Full(r.log) }, EndEarlier: b.EndEarlier, Sit: b.Sit, Find: r.find,
		Cluster: r.cluster.Load, Name: self.Name, Process: b.Process(), Reach: r.reach, SendPlacement: r.sender(placementChannel), Log: r.log,
		Activity: signalling.Activity{Do: talk.Do, Generation: r.moderation.Generation}, Offices: r.offices.Logic,
		GrantTURN: r.turn.Grant, Refresh: r.moderation.Refresh,
		Answerer: func() rtc.Answerer { return r.whereabouts.Load().answerer },
	}, r.loop, r.sessions, r.shards, r.holds)
	if err != nil {
		return fmt.Errorf("start signalling: %w", err)
	}
	r.offices.Start()
	b.WatchSeats(started.SetSeat)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.signalling = started
	r.signalling.SetStranded(r.stranded)
	r.issuers.Reload(c.Issuers)
	talk.Start()
	return nil
}

func (r *Relay) reach() signalling.Reach {
	b := r.backbone.Load()
	if !isClosed(b.Ready()) {
		return signalling.Reach{Starting: true, OutOfTouch: !r.inTouch(), Company: b.Company()}
	}
	return signalling.Reach{Apart: b.Apart(), Recovering: b.Recovering(), OutOfTouch: !r.inTouch(), Company: b.Company()}
}

func (r *Relay) reaches(id cluster.RelayID) bool {
	b := r.backbone.Load()
	return b != nil && b.ReachesOnLoop(id)
}

func (r *Relay) setStranded(stranded bool) {
	r.mu.Lock()
	r.stranded = stranded
	r.mu.Unlock()
	r.tellStranded()
}

func (r *Relay) noteDeath(process uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.signalling != nil {
		r.signalling.NoteDeath(process)
	}
}

func (r *Relay) callClientsOf(relay, region string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.signalling != nil {
		r.signalling.CallClientsOf(relay, region)
	}
}

func (r *Relay) tellStranded() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.signalling != nil {
		r.signalling.SetStranded(r.stranded || r.whereabouts.Load().lost != "")
	}
}

// Run serves until ctx ends or the API asks, then drains and closes the relay.
func (r *Relay) Run(ctx context.Context) error {
	select {
	case err := <-r.served:
		return errors.Join(fmt.Errorf("serve HTTP: %w", err), r.Close())
	case <-ctx.Done():
		r.drainAndExit(false)
	case <-r.drained:
	}
	reply, cancel := context.WithTimeout(context.WithoutCancel(ctx), replyGrace)
	defer cancel()
	_ = r.server.Shutdown(reply) // Close ends what is left
	return r.Close()
}

// drainAndExit frees the ports and the data directory before the operator has a reply, so a successor can start at once.
func (r *Relay) drainAndExit(forGood bool) {
	r.depart(forGood)
	_ = r.release() // Close returns the same
	select {
	case r.drained <- struct{}{}:
	default:
	}
}

// Drain refuses joins, asks clients to move, and hands the relay's trunks over. It returns when
// that is done, and waits for clients no longer than DrainTimeout.
func (r *Relay) Drain() {
	r.log.Info("draining")
	ctx, cancel := context.WithTimeout(context.Background(), DrainTimeout)
	defer cancel()
	var both sync.WaitGroup
	both.Go(func() { r.signalling.Drain(ctx) })
	both.Go(r.backbone.Load().Drain)
	both.Wait()
	select {
	case <-r.sessions.Drain():
	case <-time.After(handOnTimeout):
	}
}

// Loops is how many goroutines forward media.
func (r *Relay) Loops() int { return r.shards.Shards() }

// Contended reports whether the relay waits much for a core.
func (r *Relay) Contended() bool { return r.shards.Contended() }

// Quotas brings the latest cores of shard.Config.OnQuota.
func (r *Relay) Quotas() <-chan float64 { return r.quotas }

func (r *Relay) tellQuota(cores float64, contended bool) {
	r.backbone.Load().SetHalting(cores > 0, contended)
	select {
	case <-r.quotas:
	default:
	}
	r.quotas <- cores
}

// Census counts the meetings, sources, demand and packets that the relay holds.
func (r *Relay) Census() cascade.Census { return r.backbone.Load().Census() }

// Moderation removes participants and ends meetings, for the whole cluster.
func (r *Relay) Moderation() *moderation.Store { return r.moderation }

// Close stops the relay without draining. It may be called again.
func (r *Relay) Close() error { return r.close() }

func (r *Relay) stop() error {
	if r.server != nil {
		_ = r.server.Close() // it fails only on a listener that release has closed
	}
	return r.release()
}

// stopParts closes the parts that were started, each before those that it uses. Requests under way can still be answered.
func (r *Relay) stopParts() (err error) {
	r.stopChores()
	r.chores.Wait()
	if r.members != nil {
		defer func() { err = errors.Join(err, r.members.Close()) }()
	}
	if reporter := r.webhooks.Load(); reporter != nil {
		reporter.StopRecording()
	}
	if r.server != nil {
		_ = r.doors.Close() // the server may have begun to, so the port is free only once that has returned
		r.serving.Wait()
	} else if r.secure != nil {
		_ = r.secure.Close() // only its attempts to get a certificate are left
	}
	if cache := r.replay.Load(); cache != nil {
		cache.Close()
	}
	if recorder := r.recordings.Load(); recorder != nil {
		recorder.Close()
	}
	if r.signalling != nil {
		r.issuers.Close()
		err = r.signalling.Close()
		r.offices.Close()
	}
	if talk := r.activity.Load(); talk != nil {
		err = errors.Join(err, talk.Close())
	}
	err = errors.Join(err, r.closeVisits())
	if reporter := r.webhooks.Load(); reporter != nil {
		reporter.Close()
	}
	if r.mediaTCP != nil {
		err = errors.Join(err, r.mediaTCP.Close())
	}
	if r.shards != nil {
		r.shards.Close()
	}
	if r.moderation != nil {
		r.holds.Stop()
		err = errors.Join(err, r.moderation.Close())
	}
	if r.sessions != nil {
		err = errors.Join(err, r.sessions.Close())
	}
	if b := r.backbone.Load(); b != nil {
		b.Close()
	}
	if r.loop != nil {
		r.loop.Stop()
	}
	return err
}
