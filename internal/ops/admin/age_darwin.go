package admin

import (
	"net"
	"time"
)

// sinceHandshake is not known here.
func sinceHandshake(net.Conn) time.Duration { return 0 }
