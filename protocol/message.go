// Package protocol defines the JSON messages between a client and its relay. docs/protocol.md
// describes the exchange.
package protocol

// Path is where a relay serves the WebSocket.
const Path = "/v1/signal"

// Type says what a message is.
type Type string

// What a client sends. Each but Ping has an ID, and gets exactly one Ack or Refused with that ID.
const (
	Join      Type = "join"    // Token, Offer; maybe Resume, View, Marks, Gone, Again, Publish, LastResort
	SetView   Type = "view"    // View
	Publish   Type = "publish" // Publish: all that the session sends from now on
	TakeFloor Type = "take_floor"
	Recall    Type = "recall" // the Ack holds the View that a majority has on disk
	Leave     Type = "leave"  // ends the session for good
	Ping      Type = "ping"

	// KeyframeTaken answers a Keyframe, with its MID and RID. It has no ID and gets no reply.
	KeyframeTaken Type = "keyframe_taken"
	// NextSequence answers a Sequence, with its MID and Next. It too has no ID and gets no reply.
	NextSequence Type = "next_sequence"

	// A client that leaves a draining relay joins the next with Overlap, and then sends these.
	HandOver Type = "hand_over" // to the old relay; the Ack has Marks
	TakeOver Type = "take_over" // to the new one: those Marks
)

// What a relay sends.
const (
	Hello   Type = "hello"   // first, unasked: Relay, Relays, More, Starting, Apart, Company; Reason if a join would be refused
	Answer  Type = "answer"  // to a Join, before its Ack: SDP, Resume, Incarnation, Publish with ids
	Ack     Type = "ack"     // ID; for a resuming Join or a Recall, the View that the session held
	Refused Type = "refused" // ID, Reason, Detail
	Sources Type = "sources" // Sources that are new or changed, and those Gone; Full replaces all
	Floor   Type = "floor"   // Source: who speaks now, absent when nobody does; Pinned if a host has put it there
	Count   Type = "count"   // Count: the meeting's attendees
	Status  Type = "status"  // Source, Layer being sent (absent for none), Thinned, Reason (absent when as asked)
	Move    Type = "move"    // Reason, Company: resume on another relay; this one serves on meanwhile. On a spare, Relay is a neighbour that is silent or lags.
	Stay    Type = "stay"    // takes a Move back: the relay is no longer stranded
	Closed  Type = "closed"  // Reason, Detail: the relay is closing this connection
	Pong    Type = "pong"

	// Keyframe takes the place of a request by RTCP, for a sender whose Join says KeyframeMessages: MID, RID.
	Keyframe Type = "keyframe"
	// PauseLayer tells such a sender that nobody watches a layer, so it need not send that until a ResumeLayer: MID, RID.
	PauseLayer  Type = "pause_layer"
	ResumeLayer Type = "resume_layer"
	// Sequence asks a sender whose Join says SequenceMessages where the packets of a MID begin that may be forwarded again.
	Sequence Type = "sequence"

	// The cluster has changed.
	RelayList   Type = "relays"       // Relay, Relays, More: as in a Hello
	ResumeToken Type = "resume_token" // Resume: it replaces the last
)

// IsAnswer reports whether a client's message answers one of the relay's, and so is no request.
func (t Type) IsAnswer() bool { return t == KeyframeTaken || t == NextSequence }

// MaxGone is how many of the sources that it has been told are gone a client may name in a Join.
const MaxGone = 64

