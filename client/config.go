package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore"
	"trunkline/protocol"
)

// DefaultSlots is room for a stage and eight tiles.
const DefaultSlots = 9

// Config describes a client. Relays and Token are required.
//
// The callbacks run one at a time and in order, on a goroutine of their own, and may call any
// method of the Client. They start before Join returns. Any may be nil.
type Config struct {
	// Relays are the addresses to try first, such as "https://relay.example.com". One is enough: it
	// tells the client of the others, and from a far one the client goes to its nearest region.
	Relays []string
	// Token names the meeting and the role. `trunkline token` makes one.
	Token string
	// Resume continues the session of an earlier client: see Client.ResumeToken.
	Resume string
	// Again says that this client takes the place of one whose session has ended. It is told only of sources that are known to be live.
	// It keeps a source that has ended from being listed again, which 2 simulated runs with stalls showed. It is off because
	// a first client has seen nothing end, and need not wait. Set it after a session has ended. See journal/the-last-seeds.md.
	Again bool
	// Program says that this is a feed or a bot, which reports do not count as a person. In the audience it has no effect.
	Program bool
	// Studio says that this sends a programme, whose quiet passages are no silence.
	Studio bool
	// Backup says that such a programme goes on air only while its subject has no other that works.
	Backup bool
	// HTTPClient opens the WebSockets. The default is http.DefaultClient.
	HTTPClient *http.Client
	// HTTPS has media come on the WebSocket, for a network that passes nothing else. Such a client has no Tracks.
	// It is off because a lost packet then holds up all behind it.
	HTTPS bool

	// View is what to watch from the start. Its Version is ignored.
	View *protocol.View
	// Slots is how many sources can be watched at once. Zero means DefaultSlots.
	Slots int
	// SendOnly takes no slots, and so no place among a relay's attendees.
	// A relay that is full of attendees still takes it; the saving was not measured. It is off because such a client
	// can watch nothing. Set it for an encoder or a feed. See journal/switches.md.
	SendOnly bool
	// OnFrame gets each frame that can be decoded, at most once and in order for each source and
	// layer. If it falls more than some seconds behind, streams skip to their next keyframe. A relay's
	// copies of a resting source's frames are left out, if it has had those.
	OnFrame func(Frame)
	// OnPacket gets each stream's RTP payloads at most once and in order, decodable or not.
	OnPacket func(Packet)
	// OnSound gets the loudest voices but the participant's own, each at most once and in order.
	// Without it the client is sent no sound.
	OnSound func(Sound)
	// Voices is how many can be heard at once, up to protocol.MaxVoices. Zero means DefaultVoices.
	Voices int
	// LipSync gives each Sound its Date, so that it can be played in step with a picture. It is off because that takes
	// 8 bytes of each packet. Set it to play or compose both. See journal/a-feed-out.md.
	LipSync bool
	// Language is as for Client.SetLanguage.
	Language string
	// OnNotice gets the relay's messages of type Sources, Floor, Count, Status, Standing and Hands.
	// A host also gets the Ack of each ruling that has relays in Unreached, and each HoldEnded.
	// The client adds a Status of its own, with a Detail, when no relay says why a source has no media.
	OnNotice func(protocol.Message)
	// OnActivity tells of the meeting's questions, polls, chat, captions and reactions.
	// Without it the client is sent none of those, and cannot take part.
	OnActivity func(News)
	// LastPost is that of an earlier client of this participant's: see Client.LastPost.
	LastPost protocol.Place
	// OnConnection tells that media is up on a relay or, with an error, that the relay was lost and
	// the client is looking for another.
	OnConnection func(relay protocol.Relay, lost error)

	// Tracks are what the client sends: at most one camera, one screen and one microphone.
	Tracks []Track
	// Standby lets the audience join with Tracks. Others get them once a host brings it on stage.
	// That spares a second join; the time saved was not measured. It is off so that a token which may not send is refused
	// at once, and not left unseen. Set it for an audience that may be asked to speak. See journal/switches.md.
	Standby bool
	// OnKeyframeRequest says that a layer's next frame should be a keyframe. It is also called for
	// every layer when a connection opens.
	OnKeyframeRequest func(kind protocol.Kind, layer protocol.Layer)
}

// Codec is a media format.
type Codec string

// The codecs.
const (
	VP8  Codec = "VP8"
	H264 Codec = "H264" // frames are in Annex B form
	Opus Codec = "opus"
)

// Track is something to send. Its zero value is a VP8 camera with three layers. A microphone is
// Opus with one.
type Track struct {
	Kind   protocol.Kind
	Codec  Codec
	Layers int // 1 to 3, from protocol.Low up
}

func (t Track) resolve() (clientcore.Track, error) {
	track := clientcore.Track{Kind: t.Kind, Codec: media.VP8, Layers: t.Layers}
	switch t.Kind {
	case "":
		track.Kind = protocol.Camera
	case protocol.Camera, protocol.Screen:
	case protocol.Microphone:
		track.Codec, track.Layers = media.Opus, cmp.Or(t.Layers, 1)
		if t.Codec != "" && t.Codec != Opus {
			return track, fmt.Errorf("a microphone cannot be %s: use Opus", t.Codec)
		}
		return track, nil
	default:
		return track, fmt.Errorf("a track of kind %q cannot be sent: use camera, screen or microphone", t.Kind)
	}
	switch t.Codec {
	case "", VP8:
	case H264:
		track.Codec = media.H264
	default:
		return track, fmt.Errorf("unknown codec %q: use VP8 or H264", t.Codec)
	}
	if track.Layers == 0 {
		track.Layers = protocol.LayerCount
	}
	return track, nil
}

// resolve fills in the defaults. The core checks the rest.
func (c *Config) resolve() (clientcore.Config, error) {
	core := clientcore.Config{Nearest: true, Spare: true, Token: c.Token, Resume: c.Resume, Again: c.Again, Program: c.Program, Studio: c.Studio, Backup: c.Backup, Slots: c.Slots, LipSync: c.LipSync, HTTPS: c.HTTPS, Standby: c.Standby, Seed: rand.Uint64()}
	if c.SendOnly && (c.Slots != 0 || c.View != nil || c.OnSound != nil) {
		return core, errors.New("a client that only sends has no slots, no view and no OnSound")
	}
	if core.Slots == 0 && !c.SendOnly {
		core.Slots = DefaultSlots
	}
	if c.OnSound != nil {
		core.Voices = cmp.Or(c.Voices, DefaultVoices)
	}
	for _, address := range c.Relays {
		signalURL, err := signalURL(address)
		if err != nil {
			return core, err
		}
		core.Relays = append(core.Relays, protocol.Relay{URL: signalURL})
	}
	for _, described := range c.Tracks {
		track, err := described.resolve()
		if err != nil {
			return core, err
		}
		core.Tracks = append(core.Tracks, track)
	}
	return core, nil
}

// signalURL turns a relay's address into that of its WebSocket.
func signalURL(address string) (string, error) {
	schemes := map[string]string{"http": "ws", "https": "wss", "ws": "ws", "wss": "wss"}
	parsed, err := url.Parse(address)
	if err != nil || schemes[parsed.Scheme] == "" || parsed.Host == "" {
		return "", fmt.Errorf("relay address %q is not an http, https, ws or wss URL", address)
	}
	parsed.Scheme = schemes[parsed.Scheme]
	parsed.Path = strings.TrimSuffix(strings.TrimSuffix(parsed.Path, "/"), protocol.Path) + protocol.Path
	return parsed.String(), nil
}
