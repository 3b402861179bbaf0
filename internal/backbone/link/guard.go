package link

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// The guard decides how much FEC a trunk sends ahead of any loss. Every row covers all recent
// packets, so rows sent for one stream protect the others too. It earns an allowance from the media
// that it sends, and spends it on the speaker's keyframes first, then on the speaker's other frames
// and on audio, then on the rest. All of it scales with the measured loss.
const (
	// The allowance, as a share of media bytes: on a trunk with room, and on one that is short of it.
	fullShare = 0.17
	leanShare = 0.06
	// Where a row's packets all leave within denseSpan, rows cover each other's losses in good time. So it is
	// enough that they outnumber the losses by denseMargin, and add denseShare for bursts.
	denseSpan               = 25 * time.Millisecond
	denseShare, denseMargin = 0.04, 4
	// Sound earns an allowance of its own, which a keyframe cannot use up.
	soundShare = 0.45
	// maxAllowance, in bytes, can pay for two keyframes.
	maxAllowance = 48 << 10

	// Rows for each packet of a speaker's keyframe, and of their other frames.
	keyframeRows = 0.45
	speakerRows  = 0.34
	// A new speaker's frames count as keyframes for openingSpan, since a freeze then is the worst.
	openingSpan = 550 * time.Millisecond
	// A frame's rows follow its last packet, or this long after any other.
	frameWait = 3 * time.Millisecond
	// Other packets get a row for every backgroundRun of them, and a last one after idleWait.
	backgroundRun = 6
	idleWait      = 8 * time.Millisecond

	// FEC starts at a loss of faintLoss, and is at full strength from fullLoss.
	faintLoss = 0.001
	fullLoss  = 0.003
	// Beyond heavyLoss the allowance grows with the loss.
	heavyLoss = 0.025
	// The loss is averaged over some lossBlocks blocks of packets.
	lossBlock  = 200
	lossBlocks = 16
)

type guard struct {
	lean, dense bool
	scant       bool // see scantRoom

	loss           float64
	seen, blocks   int
	allowance      float64
	soundAllowance float64
	keyframeStamp  uint32          // the RTP timestamp of the speaker's last keyframe
	opener         media.SourceKey // whose it was
	openedAt       mono.Time       // when that speaker's first one left

	keyframe, speaker float64 // rows owed
	owedAt            mono.Time
	bare              int // packets since the last row
	bareSince         mono.Time
	sounds            int // the packets of sound that were last sent, with no other packet or row among them
}

// newGuard assumes some loss, until the trunk has shown itself clean.
func newGuard() guard { return guard{loss: fullLoss, blocks: 1, allowance: maxAllowance / 2} }

// observe takes the estimator's figure for the random loss, after a report on so many packets. That
// figure has a short memory, and bursts on a low-bandwidth trunk are many seconds apart.
func (g *guard) observe(packets int, loss float64) {
	for g.seen += packets; g.seen >= lossBlock; g.seen -= lossBlock {
		g.blocks = min(g.blocks+1, lossBlocks)
		g.loss += (loss - g.loss) / float64(g.blocks)
	}
}

// strength is from 0 on a clean trunk to 1 on a lossy one.
func (g *guard) strength() float64 { return min(1, max(0, (g.loss-faintLoss)/(fullLoss-faintLoss))) }

// protect notes a media packet that was sent.
func (g *guard) protect(now mono.Time, header *wire.MediaHeader, size int) {
	strength := g.strength()
	if strength == 0 {
		return
	}
	share := leanShare
	if !g.lean {
		share = fullShare + min(fullShare, 2*max(0, g.loss-heavyLoss))
	}
	if g.dense {
		share = min(share, denseShare+denseMargin*g.loss)
	}
	if header.Kind == media.Microphone {
		g.sounds, g.soundAllowance = g.sounds+1, min(maxAllowance/4, g.soundAllowance+strength*soundShare*float64(size))
	} else {
		g.sounds, g.allowance = 0, min(maxAllowance, g.allowance+strength*share*float64(size))
	}
	g.bare++
	if g.bare == 1 {
		g.bareSince = now
	}
	if !header.ActiveSpeaker && header.Kind != media.Microphone {
		return
	}
	if header.Key && header.Kind != media.Microphone {
		g.keyframeStamp = header.Timestamp
		if header.Source != g.opener {
			g.opener, g.openedAt = header.Source, now
		}
	}
	if header.Timestamp == g.keyframeStamp || header.Source == g.opener && now.Sub(g.openedAt) < openingSpan {
		g.keyframe += strength * keyframeRows
	} else {
		g.speaker += strength * speakerRows
	}
	g.owedAt = now.Add(frameWait)
	if header.Last {
		g.owedAt = now
	}
}

// due is when the next row is wanted.
func (g *guard) due() mono.Time {
	if g.allowance <= 0 {
		g.keyframe = 0
	}
	if g.allowance <= maxAllowance*0.45 {
		g.speaker = 0
	}
	switch {
	case g.keyframe >= 1 || g.speaker >= 1:
		return g.owedAt
	case g.bare == 0 || g.allowance <= maxAllowance*0.6:
		return mono.Never
	case g.bare >= backgroundRun:
		return g.bareSince
	}
	return g.bareSince.Add(idleWait)
}

func (g *guard) wantsRow(now mono.Time) bool { return now >= g.due() }

// wantsSoundRow reports whether the last two packets are to get a row of their own. A voice cannot wait for
// a round trip, and a row is only as long as its longest packet, so a quiet trunk can afford these.
func (g *guard) wantsSoundRow() bool { return g.sounds >= 2 && g.soundAllowance > 0 && !g.scant }

func (g *guard) spendOnSound(size int) {
	g.sounds, g.soundAllowance = 0, g.soundAllowance-float64(size)
}

// forgo gives up the rows that are owed, and the allowance for more.
func (g *guard) forgo() { g.keyframe, g.speaker, g.allowance = 0, 0, min(g.allowance, 0) }

// spend notes a row that was sent.
func (g *guard) spend(size int) {
	g.allowance -= float64(size)
	g.bare, g.sounds = 0, 0
	if g.keyframe >= 1 {
		g.keyframe--
	} else {
		g.speaker = max(0, g.speaker-1)
	}
}