// Message is one WebSocket text frame, in either direction. Its Type says which fields it uses.
type Message struct {
	Type Type   `json:"type"`
	ID   uint64 `json:"id,omitempty"`

	Token string `json:"token,omitempty"`
	// Resume names a session and proves that it is the holder's. Each Answer replaces it.
	Resume string `json:"resume,omitempty"`
	// Saved, in a Join that resumes, is the last version of the view that a relay has acknowledged. The client is given no older one.
	Saved uint64 `json:"saved,omitempty"`
	// Incarnation, in an Answer, is 1 for a new session and rises at each resume.
	Incarnation uint32 `json:"incarnation,omitempty"`

	Offer   string        `json:"offer,omitempty"`
	SDP     string        `json:"sdp,omitempty"`
	View    *View         `json:"view,omitempty"`
	Marks   []Mark        `json:"marks,omitempty"`
	Publish []Publication `json:"publish,omitempty"`
	// Deflated stands in for a Join's Offer if the Hello has Deflates, and then for its Answer's SDP too (RFC 1951).
	Deflated []byte `json:"deflated,omitempty"`
	Deflates bool   `json:"deflates,omitempty"`
	// StoodMs, in a Join, has how long each picture of the view has stood with no notice, so that the relay gives one in time.
	StoodMs map[SourceID]uint32 `json:"stood_ms,omitempty"`
	// QuietMs, in a Join, is how long the session has had no media packet at all. Streams may start at a keyframe from that time.
	QuietMs uint32 `json:"quiet_ms,omitempty"`
	// UnaskedMs, in a Join, has by MID how long each offered layer has had no keyframe request. No earlier relay may be able to send one.
	UnaskedMs map[string][]uint32 `json:"unasked_ms,omitempty"`
	// LastResort says that no other relay would take the client, so a stranded one should.
	LastResort bool `json:"last_resort,omitempty"`
	// Linger asks a relay, should it drain, to keep this connection after the session has resumed elsewhere.
	Linger bool `json:"linger,omitempty"`
	// Overlap says that the client's last relay still serves it, so media is to wait for a TakeOver.
	Overlap bool `json:"overlap,omitempty"`
	// Office, in a Join, lets media come from a relay inside the client's office. If that answers no ICE check, the client joins
	// again without. In an Answer it says that the candidates are such a relay's. In a Prefer it asks for a move even on a thin line.
	Office bool `json:"office,omitempty"`
	// Heartbeats, in a Join, asks for each Heartbeat. In an Answer it says that they will come.
	Heartbeats bool `json:"heartbeats,omitempty"`
	// KeyframeMessages says that the client makes a keyframe when it gets a Keyframe.
	KeyframeMessages bool `json:"keyframe_messages,omitempty"`
	// SequenceMessages says that the client answers each Sequence.
	SequenceMessages bool `json:"sequence_messages,omitempty"`
	// ConfirmsLive says that it answers one on going live, with no Next.
	ConfirmsLive bool `json:"confirms_live,omitempty"`
	// ResumesAtUnmute says that the client resumes to send a kind that has been withheld, so this connection never forwards it again.
	ResumesAtUnmute bool `json:"resumes_at_unmute,omitempty"`
	// Next is the RTP sequence number that each layer's next packet will have, by its RID. A lone layer's is "".
	Next map[string]uint16 `json:"next,omitempty"`
	// MID and RID name one of the layers that the client sends, as its offer does.
	MID string `json:"mid,omitempty"`
	RID string `json:"rid,omitempty"`

	Relay  *Relay  `json:"relay,omitempty"`
	Relays []Relay `json:"relays,omitempty"` // where to go when this relay fails, nearest first
	// More has the URLs of further relays, for when none of Relays answers.
	More []string `json:"more,omitempty"`
	// Again says that a client without a resume token has been in the meeting, under a session that it has given up.
	Again bool `json:"again,omitempty"`
	// Program, in a Join, says that the client is no person, so reports do not count it. The audience cannot say so.
	Program bool `json:"program,omitempty"`
	// Studio, in a Join, says that it sends a studio's programme, whose quiet passages are no silence.
	Studio bool `json:"studio,omitempty"`
	// Backup, in a Join with Studio, says that it goes on air only while its subject has no other feed.
	Backup bool `json:"backup,omitempty"`
	// Prefer names one of Relays that has more room. In a Hello it is advice for a first Join.
	Prefer string `json:"prefer,omitempty"`
	// Shut, in an Overloaded Hello, says that the relay's neighbours have no CPU for a new attendee either.
	Shut bool `json:"shut,omitempty"`
	// Fetching, in an Overloaded refusal, says that the relay is fetching the token's key, and may have it at the next try.
	Fetching bool `json:"fetching,omitempty"`
	// Spent, in a RateLimited refusal, says that the limit is the connection's, so that any other request would be refused too.
	Spent bool `json:"spent,omitempty"`
	// Shares, in a Hello or a Fallback, say where to go when this relay fails.
	Shares Shares `json:"shares,omitempty"`
	// Starting says that the relay has not found the rest of the cluster yet.
	Starting bool `json:"starting,omitempty"`
	// Apart says that it serves its own region, but is cut off from the greater part of the cluster.
	Apart bool `json:"apart,omitempty"`
	// Company is what the relay reaches.
	Company Company `json:"company,omitzero"`

	Sources []Source   `json:"sources,omitempty"`
	Gone    []SourceID `json:"gone,omitempty"`
	// GoneIn has the last incarnation of each of Gone. A Join gives it back, so that no earlier one is listed.
	GoneIn map[SourceID]uint32 `json:"gone_in,omitempty"`
	Full   bool                `json:"full,omitempty"`
	Source SourceID            `json:"source,omitempty"`
	Layer  *Layer              `json:"layer,omitempty"`
	Count  int                 `json:"count,omitempty"`
	// Thinned, in a Status, says that Layer is sent at a lower frame rate.
	Thinned bool `json:"thinned,omitempty"`
	// AgoMs, in a TakeFloor after a move, is how long the client has had the floor. A later claim then stands.
	AgoMs uint32 `json:"ago_ms,omitempty"`
	// AfterMs, beside AgoMs, is how long the client has had this connection's Answer. It tells how long the request may have travelled.
	AfterMs uint32 `json:"after_ms,omitempty"`
	// Claim, in a Floor, is the version of the speaker's claim. One who did not ask for the floor gives it back beside AgoMs.
	Claim  uint64 `json:"claim,omitempty"`
	Pinned bool   `json:"pinned,omitempty"`

	Participant string `json:"participant,omitempty"` // the subject of a token
	Name        string `json:"name,omitempty"`        // in a ruling: how hosts see the participant listed
	Role        Role   `json:"role,omitempty"`
	Kind        Kind   `json:"kind,omitempty"`
	Muted       []Kind `json:"muted,omitempty"`
	// KeepsHand, in a Join, leaves the hand as Resume has it. It is for a client that continues another's session.
	KeepsHand bool `json:"keeps_hand,omitempty"`
	// Standby lets the audience state publications in a Join. They start when a host brings it on stage.
	Standby bool     `json:"standby,omitempty"`
	Raised  bool     `json:"raised,omitempty"` // also in a Join, since a hand drops with its connection
	Hands   []Hand   `json:"hands,omitempty"`
	People  []Person `json:"people,omitempty"`

	// Backstage, in a Standing, is not zero while the meeting is. A host or speaker gives the last one back in each Join.
	Backstage uint64    `json:"backstage,omitempty"`
	Recording Recording `json:"recording,omitzero"`
	// HasBackstage, in a Hello, says that the relay heeds that. A client that is backstage joins no other.
	HasBackstage bool   `json:"has_backstage,omitempty"`
	Event        *Event `json:"event,omitempty"`
	// Scene, in a Standing, is what a host has put on air. The audience is not told while it waits.
	Scene *Scene `json:"scene,omitempty"`
	// Over, beside an Event, says that it has been held, and that no next time is set.
	Over bool `json:"over,omitempty"`
	// KeepsLinks tells a host that the Event has not gone live, so an ending would void no token.
	KeepsLinks bool `json:"keeps_links,omitempty"`
	// OffAir says that every kind is Muted only until the relay knows that the Event is still live.
	OffAir bool `json:"off_air,omitempty"`

	// Seated, in a Join, asks for Seats messages, and for a seat while the client is on stage.
	Seated  bool     `json:"seated,omitempty"`
	Seats   []Seat   `json:"seats,omitempty"`
	Vacated []uint32 `json:"vacated,omitempty"`
	// Version, in a host's request, is the highest that the client has been told of. The ruling or pin goes above it.
	Version uint64 `json:"version,omitempty"`
	// Sequence, in a host's request, is a name that the client has drawn, a colon, and a number that rises. A repeat has the same.
	Sequence string `json:"sequence,omitempty"`
	// Applied, in a NoQuorum refusal says that the request is in force on the relays in reach all the same.
	Applied bool `json:"applied,omitempty"`
	// WaitMs, in the Ack of an EndMeeting, is how long new tokens are still void. Release 0e3df26c gives it only to a request with Waits.
	Waits  bool   `json:"waits,omitempty"`
	WaitMs uint32 `json:"wait_ms,omitempty"`
	// Unreached, in the reply to a ruling or a pin, names the relays that do not have it yet.
	Unreached []string `json:"unreached,omitempty"`

	// HasScreenSound, in a Hello, says that the relay takes that kind.
	HasScreenSound bool `json:"has_screen_sound,omitempty"`
	// HasLanguages, in a Hello, says that it takes interpreters, and the Language of a Join or a Listen.
	HasLanguages bool   `json:"has_languages,omitempty"`
	Language     string `json:"language,omitempty"`
	// HasICEServers, in a Hello, says that GetICEServers would return some.
	HasICEServers bool        `json:"has_ice_servers,omitempty"`
	ICEServers    []ICEServer `json:"ice_servers,omitempty"`
	// HasTURN, in a Hello, says that GetICEServers would return TURN: the relay's own server, for a client with no other way.
	HasTURN bool       `json:"has_turn,omitempty"`
	TURN    *ICEServer `json:"turn,omitempty"`

	// Packets, in a Pong, lets a client that cannot send ICE checks notice that its media is cut.
	Packets Packets `json:"packets,omitzero"`

	// HTTPS is in a Join, in place of an offer. HasHTTPS, in a Hello, says that the relay takes it.
	HTTPS    *HTTPS `json:"https,omitempty"`
	HasHTTPS bool   `json:"has_https,omitempty"`

	Interaction
	Holding

	Reason Reason `json:"reason,omitempty"`
	Detail string `json:"detail,omitempty"` // the reason in words
}

