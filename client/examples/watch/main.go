// Watch joins a meeting, follows the speaker, and prints what it gets until it is interrupted.
//
//	TRUNKLINE_TOKEN=... go run ./client/examples/watch http://127.0.0.1:8080
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"

	"trunkline/client"
	"trunkline/protocol"
)

func main() {
	if err := watch(os.Args[1:], os.Getenv("TRUNKLINE_TOKEN")); err != nil {
		log.Fatal(err)
	}
}

func watch(relays []string, token string) error {
	if len(relays) == 0 || token == "" {
		return errors.New("usage: TRUNKLINE_TOKEN=... watch RELAY_URL")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	c, err := client.Join(ctx, client.Config{
		Relays: relays,
		Token:  token,
		View:   &protocol.View{Stage: &protocol.Tile{Layer: protocol.High}},
		OnFrame: func(frame client.Frame) {
			fmt.Printf("source %d, %s: %d bytes, key %t\n", frame.Source, frame.Layer, len(frame.Data), frame.Key)
		},
		OnConnection: func(relay protocol.Relay, lost error) {
			if lost != nil {
				log.Printf("lost %q: %q", relay.Name, lost)
			} else {
				log.Printf("connected to %q", relay.Name)
			}
		},
	})
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return c.Leave(context.Background())
	case <-c.Done():
		return c.Err()
	}
}
