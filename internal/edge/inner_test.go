package edge

import (
	"reflect"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// The tests of this package run all the parts together, and judge them by what they send.
// This file has what a few must know of the parts' insides.

// inner finds a field of a part by its path, in which a number is an index. It is for states that a test could not
// wait for or bring about through the wire, such as a counter near its wrap.
func inner[T any](of any, path string) *T {
	v := reflect.ValueOf(of)
	for step := range strings.SplitSeq(path, ".") {
		if i, err := strconv.Atoi(step); err == nil {
			v = v.Index(i)
		} else {
			v = reflect.Indirect(v).FieldByName(step)
		}
	}
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Interface().(*T)
}

func (c *Client) playing(id protocol.SourceID) protocol.Layer {
	layer, _ := c.subscriber.Playing(id)
	return layer
}

// held counts what the shard knows of meetings, sources and senders.
func (s *Shard) held() int {
	pool := reflect.ValueOf(s.publishers).Elem()
	return len(s.meetings) + len(s.sources) + pool.FieldByName("homes").Len() + pool.FieldByName("publishers").Len()
}

// The parts' limits, as the tests expect them.
const (
	// publish
	sendBurst       = 500 * ms
	leastCharge     = 400
	maxMissing      = 256
	mostBeforeFirst = 4
	mostKept        = 2 << 20
	unseenTries     = 3
	jumpCost        = 100 * ms
	overRateNotice  = 5 * time.Second
	alwaysSound     = 40
	leadIn          = 60 * ms
	voiceRest       = time.Second
	restingRate     = units.Kbps

	// subscribe
	baseFrames     = 3
	basesFirstSpan = 2*feed.KeyframeInterval + 800*ms
	byteElement    = 4
	calmInterval   = 500 * ms
	frameHold      = 34 * ms
	freeze         = 200 * ms
	longestHold    = 2 * time.Second
	lossRun        = 10 * ms
	rehearsalSpan  = 600 * ms
	trialBytes     = 448 << 10

	// directory, cursor and rewrite
	gatherFor       = 2500 * ms
	slightCountWait = 20 * time.Second
	marksCover      = feed.FrameSpan
	mostLead        = 40 * rewrite.LeastFrameStep
	soundStep       = rewrite.AudioClockRate / 50
)

var usualRates = [protocol.LayerCount]units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}
