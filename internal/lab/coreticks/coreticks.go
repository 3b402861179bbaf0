// Package coreticks reads how long this process's cores have worked, and how long a hypervisor has withheld them.
package coreticks

import "time"

// Tick is the unit of Read.
const Tick = 10 * time.Millisecond
