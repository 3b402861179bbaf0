package client_test

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/token"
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

func join(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	c, err := client.Join(t.Context(), config)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// speaker sends three layers, with keyframes only when it is asked.
type speaker struct {
	*client.Client
	id      protocol.SourceID
	number  atomic.Uint32 // of the latest frame
	wantKey [protocol.LayerCount]atomic.Bool
}

func newSpeaker(t *testing.T, cluster *relaytest.Cluster, relay string) *speaker {
	t.Helper()
	s := new(speaker)
	s.Client = join(t, client.Config{
		Relays: []string{cluster.HTTP(relay)}, Token: cluster.Token("speaker", token.Speaker), Tracks: []client.Track{{}},
		OnKeyframeRequest: func(_ protocol.Kind, layer protocol.Layer) { s.wantKey[layer].Store(true) },
	})
	s.id = s.Source(protocol.Camera)
	go func() {
		for ; s.Err() == nil; time.Sleep(frameInterval) {
			number := s.number.Add(1)
			for layer := range protocol.Layer(protocol.LayerCount) {
				frame := picture(layer, number, s.wantKey[layer].Swap(false))
				_ = s.WriteFrame(protocol.Camera, layer, time.Duration(number)*frameInterval, frame)
			}
		}
	}()
	return s
}

// viewer checks that every frame is intact, in order and decodable.
type viewer struct {
	*client.Client
	mu     sync.Mutex
	latest map[protocol.Tile]uint32
	wrong  []client.Frame
}

func newViewer(t *testing.T, cluster *relaytest.Cluster, relay string, config client.Config) *viewer {
	t.Helper()
	v := &viewer{latest: map[protocol.Tile]uint32{}}
	config.Relays, config.Token = []string{cluster.HTTP(relay)}, cluster.Token("viewer", token.Audience)
	config.OnFrame = v.onFrame
	v.Client = join(t, config)
	t.Cleanup(func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		for _, frame := range v.wrong {
			t.Errorf("frame %x of source %d is damaged, out of order or not decodable", frame.Data[:6], frame.Source)
		}
	})
	return v
}

func (v *viewer) onFrame(frame client.Frame) {
	v.mu.Lock()
	defer v.mu.Unlock()
	stream, number := protocol.Tile{Source: frame.Source, Layer: frame.Layer}, binary.BigEndian.Uint32(frame.Data[2:])
	last := v.latest[stream]
	if !bytes.Equal(frame.Data, picture(frame.Layer, number, frame.Key)) || number <= last || !frame.Key && number != last+1 {
		v.wrong = append(v.wrong, frame)
	}
	v.latest[stream] = number
}

// sees waits for a frame that the speaker has not made yet.
func (v *viewer) sees(t *testing.T, s *speaker, layer protocol.Layer) {
	t.Helper()
	made, began := s.number.Load(), time.Now()
	relaytest.Await(t, "a new "+layer.String()+" frame", func() bool {
		v.mu.Lock()
		defer v.mu.Unlock()
		return v.latest[protocol.Tile{Source: s.id, Layer: layer}] > made
	})
	t.Logf("a new %s frame came in %v, on %s", layer, time.Since(began).Round(time.Millisecond), v.Relay().Name)
}
