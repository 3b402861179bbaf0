package main

import (
	"context"
	"net"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"
)

// Message is written from docs/protocol.md.
type Message struct {
	Type             string             `json:"type"`
	ID               uint64             `json:"id,omitempty"`
	Token            string             `json:"token,omitempty"`
	Resume           string             `json:"resume,omitempty"`
	Offer            string             `json:"offer,omitempty"`
	SDP              string             `json:"sdp,omitempty"`
	View             *View              `json:"view,omitempty"`
	Marks            []Mark             `json:"marks,omitempty"`
	Publish          []Publication      `json:"publish,omitempty"`
	Again            bool               `json:"again,omitempty"`
	LastResort       bool               `json:"last_resort,omitempty"`
	KeyframeMessages bool               `json:"keyframe_messages,omitempty"`
	UnaskedMs        map[string][]int64 `json:"unasked_ms,omitempty"`
	AgoMs            int64              `json:"ago_ms,omitempty"`
	MID              string             `json:"mid,omitempty"`
	RID              string             `json:"rid,omitempty"`
	Relays           []Relay            `json:"relays,omitempty"`
	More             []string           `json:"more,omitempty"`
	GoneIn           map[uint32]uint32  `json:"gone_in,omitempty"`
	Sequence         string             `json:"sequence,omitempty"`
	Version          uint64             `json:"version,omitempty"`
	Saved            uint64             `json:"saved,omitempty"`
	Pinned           bool               `json:"pinned,omitempty"`
	Shares           map[string]int     `json:"shares,omitempty"`
	Company          Company            `json:"company,omitzero"`
	Starting         bool               `json:"starting,omitempty"`
	Apart            bool               `json:"apart,omitempty"`
	Sources          []Source           `json:"sources,omitempty"`
	Gone             []uint32           `json:"gone,omitempty"`
	Full             bool               `json:"full,omitempty"`
	Source           uint32             `json:"source,omitempty"`
	Layer            string             `json:"layer,omitempty"`
	Thinned          bool               `json:"thinned,omitempty"`
	Participant      string             `json:"participant,omitempty"`
	Role             string             `json:"role,omitempty"`
	Kind             string             `json:"kind,omitempty"`
	Unreached        []string           `json:"unreached,omitempty"`
	Reason           string             `json:"reason,omitempty"`
	Detail           string             `json:"detail,omitempty"`
	Applied          bool               `json:"applied,omitempty"`
	Held             bool               `json:"held,omitempty"`
	Backstage        uint64             `json:"backstage,omitempty"`
	Seated           bool               `json:"seated,omitempty"`
	Seats            []Seat             `json:"seats,omitempty"`
	Follows          bool               `json:"follows,omitempty"`
	Key              string             `json:"key,omitempty"`
	Item             *Item              `json:"item,omitempty"`
	After            *Place             `json:"after,omitempty"`
	Acked            *Place             `json:"acked,omitempty"`
	TURN             *TURN              `json:"turn,omitempty"`
	Target           string             `json:"target,omitempty"`
	Choice           int                `json:"choice,omitempty"`
	State            string             `json:"state,omitempty"`
	Activity         *Activity          `json:"activity,omitempty"`
	Heartbeats       bool               `json:"heartbeats,omitempty"`
	Office           bool               `json:"office,omitempty"`
	Recording        Recording          `json:"recording,omitzero"`
	HTTPS            *Tunnel            `json:"https,omitempty"`
	HasHTTPS         bool               `json:"has_https,omitempty"`
	Language         string             `json:"language,omitempty"`
	Count            int                `json:"count,omitempty"`
}

type TURN struct {
	URLs                 []string
	Username, Credential string
}

type Recording struct {
	ID string `json:"id"`
}

type Seat struct {
	Participant string `json:"participant"`
}

type Relay struct {
	Name string `json:"name"`
}

type Company struct {
	Relays  int `json:"relays"`
	Regions int `json:"regions"`
}

type Source struct {
	ID          uint32 `json:"id"`
	Kind        string `json:"kind"`
	Participant string `json:"participant"`
}

type View struct {
	Version uint64 `json:"version"`
	Stage   *Tile  `json:"stage,omitempty"`
	Tiles   []Tile `json:"tiles,omitempty"`
}

type Tile struct {
	Source uint32 `json:"source,omitempty"`
	Layer  string `json:"layer"`
}

type Mark struct {
	Source   uint32 `json:"source"`
	Origin   uint32 `json:"origin"`
	Intact   bool   `json:"intact,omitempty"`
	FullRate bool   `json:"full_rate,omitempty"`
	Complete bool   `json:"complete,omitempty"`
}

type Publication struct {
	MID         string `json:"mid"`
	Kind        string `json:"kind"`
	Source      uint32 `json:"source,omitempty"`
	Incarnation uint32 `json:"incarnation,omitempty"`
}