// Packets counts those of a media connection, at the relay. The counts wrap.
type Packets struct {
	Sent     uint32 `json:"sent"`
	Received uint32 `json:"received"`
	// Largest is the size of the largest SRTP packet that has come since the last Pong.
	Largest uint32 `json:"largest,omitempty"`
}

// View is all that one attendee wants to see. The relay puts each source into one of the
// receiving video sections of the offer (its slots), and keeps it there while it is wanted.
type View struct {
	// Version rises with each view of a session. A lower one never replaces a higher one.
	Version uint64 `json:"version"`
	// Stage is served first. With no Source it shows whoever has the floor.
	Stage *Tile `json:"stage,omitempty"`
	// Tiles are in order of importance. One that is also on the stage is sent once, as the stage.
	Tiles []Tile `json:"tiles,omitempty"`
}

// Tile asks for one source at one layer.
type Tile struct {
	Source SourceID `json:"source,omitempty"`
	Layer  Layer    `json:"layer"`
}

// Mark is the last packet of one stream that a resuming client has had. Nothing up to it is sent again.
type Mark struct {
	Source SourceID `json:"source"`
	Origin Origin   `json:"origin"`
	// Intact says that the packet ended a decodable frame, so the stream can go on with no keyframe.
	Intact bool `json:"intact,omitempty"`
	// FullRate says that no frame has lately been left out. A stream with temporal layers needs that too.
	FullRate bool `json:"full_rate,omitempty"`
	// Playing says that the relay which gave the mark goes on with the stream, up to its next keyframe.
	Playing bool `json:"playing,omitempty"`
	// Complete, on the first mark of a list, says that the list names every stream of the session's last 2 s.
	Complete bool `json:"complete,omitempty"`
}

