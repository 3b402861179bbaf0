package browser

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
	"trunkline/web"
)

const (
	joinPatience = time.Minute
	// mostTiles and the stage are the all-hands view.
	mostTiles = 8
)

//go:embed probe
var probe embed.FS

// Party is the browsers of one run. They watch its first meeting, each from the first relay of the
// next region in turn, and over the last mile of the next view in turn.
type Party struct {
	cast     *cast.Cast
	cluster  *config.Cluster
	server   *http.Server
	browsers []*member
}

type member struct {
	region int
	view   *scenario.View
	tiles  []int
	stop   func()
	joined chan struct{}

	mutex sync.Mutex
	logs  []frameLog
	lines []*Line
}

// Start returns once so many browsers have joined.
func Start(ctx context.Context, s *scenario.Scenario, cluster *config.Cluster, count int) (*Party, error) {
	program, err := FindChromium()
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &Party{cast: cast.New(s), cluster: cluster}
	var tiles []int
	for _, sender := range p.cast.Senders {
		if sender.Meeting == 0 && sender.Founder && sender.Leaves == 0 && len(tiles) < mostTiles {
			tiles = append(tiles, sender.Number)
		}
	}
	for index := range count {
		m := &member{region: index % len(s.Regions), view: new(scenario.View), tiles: tiles, stop: func() {}, joined: make(chan struct{})}
		if views := s.Meetings[0].Views; len(views) > 0 {
			m.view = &views[index%len(views)]
		}
		if !m.view.Access.Transparent() {
			m.tiles = tiles[:min(len(tiles), m.view.Tiles)]
		}
		p.browsers = append(p.browsers, m)
	}
	p.server = &http.Server{Handler: p.site(), ReadHeaderTimeout: joinPatience}
	go func() { _ = p.server.Serve(listener) }() // until it is closed
	if err := p.admit(ctx, program, listener.Addr()); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Party) admit(ctx context.Context, program string, site net.Addr) error {
	for index, m := range p.browsers {
		stop, err := launch(program, fmt.Sprintf("http://%s/probe/?browser=%d", site, index))
		if err != nil {
			return fmt.Errorf("start a browser: %w", err)
		}
		m.stop = stop
		select {
		case <-m.joined:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(joinPatience):
			return errors.New("a browser did not join within a minute")
		}
	}
	return nil
}

// Close ends the browsers.
func (p *Party) Close() {
	for _, m := range p.browsers {
		m.stop()
		m.mutex.Lock()
		for _, l := range m.lines {
			l.Close()
		}
		m.mutex.Unlock()
	}
	_ = p.server.Close()
}

func (p *Party) site() http.Handler {
	mux := http.NewServeMux()
	web.Site{}.Register(mux)
	mux.Handle("GET /probe/", http.FileServerFS(probe))
	handle := func(pattern string, serve func(index int, w http.ResponseWriter, r *http.Request) error) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if index, err := strconv.Atoi(r.URL.Query().Get("browser")); err != nil || index < 0 || index >= len(p.browsers) {
				http.NotFound(w, r)
			} else if err := serve(index, w, r); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
			}
		})
	}
	handle("GET /probe/ticket", p.serveTicket)
	handle("POST /probe/line", p.serveLine)
	handle("POST /probe/log", p.takeLog)
	return mux
}

func (p *Party) serveTicket(index int, w http.ResponseWriter, _ *http.Request) error {
	meeting := &p.cast.Meetings[0]
	signed, err := token.Issue(p.cluster.Key, token.Claims{
		Meeting: meeting.Name, Subject: fmt.Sprint("browser-", index), Role: token.Audience, Expires: time.Now().Add(joinPatience),
	})
	if err != nil {
		return err
	}
	tiles := []string{}
	for _, sender := range p.browsers[index].tiles {
		tiles = append(tiles, p.cast.Senders[sender].Name)
	}
	relay, _ := p.cluster.Relay(p.cluster.Layout.Regions[p.browsers[index].region].Relays[0].Name)
	return json.NewEncoder(w).Encode(map[string]any{
		"relays": []string{relay.HTTP.URL}, "token": signed, "tiles": tiles, "layer": meeting.Layer(protocol.High),
		"shaped": !p.browsers[index].view.Access.Transparent(),
	})
}

// serveLine opens a last mile to the relay whose media has an address, and replies with its port.
func (p *Party) serveLine(index int, w http.ResponseWriter, r *http.Request) error {
	relay, err := netip.ParseAddrPort(r.URL.Query().Get("relay"))
	if err != nil {
		return err
	}
	m := p.browsers[index]
	l, err := OpenLine(relay, m.view.Access, p.cast.Scenario.Seed, uint64(index))
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lines = append(m.lines, l)
	_, err = fmt.Fprint(w, l.Port())
	return err
}

func (p *Party) takeLog(index int, _ http.ResponseWriter, r *http.Request) error {
	var log frameLog
	if err := json.NewDecoder(r.Body).Decode(&log); err != nil {
		return err
	}
	m := p.browsers[index]
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.logs = append(m.logs, log)
	if len(m.logs) == 1 {
		close(m.joined)
	}
	return nil
}
