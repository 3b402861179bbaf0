package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"trunkline/internal/lab/fleet"
	"trunkline/protocol"
)

//go:embed mediasoup.cjs
var mediasoupScript string

// mediasoup is a Node.js process and its workers. Its methods are called from one goroutine.
type mediasoup struct {
	command  *exec.Cmd
	requests io.WriteCloser
	replies  *json.Decoder
	pids     []int
}

type object = map[string]any

// soupReply has the fields of all replies.
type soupReply struct {
	PIDs      []int
	Transport soupTransport
	Streams   []soupStream
}

func startMediasoup(ctx context.Context, o options) (server, error) {
	folder, err := filepath.Abs(o.mediasoup)
	if err != nil {
		return nil, err
	}
	m := &mediasoup{command: exec.CommandContext(ctx, "node", "--eval", mediasoupScript, folder, strconv.Itoa(o.workers))}
	m.command.Stderr = os.Stderr
	requests, errIn := m.command.StdinPipe()
	replies, errOut := m.command.StdoutPipe()
	if err := errors.Join(errIn, errOut, m.command.Start()); err != nil {
		return nil, err
	}
	m.requests, m.replies = requests, json.NewDecoder(replies)
	started, err := m.ask(object{"method": "start"})
	if err != nil {
		m.stop()
		return nil, err
	}
	m.pids = append([]int{m.command.Process.Pid}, started.PIDs...)
	return m, nil
}

func (m *mediasoup) tell(request object) error { return json.NewEncoder(m.requests).Encode(request) }

func (m *mediasoup) ask(request object) (reply soupReply, err error) {
	request["replies"] = true
	if err := errors.Join(m.tell(request), m.replies.Decode(&reply)); err != nil {
		return reply, fmt.Errorf("node has ended at %q, and says why above: %w", request["method"], err)
	}
	return reply, nil
}

func (m *mediasoup) connect(t soupTransport, description string) error {
	_, err := m.ask(object{"method": "connect", "transport": t.ID, "fingerprint": fingerprintIn(description)})
	return err
}

func (m *mediasoup) publish(_ *run, c *camera) error {
	offer, err := makeOffer(c.peer)
	if err != nil {
		return err
	}
	stream := offeredStream(c)
	reply, err := m.ask(object{"method": "produce", "rtpParameters": stream})
	if err != nil {
		return err
	}
	return errors.Join(m.connect(reply.Transport, offer), takeAnswer(c.peer, reply.Transport.describe(stream)))
}

func (m *mediasoup) watch(r *run, v *viewer) (func(int) error, error) {
	reply, err := m.ask(object{"method": "consume"})
	if err != nil {
		return nil, err
	}
	answer, err := answerOffer(v.peer, reply.Transport.describe(reply.Streams...))
	if err != nil {
		return nil, err
	}
	last := -1
	return func(speaker int) error {
		layers := map[int]int{}
		for camera := range r.senders {
			if last < 0 || camera == last || camera == speaker {
				layers[camera] = int(layerFor(camera, speaker) - protocol.Low)
			}
		}
		last = speaker
		return m.tell(object{"method": "prefer", "transport": reply.Transport.ID, "layers": layers})
	}, m.connect(reply.Transport, answer)
}

// usage has the CPU of all the processes, but the memory of the workers alone, since an application's own would replace Node's.
func (m *mediasoup) usage() (total fleet.Usage, err error) {
	for i, pid := range m.pids {
		usage, err := fleet.UsageOf(pid)
		if err != nil {
			return total, err
		}
		total.CPU += usage.CPU
		if i > 0 {
			total.PeakRSS += usage.PeakRSS
		}
	}
	return total, nil
}

func (m *mediasoup) stop() {
	_ = m.requests.Close()
	_ = m.command.Wait() // a failure has been reported by the request that met it
}