var layerNames = [4]string{"low", "medium", "high", "sound"}

const originURI = "urn:trunkline:origin"

// door is a WebSocket whose hello has come.
type door struct {
	relay      int
	ws         *websocket.Conn
	hello      Message
	lastResort bool
}

func (r *run) knock(ctx context.Context, relay int) *door {
	ctx, cancel := context.WithTimeout(ctx, 3*second)
	defer cancel()
	ws, _, err := websocket.Dial(ctx, r.cluster.url(relay)+"/v1/signal", nil) //nolint:bodyclose // the library closes it
	if err != nil {
		return nil
	}
	ws.SetReadLimit(1 << 20)
	d := &door{relay: relay, ws: ws}
	if wsjson.Read(ctx, ws, &d.hello) != nil || d.hello.Type != "hello" {
		_ = ws.CloseNow()
		return nil
	}
	return d
}

// newPeer is a stock pion peer on loopback. SRTP's replay check is off, so that it cannot hide a copy.
// A receiver is given each packet as it is decrypted, and sends its own feedback. With none, the peer is a sender.
// With a TURN server it takes no other path.
func newPeer(t *tap, receive func(packet []byte), turn ...webrtc.ICEServer) *webrtc.PeerConnection {
	var s webrtc.SettingEngine
	if t != nil {
		s.SetNet(t)
	}
	s.SetIncludeLoopbackCandidate(true)
	s.SetIPFilter(net.IP.IsLoopback)
	s.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	var config webrtc.Configuration
	if len(turn) > 0 {
		config = webrtc.Configuration{ICEServers: turn, ICETransportPolicy: webrtc.ICETransportPolicyRelay}
		s.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeTCP4})
		s.SetRelayAcceptanceMinWait(0)
	}
	s.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	s.SetICETimeouts(30*time.Second, 30*time.Second, time.Second)
	s.SetDTLSRetransmissionInterval(100 * ms) // as a browser's; pion's own is a second
	s.DisableSRTPReplayProtection(true)
	s.LoggerFactory = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	m, i := new(webrtc.MediaEngine), new(interceptor.Registry)
	video, audio := webrtc.RTPCodecTypeVideo, webrtc.RTPCodecTypeAudio
	must(m.RegisterCodec(webrtc.RTPCodecParameters{PayloadType: 96, RTPCodecCapability: webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8, ClockRate: 90000}}, video))
	must(m.RegisterCodec(webrtc.RTPCodecParameters{PayloadType: 111, RTPCodecCapability: opus}, audio))
	must(m.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: sdp.AudioLevelURI}, audio))
	for _, kind := range []webrtc.RTPCodecType{video, audio} {
		must(m.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: originURI}, kind))
		must(m.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: sdp.TransportCCURI}, kind))
		m.RegisterFeedback(webrtc.RTCPFeedback{Type: webrtc.TypeRTCPFBTransportCC}, kind)
	}
	if receive == nil {
		must(webrtc.ConfigureTWCCHeaderExtensionSender(m, i))
		must(webrtc.ConfigureNack(m, i))
	} else {
		must(m.RegisterCodec(webrtc.RTPCodecParameters{PayloadType: 97, RTPCodecCapability: webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeRTX, ClockRate: 90000, SDPFmtpLine: "apt=96"}}, video))
		m.RegisterFeedback(webrtc.RTCPFeedback{Type: "nack"}, video)
		m.RegisterFeedback(webrtc.RTCPFeedback{Type: "nack", Parameter: "pli"}, video)
		i.Add(&receiver{receive: receive})
	}
	must(webrtc.ConfigureRTCPReports(i))
	must(webrtc.ConfigureSimulcastExtensionHeaders(m))
	pc, err := webrtc.NewAPI(webrtc.WithSettingEngine(s), webrtc.WithMediaEngine(m), webrtc.WithInterceptorRegistry(i)).NewPeerConnection(config)
	must(err)
	return pc
}

var opus = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: 48000, Channels: 2}

func addSlots(pc *webrtc.PeerConnection, kind webrtc.RTPCodecType, n int) {
	for range n {
		_, err := pc.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
		must(err)
	}
}

func offer(pc *webrtc.PeerConnection) string {
	o, err := pc.CreateOffer(nil)
	must(err)
	must(pc.SetLocalDescription(o))
	return o.SDP
}

type receiver struct {
	interceptor.NoOp
	receive func(packet []byte)
}

func (r *receiver) NewInterceptor(string) (interceptor.Interceptor, error) { return r, nil }

func (r *receiver) BindRemoteStream(_ *interceptor.StreamInfo, next interceptor.RTPReader) interceptor.RTPReader {
	return interceptor.RTPReaderFunc(func(buf []byte, a interceptor.Attributes) (int, interceptor.Attributes, error) {
		n, a, err := next.Read(buf, a)
		if err == nil {
			r.receive(buf[:n])
		}
		return n, a, err
	})
}
