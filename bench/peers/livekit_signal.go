package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/coder/websocket"
	"github.com/livekit/protocol/auth"
	lk "github.com/livekit/protocol/livekit"
	"github.com/pion/webrtc/v4"
	"google.golang.org/protobuf/proto"

	"trunkline/internal/lab/synth"
	"trunkline/protocol"
)

const liveKitPing = 5 * time.Second

// liveKitClient is one participant's signalling. LiveKit offers for what a client receives, and
// answers a second connection for what it sends.
type liveKitClient struct {
	run       *run
	socket    *websocket.Conn
	down, up  *webrtc.PeerConnection
	joined    chan struct{}
	published chan string
	// early has the candidates that came before their description.
	early map[*webrtc.PeerConnection][]webrtc.ICECandidateInit
}

func (l *liveKit) publish(r *run, c *camera) error {
	down, err := r.newPeer(nil, 0)
	if err != nil {
		return err
	}
	client, err := l.join(r, c.name(), down, c.peer)
	if err != nil {
		return err
	}
	top := uint32(synth.Side(protocol.High))
	track := &lk.AddTrackRequest{Cid: c.name(), Type: lk.TrackType_VIDEO, Source: lk.TrackSource_CAMERA, Width: top, Height: top}
	for level, rate := range film.Layers {
		side := uint32(synth.Side(protocol.Layer(level)))
		track.Layers = append(track.Layers, &lk.VideoLayer{Quality: lk.VideoQuality(level), Width: side, Height: side, Bitrate: uint32(rate)})
	}
	if err := client.send(&lk.SignalRequest{Message: &lk.SignalRequest_AddTrack{AddTrack: track}}); err != nil {
		return err
	}
	select {
	case id := <-client.published:
		l.tracks = append(l.tracks, id)
	case <-r.ctx.Done():
		return context.Cause(r.ctx)
	}
	offer, err := makeOffer(c.peer)
	if err != nil {
		return err
	}
	return client.send(&lk.SignalRequest{Message: &lk.SignalRequest_Offer{Offer: &lk.SessionDescription{Type: "offer", Sdp: offer}}})
}

func (l *liveKit) watch(r *run, v *viewer) (func(int) error, error) {
	client, err := l.join(r, v.name, v.peer, nil)
	last := -1
	return func(speaker int) error {
		for camera, id := range l.tracks {
			if last >= 0 && camera != last && camera != speaker {
				continue
			}
			setting := &lk.UpdateTrackSettings{TrackSids: []string{id}, Quality: lk.VideoQuality(layerFor(camera, speaker))}
			if err := client.send(&lk.SignalRequest{Message: &lk.SignalRequest_TrackSetting{TrackSetting: setting}}); err != nil {
				return err
			}
		}
		last = speaker
		return nil
	}, err
}

// join subscribes a client to everything, unless it sends.
func (l *liveKit) join(r *run, name string, down, up *webrtc.PeerConnection) (*liveKitClient, error) {
	// Attendees are hidden, as in LiveKit's large rooms, so that nobody is told of each.
	grant := &auth.VideoGrant{RoomJoin: true, Room: meetingName, Hidden: up == nil}
	signed, err := auth.NewAccessToken(liveKitKey, l.secret).SetIdentity(name).SetVideoGrant(grant).ToJWT()
	if err != nil {
		return nil, err
	}
	query := url.Values{"protocol": {"15"}, "sdk": {"go"}, "version": {"2.9.0"}, "auto_subscribe": {strconv.FormatBool(up == nil)}}
	c := &liveKitClient{
		run: r, down: down, up: up, joined: make(chan struct{}), published: make(chan string, 1),
		early: map[*webrtc.PeerConnection][]webrtc.ICECandidateInit{},
	}
	c.socket, err = r.dial("ws://"+l.address+"/rtc?"+query.Encode(), http.Header{"Authorization": {"Bearer " + signed}})
	if err != nil {
		return nil, err
	}
	go func() { r.fail(fmt.Errorf("%s: %w", name, c.read())) }()
	go func() {
		for r.sleep(liveKitPing); c.send(&lk.SignalRequest{Message: &lk.SignalRequest_Ping{Ping: time.Now().UnixMilli()}}) == nil; {
			r.sleep(liveKitPing)
		}
	}()
	select {
	case <-c.joined:
		return c, nil
	case <-r.ctx.Done():
		return nil, context.Cause(r.ctx)
	}
}

func (c *liveKitClient) send(request *lk.SignalRequest) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	return c.socket.Write(c.run.ctx, websocket.MessageBinary, encoded)
}

func (c *liveKitClient) read() error {
	for {
		_, encoded, err := c.socket.Read(c.run.ctx)
		if err != nil {
			return err
		}
		var response lk.SignalResponse
		if err := proto.Unmarshal(encoded, &response); err != nil {
			return err
		}
		if err := c.handle(&response); err != nil {
			return err
		}
		for peer, candidates := range c.early {
			if peer.RemoteDescription() == nil {
				continue
			}
			delete(c.early, peer)
			for _, candidate := range candidates {
				if err := peer.AddICECandidate(candidate); err != nil {
					return err
				}
			}
		}
	}
}

func (c *liveKitClient) handle(response *lk.SignalResponse) error {
	switch m := response.Message.(type) {
	case *lk.SignalResponse_Join:
		close(c.joined)
	case *lk.SignalResponse_TrackPublished:
		c.published <- m.TrackPublished.Track.Sid
	case *lk.SignalResponse_Answer:
		return takeAnswer(c.up, m.Answer.Sdp)
	case *lk.SignalResponse_Offer:
		answer, err := answerOffer(c.down, m.Offer.Sdp)
		if err != nil {
			return err
		}
		return c.send(&lk.SignalRequest{Message: &lk.SignalRequest_Answer{Answer: &lk.SessionDescription{Type: "answer", Id: m.Offer.Id, Sdp: answer}}})
	case *lk.SignalResponse_Trickle:
		peer := c.down
		if m.Trickle.Target == lk.SignalTarget_PUBLISHER {
			peer = c.up
		}
		var candidate webrtc.ICECandidateInit
		if err := json.Unmarshal([]byte(m.Trickle.CandidateInit), &candidate); err != nil || peer == nil {
			return err
		}
		c.early[peer] = append(c.early[peer], candidate)
	case *lk.SignalResponse_Leave:
		return fmt.Errorf("told to leave: %v", m.Leave.Reason)
	}
	return nil
}
