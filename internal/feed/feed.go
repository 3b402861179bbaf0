// Package feed is the boundary between a relay's cascade and the shards of its edge. Each shard
// is one tap on the cascade: it sends Requests and gets Events, both reliably and in order.
// Values are not changed after they are sent.
package feed

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// KeyframeInterval is the least time between two keyframe requests to one layer of a sender:
// a second, and a margin for the jitter of the sender's access link.
const KeyframeInterval = 1080 * time.Millisecond

// OverlapSpan is how long a client that moves relies on its last relay: a wait at the gate, and a keyframe's round trip.
const OverlapSpan = KeyframeInterval + 200*time.Millisecond

// CacheSpan is how long relays keep packets and frames. It is longer than KeyframeInterval, so
// either the cache has a keyframe or the sender can be asked for one.
const CacheSpan = 1300 * time.Millisecond

// FrameSpan is how long whole frames are kept. It gives a replay from the oldest keyframe time to catch up.
const FrameSpan = CacheSpan + 600*time.Millisecond

// Request is what a shard sends: Watch, Want, WantKeyframe, AskHome, SenderHeard, Publish, Unpublish, ExpectSpeaker, TakeFloor,
// Afford, or a *media.Packet of a published source, in any order and as soon as it arrives.
type Request any

// Event is what a shard gets: SourceChanged, SourceGone, ActiveSpeakerChanged, SceneChanged, CountChanged,
// KeyframeWanted, HighWatched, SenderDoubted, Vouched, Farthest, Displaced, Forbidden, Broken or *Frames.
type Event any

// Watch states a shard's part in a meeting. The first one is answered with the meeting's sources,
// floor and count as far as they are known; changes follow.
type Watch struct {
	Meeting string
	// Clients is how many the shard has in the meeting. Programs of them are no people, and Roll names the rest.
	Clients, Programs int
	Roll              Roll
	// Relayed says that it watches for clients that are counted elsewhere.
	Relayed bool
	// Records keeps the watch with no Clients, for a recorder, which is not counted.
	Records bool
	// Resumed and Dropped count those that have come from another connection, and that have gone without leaving, since the watch began.
	Resumed, Dropped int
	// Silent is how many of the Clients have sent nothing of late.
	Silent int
	// SpeakerLayers are wanted of whoever is the active speaker. They flow, starting with a keyframe,
	// with no further request.
	SpeakerLayers media.LayerSet
}

// Open is false of the Watch that ends a watch, and all its Wants.
func (w Watch) Open() bool { return w.Clients > 0 || w.Relayed || w.Records }

// Want states all the layers that a shard wants of a source in a watched meeting. The source need
// not be known yet. The base layer comes with any other, and lingers briefly after the last.
// Keep wanting a layer that is Withheld, along with its stand-in, or it will not come back.
type Want struct {
	Meeting string
	Source  protocol.SourceID
	Layers  media.LayerSet
}

// WantKeyframe says that somebody waits for a keyframe of a wanted layer that begins beyond After,
// because the last Frames held none that would do. Send one per stream, not per attendee, and
// repeat it every 300 ms or so while the wait lasts. When the cascade itself loses a stream's
// chain, it asks for the keyframe by itself.
type WantKeyframe struct {
	Source      media.SourceKey
	Incarnation uint32
	Layer       protocol.Layer
	After       media.Seq
}

// Source is a directory entry.
type Source struct {
	Meeting     string
	ID          protocol.SourceID
	Incarnation uint32
	Kind        media.Kind
	Codec       media.Codec
	Participant string
	Name        string
	// FullName is set if rulings on its sender cannot be told by Participant alone.
	FullName string
	// Host is set if its sender is one, and so cannot be sent to the audience.
	Host bool
	// Encoder is set for a camera whose sender cannot ask for the floor. Its home gives it the floor when that is free.
	Encoder bool
	// Rates is each layer's mean payload rate, or zero for a layer that is not live.
	Rates [protocol.LayerCount]units.Rate
	// Absent are the layers that its sender does not have at all, so nobody goes without them.
	Absent media.LayerSet
	// Stale are the layers of a resting screen whose last picture has not reached its home.
	Stale media.LayerSet
	// Unconfirmed are those of which that cannot be told.
	Unconfirmed media.LayerSet
	// Turns is by how many quarters its pictures are to be turned clockwise, for viewers whose packets cannot say so.
	Turns uint8
	// Since is when it began to be sent, in Unix milliseconds, and later than any that its home knew of. The cascade sets it, unless a resuming sender has.
	Since uint64
	// Voice is set for a microphone.
	Voice Voice
	// Studio is set for the sources of a studio's feed.
	Studio Studio
}

