// Package client joins Trunkline meetings, to watch, to listen and to send. When its relay fails, a
// client resumes on another by itself, and no packet or frame is handed up twice or out of order.
package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"trunkline/internal/clientcore"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/protocol"
)

// Client is one participant's session. Its methods may be called from any goroutine.
type Client struct {
	config    Config
	driver    *driver
	callbacks *callbackQueue

	// Only the driver's goroutine uses these.
	core      *clientcore.Client
	assembler *assembler
	view      protocol.View // the last that was asked for
	senders   map[protocol.Kind][]packetizer
	waiters   []waiter
	joined    chan struct{}
	admitted  bool // a Join has been acknowledged
	connected bool

	mu    sync.Mutex
	state state
	board board
}

// state is what the client knows of the meeting.
type state struct {
	relay   protocol.Relay
	resume  string
	own     map[protocol.Kind]protocol.SourceID
	sources map[protocol.SourceID]protocol.Source
	floor   protocol.SourceID
	err     error // why the core ended; nil for a Leave that was acknowledged

	role      protocol.Role
	muted     []protocol.Kind
	hands     []protocol.Hand
	handCount int
	unreached []string
	backstage bool
	event     *protocol.Event
	scene     *protocol.Scene
	recording protocol.Recording
}

// waiter is a call that waits for the reply to its request.
type waiter struct {
	request protocol.Type
	version uint64
	result  chan error
}

// Join enters a meeting. It returns once the session is saved and media can flow, or when every
// relay has failed or refused. The context bounds only that. A resume also returns, unsaved, while most
// copies of its session are out of reach. To try a failed resume again, look for an InterruptedError.
func Join(ctx context.Context, config Config) (*Client, error) {
	c, err := start(schedule.HostOf(ctx), config)
	if err != nil {
		return nil, err
	}
	select {
	case <-c.joined:
		return c, nil
	case <-c.Done():
		err = c.Err()
	case <-ctx.Done():
		c.Close()
		err = context.Cause(ctx)
	}
	if latest := c.ResumeToken(); config.Resume != "" && latest != "" {
		err = &InterruptedError{Resume: latest, cause: err}
	}
	return nil, err
}

func start(host schedule.Host, config Config) (*Client, error) {
	coreConfig, err := config.resolve()
	if err != nil {
		return nil, err
	}
	c := &Client{config: config, callbacks: new(callbackQueue), joined: make(chan struct{}), senders: newPacketizers(coreConfig.Tracks)}
	c.state.own, c.state.sources = map[protocol.Kind]protocol.SourceID{}, map[protocol.SourceID]protocol.Source{}
	c.assembler = newAssembler(&c.config, c.callbacks, func() { c.core.RequestKeyframes(mono.Now()) })
	coreConfig.Media, coreConfig.Follows = c.assembler.hooks(), config.OnActivity != nil
	c.board.lastPost, coreConfig.LastPost = config.LastPost, config.LastPost
	coreConfig.Hooks = clientcore.Hooks{
		Message: c.onMessage, OwnStatus: c.onMessage, Connected: c.onConnected, Disconnected: c.onDisconnected,
		Reply: c.onReply, Keyframe: c.onKeyframe, Ended: c.onEnded,
	}
	c.driver = newDriver(host, config.HTTPClient, c.assembler.askForKeyframes)
	c.core, err = clientcore.New(coreConfig, c.driver)
	if err != nil {
		return nil, err
	}
	language, err := protocol.ParseLanguage(config.Language)
	if err != nil {
		return nil, err
	}
	c.core.SetLanguage(language, mono.Now())
	if config.View != nil {
		c.setView(cloneView(*config.View), mono.Now())
	}
	return c, c.driver.start(c.core)
}

// SetView replaces all that the client watches. Media follows at once. The call returns when the
// view, or a later one, would survive a crash; if the context ends first, the view still stands.
// One that is refused as protocol.BadRequest changes nothing. The view's Version is ignored.
func (c *Client) SetView(ctx context.Context, view protocol.View) error {
	view = cloneView(view)
	return c.await(ctx, protocol.SetView, func(now mono.Time) uint64 { return c.setView(view, now) })
}

func (c *Client) setView(view protocol.View, now mono.Time) (version uint64) {
	c.mu.Lock()
	c.view = view
	c.forgetUnwatched()
	c.mu.Unlock()
	return c.core.SetView(view, now)
}

// TakeFloor makes this client the meeting's speaker.
func (c *Client) TakeFloor(ctx context.Context) error {
	return c.await(ctx, protocol.TakeFloor, func(now mono.Time) uint64 {
		c.core.TakeFloor(now)
		return 0
	})
}

func (c *Client) await(ctx context.Context, request protocol.Type, ask func(mono.Time) (version uint64)) error {
	result := make(chan error, 1)
	c.driver.post(func(now mono.Time) { c.waiters = append(c.waiters, waiter{request, ask(now), result}) })
	return c.outcome(ctx, result)
}

// outcome prefers a reply to the end of the client that may follow it.
func (c *Client) outcome(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-c.Done():
		if len(result) > 0 {
			return <-result
		}
		return c.Err()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Leave ends the session for good, and closes the client whatever the outcome. It returns nil only
// if a relay has confirmed that, to this call or an earlier one.
func (c *Client) Leave(ctx context.Context) error {
	c.driver.post(c.core.Leave)
	select {
	case <-c.Done():
		return c.snapshot().err
	case <-ctx.Done():
		c.Close()
		return context.Cause(ctx)
	}
}

// Close hangs up and leaves the session to be resumed, or to expire. Callbacks that are already
// queued still run.
func (c *Client) Close() {
	c.driver.post(func(mono.Time) {
		if !c.core.Ended() {
			c.core.Close()
			c.onEnded(ErrClosed)
		}
	})
	<-c.Done()
}

// Done is closed when the client has ended. Losing a relay, or all of them, does not end it.
func (c *Client) Done() <-chan struct{} { return c.driver.done }

// Err is nil until Done, and then why: ErrClosed, or for instance a RefusedError with
// protocol.Ended or protocol.Superseded.
func (c *Client) Err() error {
	select {
	case <-c.Done():
		return cmp.Or(c.snapshot().err, ErrClosed)
	default:
		return nil
	}
}

// Relay is the one that the client is connected to, or was last.
func (c *Client) Relay() protocol.Relay { return c.snapshot().relay }

// Floor is the source that speaks, or zero.
func (c *Client) Floor() protocol.SourceID { return c.snapshot().floor }

// ResumeToken lets another client continue this session, as Config.Resume. It is secret, and
// changes with each connection.
func (c *Client) ResumeToken() string { return c.snapshot().resume }

// Source is the id under which others see one of this client's tracks, or zero.
func (c *Client) Source(kind protocol.Kind) protocol.SourceID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.own[kind]
}

// Sources lists what can be watched, in order of id.
func (c *Client) Sources() []protocol.Source {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.SortedFunc(maps.Values(c.state.sources), func(a, b protocol.Source) int { return cmp.Compare(a.ID, b.ID) })
}

// snapshot copies the state. Its maps must not be used.
func (c *Client) snapshot() state {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state
}

func cloneView(view protocol.View) protocol.View {
	view.Tiles = slices.Clone(view.Tiles)
	if view.Stage != nil {
		view.Stage = new(*view.Stage)
	}
	return view
}
