package relaytest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/protocol"
)

const frameInterval = time.Second / 30

// picture makes a frame that says what it is. Only its first byte means anything in VP8.
func picture(layer protocol.Layer, number uint32, key bool) []byte {
	frame, size := []byte{1, byte(layer)}, 400<<(2*layer)
	if key {
		frame[0], size = 0, 4*size
	}
	frame = binary.BigEndian.AppendUint32(frame, number)
	for i := range size {
		frame = append(frame, byte(i+int(number)))
	}
	return frame
}

// Speaker sends a camera's three layers until it is closed, with keyframes only when it is asked.
type Speaker struct {
	*client.Client
	ID        protocol.SourceID
	Keyframes atomic.Int32 // that it was asked for, on all layers
	Stalled   atomic.Bool  // it makes no frames meanwhile

	number  atomic.Uint32 // of the latest frame
	wantKey [protocol.LayerCount]atomic.Bool
}

// Speak joins with the config's relays and token, and starts to send.
func Speak(ctx context.Context, config client.Config) (s *Speaker, err error) {
	s = new(Speaker)
	config.Tracks = []client.Track{{}}
	config.OnKeyframeRequest = func(_ protocol.Kind, layer protocol.Layer) {
		s.Keyframes.Add(1)
		s.wantKey[layer].Store(true)
	}
	s.Client, err = Join(ctx, config)
	if err != nil {
		return nil, err
	}
	s.ID = s.Source(protocol.Camera)
	go func() {
		for ; s.Err() == nil; time.Sleep(frameInterval) {
			if s.Stalled.Load() {
				continue
			}
			number := s.number.Add(1)
			for layer := range protocol.Layer(protocol.LayerCount) {
				frame := picture(layer, number, s.wantKey[layer].Swap(false))
				_ = s.WriteFrame(protocol.Camera, layer, time.Duration(number)*frameInterval, frame)
			}
		}
	}()
	return s, nil
}

// Viewer checks that every frame of a Speaker is intact, in order and decodable.
type Viewer struct {
	*client.Client
	Frames atomic.Int64
	Losses atomic.Int32 // of its relay

	mu     sync.Mutex
	latest map[protocol.Tile]uint32
	wrong  error
}

// Watch joins with the config's relays, token and view.
func Watch(ctx context.Context, config client.Config) (*Viewer, error) {
	return watch(ctx, config, Join)
}

// WatchOrBeRefused is Watch, but does not wait for a relay that is short of CPU.
func WatchOrBeRefused(ctx context.Context, config client.Config) (*Viewer, error) {
	return watch(ctx, config, JoinOnce)
}

func watch(ctx context.Context, config client.Config, join func(context.Context, client.Config) (*client.Client, error)) (v *Viewer, err error) {
	v = &Viewer{latest: map[protocol.Tile]uint32{}}
	config.OnFrame = v.onFrame
	config.OnConnection = func(_ protocol.Relay, lost error) {
		if lost != nil {
			v.Losses.Add(1)
		}
	}
	v.Client, err = join(ctx, config)
	return v, err
}

func (v *Viewer) onFrame(frame client.Frame) {
	v.Frames.Add(1)
	v.mu.Lock()
	defer v.mu.Unlock()
	var head [6]byte
	copy(head[:], frame.Data)
	stream, number := protocol.Tile{Source: frame.Source, Layer: frame.Layer}, binary.BigEndian.Uint32(head[2:])
	last := v.latest[stream]
	if !bytes.Equal(frame.Data, picture(frame.Layer, number, frame.Key)) || number <= last || !frame.Key && number != last+1 {
		v.wrong = fmt.Errorf("frame %x of source %d, after frame %x, is damaged, out of order or not decodable", head, frame.Source, last)
	}
	v.latest[stream] = number
}

// Wrong describes a frame that should not have been handed up, or is nil.
func (v *Viewer) Wrong() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.wrong
}

// Behind is how many frames of a layer the speaker has made since the last that the viewer has.
func (v *Viewer) Behind(s *Speaker, layer protocol.Layer) int {
	return int(s.number.Load()) - int(v.last(s, layer))
}

func (v *Viewer) last(s *Speaker, layer protocol.Layer) uint32 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.latest[protocol.Tile{Source: s.ID, Layer: layer}]
}

// Sees waits for a frame that the speaker has not made yet.
func (v *Viewer) Sees(t testing.TB, s *Speaker, layer protocol.Layer) {
	t.Helper()
	made, began := s.number.Load(), time.Now()
	Await(t, "a new "+layer.String()+" frame", func() bool { return v.last(s, layer) > made })
	t.Logf("a new %s frame came in %v, on %s", layer, time.Since(began).Round(time.Millisecond), v.Relay().Name)
}
