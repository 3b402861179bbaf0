package shaper

import "golang.org/x/sys/unix"

// Linux waits 200 ms before it sends a lost segment again, which is more than a packet may be late.
// These are in microseconds, and an acknowledgement must not be held for longer than the timeout.
const (
	leastTimeout = 20_000
	longestHold  = 10_000
)

// hastenResends does as much as the kernel allows. The first two settings came with Linux 6.15.
func hastenResends(socket int) {
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, leastTimeout)
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US, longestHold)
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
}
