package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"time"

	"trunkline/client"
	"trunkline/protocol"
)

// This watches whoever speaks, for a minute.
func ExampleJoin() {
	ctx := context.Background()
	c, err := client.Join(ctx, client.Config{
		Relays: []string{"http://127.0.0.1:8080"},
		Token:  os.Getenv("TRUNKLINE_TOKEN"),
		View:   &protocol.View{Stage: &protocol.Tile{Layer: protocol.High}},
		OnFrame: func(frame client.Frame) {
			fmt.Println(frame.Source, frame.Layer, len(frame.Data))
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	time.Sleep(time.Minute)
	if err := c.Leave(ctx); err != nil {
		log.Fatal(err)
	}
}

// This sends three layers, and takes the floor.
func ExampleClient_WriteFrame() {
	var encode func(layer protocol.Layer, key bool) []byte // the application's VP8 encoder

	var wantKey [protocol.LayerCount]atomic.Bool
	ctx := context.Background()
	c, err := client.Join(ctx, client.Config{
		Relays:            []string{"http://127.0.0.1:8080"},
		Token:             os.Getenv("TRUNKLINE_TOKEN"),
		Tracks:            []client.Track{{Kind: protocol.Camera}},
		OnKeyframeRequest: func(_ protocol.Kind, layer protocol.Layer) { wantKey[layer].Store(true) },
	})
	if err == nil {
		err = c.TakeFloor(ctx)
	}
	for start := time.Now(); err == nil; time.Sleep(time.Second / 30) {
		for layer := protocol.Low; layer <= protocol.High && err == nil; layer++ {
			err = c.WriteFrame(protocol.Camera, layer, time.Since(start), encode(layer, wantKey[layer].Swap(false)))
		}
	}
	log.Fatal(err)
}
