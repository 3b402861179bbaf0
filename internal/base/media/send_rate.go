package media

import (
	"time"

	"trunkline/internal/base/units"
)

const (
	// MaxSendRate is all that one client may send. Its home drops what is more than SendBurst ahead of that.
	MaxSendRate = 20 * units.Mbps
	// SendBurst is in time at that rate.
	SendBurst = 500 * time.Millisecond
)
