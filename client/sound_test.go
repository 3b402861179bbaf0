package client_test

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// talker has a small camera and a microphone, and checks what it hears.
type talker struct {
	*client.Client
	talking atomic.Bool

	mu    sync.Mutex
	last  map[protocol.SourceID]uint32
	heard map[protocol.SourceID]int
}

func newTalker(t *testing.T, cluster *relaytest.Cluster, relay, name string, role token.Role) *talker {
	t.Helper()
	const step, speech = 20 * time.Millisecond, 25
	p := &talker{last: map[protocol.SourceID]uint32{}, heard: map[protocol.SourceID]int{}}
	var err error
	p.Client, err = relaytest.Join(t.Context(), client.Config{
		Relays: []string{cluster.URL(relay)}, Token: cluster.Token(name, role), Tracks: []client.Track{{Kind: protocol.Microphone}, {Layers: 1}},
		OnSound: func(sound client.Sound) {
			p.mu.Lock()
			defer p.mu.Unlock()
			number := binary.BigEndian.Uint32(sound.Data)
			if number <= p.last[sound.Source] || sound.Level != sound.Data[4] {
				t.Errorf("%s heard %+v after packet %d", name, sound, p.last[sound.Source])
			}
			p.last[sound.Source] = number
			p.heard[sound.Source]++
		},
	})
	must(t, err)
	t.Cleanup(p.Close)
	go func() {
		for number := uint32(1); p.Err() == nil; number++ {
			level := client.Silence
			if p.talking.Load() {
				level = speech
			}
			_ = p.WriteSound(time.Duration(number)*step, level, append(binary.BigEndian.AppendUint32(nil, number), level))
			_ = p.WriteFrame(protocol.Camera, protocol.Low, time.Duration(number)*step, make([]byte, 100))
			time.Sleep(step)
		}
	}()
	return p
}

func (p *talker) packetsOf(other *talker) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heard[other.Source(protocol.Microphone)]
}

func (p *talker) hears(t *testing.T, other *talker, packets int) {
	t.Helper()
	enough := p.packetsOf(other) + packets
	relaytest.Await(t, "a voice", func() bool { return p.packetsOf(other) >= enough })
}

func awaitFloor(t *testing.T, holder *talker, everybody ...*talker) {
	t.Helper()
	for _, p := range everybody {
		relaytest.Await(t, "the floor to move", func() bool { return p.Floor() == holder.Source(protocol.Camera) })
	}
}

func TestAConversationAcrossRegions(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster, ctx := twoRegions(t), context.Background()
		ana, bo := newTalker(t, cluster, "east-1", "ana", token.Host), newTalker(t, cluster, "west-1", "bo", token.Speaker)
		ana.talking.Store(true)
		bo.hears(t, ana, 10)
		awaitFloor(t, ana, ana, bo)
		if own, silent := ana.packetsOf(ana), ana.packetsOf(bo); own+silent > 0 {
			t.Errorf("the speaker heard %d packets of her own, and %d of a silent microphone", own, silent)
		}
		ana.talking.Store(false)
		bo.talking.Store(true)
		awaitFloor(t, bo, ana, bo)

		wantRefusal(t, bo.PinFloor(ctx, bo.Source(protocol.Camera)), protocol.Forbidden)
		wantRefusal(t, ana.PinFloor(ctx, bo.Source(protocol.Microphone)), protocol.BadRequest)
		must(t, ana.PinFloor(ctx, ana.Source(protocol.Camera)))
		awaitFloor(t, ana, ana, bo)
		if ana.hears(t, bo, 110); bo.Floor() != ana.Source(protocol.Camera) {
			t.Error("a voice took the floor while it was pinned")
		}
		must(t, ana.UnpinFloor(ctx))
		awaitFloor(t, bo, ana, bo)

		must(t, ana.Mute(ctx, "bo", protocol.Microphone))
		relaytest.Await(t, "the microphone to go", func() bool { return len(ana.Sources()) == 3 })
		ana.talking.Store(true)
		bo.hears(t, ana, 10)
		before := ana.packetsOf(bo)
		if bo.hears(t, ana, 25); ana.packetsOf(bo) != before {
			t.Error("a muted microphone was heard")
		}
		must(t, ana.Unmute(ctx, "bo", protocol.Microphone))
		ana.hears(t, bo, 10)

		must(t, cluster.Relays["west-1"].Close())
		relaytest.Await(t, "a new relay", func() bool { return bo.Relay().Name != "west-1" })
		ana.hears(t, bo, 10)
		bo.hears(t, ana, 10)
	})
}
