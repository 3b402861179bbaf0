package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/pion/webrtc/v4"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

const meetingName = "all-hands"

// trunkline is one relay with its default settings.
type trunkline struct {
	fleet   *fleet.Fleet
	cluster *config.Cluster
	sources []protocol.SourceID // by camera
}

func startTrunkline(ctx context.Context, o options) (server, error) {
	alone := &scenario.Scenario{Regions: []scenario.Region{{Name: "local", Relays: 1}}}
	f, err := fleet.New(alone, fleet.Options{Binary: o.trunkline, Threads: o.threads})
	if err != nil {
		return nil, err
	}
	cluster, err := f.Start(ctx, func(relay int) netip.AddrPort { return f.LinkAddresses()[relay] })
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &trunkline{fleet: f, cluster: cluster}, nil
}

func (t *trunkline) usage() (fleet.Usage, error) { return t.fleet.Relays[0].Usage(), nil }

func (t *trunkline) stop() { _ = t.fleet.Close() }

func (t *trunkline) publish(r *run, c *camera) error {
	_, answer, err := t.join(r, c.peer, c.name(), token.Speaker, []protocol.Publication{{MID: "0", Kind: protocol.Camera}})
	if err == nil {
		t.sources = append(t.sources, answer.Publish[0].Source)
	}
	return err
}

func (t *trunkline) watch(r *run, v *viewer) (func(int) error, error) {
	for range t.sources {
		if _, err := v.peer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}); err != nil {
			return nil, err
		}
	}
	socket, _, err := t.join(r, v.peer, v.name, token.Audience, nil)
	var version uint64
	return func(speaker int) error {
		version++
		view := protocol.View{Version: version, Stage: &protocol.Tile{Source: t.sources[speaker], Layer: protocol.High}}
		for camera, source := range t.sources {
			if camera != speaker {
				view.Tiles = append(view.Tiles, protocol.Tile{Source: source, Layer: protocol.Low})
			}
		}
		return wsjson.Write(r.ctx, socket, protocol.Message{Type: protocol.SetView, ID: 1 + version, View: &view})
	}, err
}

func (t *trunkline) join(r *run, peer *webrtc.PeerConnection, name string, role token.Role, publish []protocol.Publication) (socket *websocket.Conn, answer protocol.Message, err error) {
	request := protocol.Message{Type: protocol.Join, ID: 1, Publish: publish}
	request.Token, err = token.Issue(t.cluster.Key, token.Claims{Meeting: meetingName, Subject: name, Role: role, Expires: time.Now().Add(time.Hour)})
	if err != nil {
		return nil, answer, err
	}
	request.Offer, err = makeOffer(peer)
	if err != nil {
		return nil, answer, err
	}
	socket, err = r.dial(config.SignalURL(t.cluster.Relays[0].HTTP.URL), nil)
	if err != nil {
		return nil, answer, err
	}
	for err = wsjson.Write(r.ctx, socket, request); err == nil && answer.Type != protocol.Answer; {
		answer, err = readMessage(r.ctx, socket)
	}
	if err != nil {
		return nil, answer, err
	}
	go func() {
		for r.ctx.Err() == nil {
			if _, err := readMessage(r.ctx, socket); err != nil {
				r.fail(fmt.Errorf("%s: %w", name, err))
			}
		}
	}()
	return socket, answer, takeAnswer(peer, answer.SDP)
}

func readMessage(ctx context.Context, socket *websocket.Conn) (m protocol.Message, err error) {
	err = wsjson.Read(ctx, socket, &m)
	if err == nil && (m.Type == protocol.Refused || m.Type == protocol.Closed) {
		err = fmt.Errorf("%s: %s: %s", m.Type, m.Reason, m.Detail)
	}
	return m, err
}
