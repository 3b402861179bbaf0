package admin

import (
	"net"
	"time"
)

// sinceHandshake is not known on macOS.
func sinceHandshake(net.Conn) time.Duration { return 0 }
