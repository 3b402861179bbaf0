package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/goccy/go-yaml"

	"trunkline/internal/lab/fleet"
)

// liveKitRTC keeps LiveKit on loopback: with no STUN server named, it would use public ones.
// A port for each client is its cheapest setting that loses nothing.
const liveKitRTC = `{node_ip: 127.0.0.1, use_external_ip: false, tcp_port: 0, port_range_start: 22000, port_range_end: 32000,
  enable_loopback_candidate: true, ips: {includes: [127.0.0.0/8]}, stun_servers: ["127.0.0.1:3478"], use_ice_lite: true,
  congestion_control: {enabled: true, use_send_side_bwe: true}}`

const liveKitKey = "peers"

// liveKit is one livekit-server.
type liveKit struct {
	process *os.Process
	ended   chan struct{}
	address string
	secret  string
	tracks  []string // by camera
}

func startLiveKit(ctx context.Context, o options) (server, error) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	_ = free.Close()
	l := &liveKit{address: free.Addr().String(), secret: rand.Text() + rand.Text(), ended: make(chan struct{})}
	settings, err := l.settings(free.Addr().(*net.TCPAddr).Port, o.livekitRTC)
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	command := exec.CommandContext(ctx, o.livekit)
	command.Env = append(os.Environ(), "LIVEKIT_CONFIG="+string(settings), fmt.Sprint("GOMAXPROCS=", o.threads))
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		return nil, err
	}
	l.process = command.Process
	go func() {
		_ = command.Wait()
		close(l.ended)
	}()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		if conn, err := net.Dial("tcp", l.address); err == nil {
			return l, conn.Close()
		}
		select {
		case <-l.ended:
			return nil, fmt.Errorf("the server ended: %s", bytes.TrimSpace(output.Bytes()))
		case <-time.After(50 * time.Millisecond):
		}
	}
	l.stop()
	return nil, fmt.Errorf("the server did not listen within %v", patience)
}

func (l *liveKit) settings(port int, changes string) ([]byte, error) {
	var rtc, changed map[string]any
	if err := yaml.Unmarshal([]byte(liveKitRTC), &rtc); err != nil {
		return nil, err
	}
	if err := yaml.Unmarshal([]byte(changes), &changed); err != nil {
		return nil, fmt.Errorf("-livekit-rtc: %w", err)
	}
	maps.Copy(rtc, changed)
	return json.Marshal(map[string]any{
		"port": port, "bind_addresses": []string{"127.0.0.1"}, "rtc": rtc,
		"keys": map[string]string{liveKitKey: l.secret}, "logging": map[string]string{"level": "error"},
	})
}

func (l *liveKit) usage() (fleet.Usage, error) { return fleet.UsageOf(l.process.Pid) }

func (l *liveKit) stop() {
	_ = l.process.Kill()
	<-l.ended
}
