package rtc

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
)

// alertPatience is how long an alert has to prove authentic. DTLS drops a forged one in silence.
const alertPatience = time.Second

// alertReader reads the alerts that come after the handshake, and has goroutines only while it does.
// It restores DTLS from its state for that. Nothing that DTLS then writes is sent, so no nonce is used twice.
type alertReader struct {
	state   *dtls.State
	wake    func()
	reading atomic.Pointer[handshake]
	closed  atomic.Bool // by an authentic close_notify or fatal alert
}

func (a *alertReader) deliver(packet []byte) {
	h := a.reading.Load()
	if h == nil {
		h = newHandshake(func() {}, new(atomic.Pointer[[]byte]))
		a.reading.Store(h)
		go a.read(h)
	}
	h.deliver(packet)
}

func (a *alertReader) read(h *handshake) {
	defer h.stop()
	defer a.reading.Store(nil)
	conn, err := dtls.ResumeWithOptions(a.state, h, h.LocalAddr(), dtls.WithLoggerFactory(quietLogs))
	if err != nil {
		return
	}
	defer conn.Close()
	_ = conn.Handshake() // an alert that waits can fail it, and Read then gives io.EOF all the same
	_ = conn.SetReadDeadline(time.Now().Add(alertPatience))
	if _, err := conn.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
		a.closed.Store(true)
		a.wake()
	}
}