// Publish announces a source of a watched meeting, when its first media arrives, and again when a
// layer starts or stops or its rate moves by more than a tenth. The highest incarnation wins.
type Publish struct{ Source }

// Unpublish withdraws an incarnation. It never affects a later one, or another sender's.
type Unpublish struct {
	Meeting     string
	Source      media.SourceKey
	Incarnation uint32
	Sender      Sender
	// Ended is false when the connection was lost, and the sender may yet resume elsewhere.
	Ended bool
}

// ExpectSpeaker says that a TakeFloor for a source is likely to follow, so that its keyframes can be made meanwhile.
type ExpectSpeaker struct{ Source media.SourceKey }

// TakeFloor gives the floor to a source that this shard publishes.
type TakeFloor struct {
	Source media.SourceKey
	// Ago, unless zero, says that this only restates a claim of that age, which must not undo a later one.
	Ago time.Duration
	// Claim, unless zero, is the version of the claim that it restates, from a ActiveSpeakerChanged.
	Claim uint64
	// Asked, unless zero, is when the relay read the request. It must not undo one that has been made since.
	Asked mono.Time
}

// Afford states the layers that the relay has the CPU to send to other relays. The rest are Withheld from them.
type Afford struct{ Layers media.LayerSet }

// SourceChanged tells of a new or changed source. Incarnations only rise.
type SourceChanged struct {
	Source
	// Withheld are the layers that a congested trunk or a starved relay on the way here does not carry.
	Withheld media.LayerSet
	// Unreachable says that there is no path to the sender just now.
	Unreachable bool
	// OffAir says that a scene leaves it out, so it is only for the crew.
	OffAir bool
}

// SourceGone tells that a source has ended or expired. A later incarnation may still follow.
type SourceGone struct {
	Meeting     string
	ID          protocol.SourceID
	Incarnation uint32
	// Ended says that its home or a host has ended it. One that has only expired may be live out of reach.
	Ended bool
}

// Forbidden tells a recorder that a host has ruled against a source, whose home may not have heard yet.
type Forbidden struct{ Source media.SourceKey }

// ActiveSpeakerChanged tells who speaks. Source is zero when nobody does.
type ActiveSpeakerChanged struct {
	Meeting string
	Source  protocol.SourceID
	Pinned  bool
	Claim   uint64 // the version of Source's claim
	// Since is when that had been made, at the latest.
	Since mono.Time
}

// CountChanged tells how many clients a meeting has on all relays, at most every second or two.
type CountChanged struct {
	Meeting string
	Count   int
}

// KeyframeWanted tells a source's shard that somebody waits for a keyframe beyond After.
// The shard is the gate: it defers the request, and drops it when such a keyframe arrives.
type KeyframeWanted struct {
	Source      media.SourceKey
	Incarnation uint32
	Layer       protocol.Layer
	After       media.Seq
}

// HighWatched tells a source's shard that nobody has wanted its high layer for long, or that somebody does again.
type HighWatched struct {
	Source      media.SourceKey
	Incarnation uint32
	Watched     bool
}

// Broken tells that a fault has taken a packet of a stream for good. Its next frame will be a keyframe, which has been asked for.
type Broken struct {
	Source      media.SourceKey
	Incarnation uint32
	Layer       protocol.Layer
}

// Frames delivers one new frame of a stream, the last in Recent. A shard gets it for every stream
// that reaches the relay in a meeting that it watches, wanted or not, and once for each cached
// stream when the watch begins. It follows the SourceChanged of its incarnation.
type Frames struct {
	Source      media.SourceKey
	Incarnation uint32
	Layer       protocol.Layer
	// Recent is the relay's cache of the stream, oldest first: the frames of the last FrameSpan,
	// and more after a large keyframe.
	// Each is a keyframe or follows the one before it; the first may be neither.
	// A microphone has no cache: Recent is one frame of one packet, which holds a media.Sound.
	Recent []*media.Frame
}