// Publication ties a sending section of the offer to a source. The relay fills in Source and Incarnation.
type Publication struct {
	MID         string   `json:"mid"`
	Kind        Kind     `json:"kind"`
	Source      SourceID `json:"source,omitempty"`
	Incarnation uint32   `json:"incarnation,omitempty"`
	// Layers is how many of its section's layers the picture is large enough for, if not all. It is not saved.
	Layers uint8 `json:"layers,omitempty"`
	// Since is the date that it was listed with, which a resuming client gives back. It is not saved.
	Since uint64 `json:"since,omitempty"`
	// Waited says that the client's last relay had no room for it. It is not saved.
	Waited bool `json:"waited,omitempty"`
	// Host says that its sender is one. The relay fills that in too.
	Host bool `json:"-"`
	// Language is that of an interpreter's token.
	Language string `json:"-"`
}

// Source describes something that can be watched or heard.
type Source struct {
	ID          SourceID `json:"id"`
	Kind        Kind     `json:"kind"`
	Participant string   `json:"participant"` // the subject of the sender's token
	Name        string   `json:"name,omitempty"`
	Codec       string   `json:"codec"`
	Layers      []Layer  `json:"layers"` // those that are live
	// Screen says that a microphone is the sound of its sender's screen.
	Screen bool `json:"screen,omitempty"`
	// Language is set for an interpreter's microphone, which has no place in the picture.
	Language string `json:"language,omitempty"`
	// Rotation is in degrees clockwise, for a client that lacks the video orientation extension.
	Rotation int `json:"rotation,omitempty"`
	// Since is when it began to be sent, in Unix milliseconds. The newest has the highest.
	Since uint64 `json:"since,omitempty"`
}

// Relay is a place to connect to.
type Relay struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	URL    string `json:"url"` // of its WebSocket
}

// Company counts the relays that one relay reaches, itself included, and their regions.
type Company struct {
	Relays  int `json:"relays"`
	Regions int `json:"regions"`
}
