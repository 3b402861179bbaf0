package congestion

const (
	smallPacket = 200
	// The jitter is a mean over about jitterMemory packets that are sampleGap apart. It starts at usualJitter.
	jitterMemory = 32
	sampleGap    = 15 * millisecond
	usualJitter  = 3 * millisecond
	mostJitter   = 20 * millisecond
	// leastNoise is added to it, for the clocks and timers on the way.
	leastNoise = 600
)

// jitter measures the mean of a link's random delay. Jitter makes delays zigzag, by a third of its mean
// on average, and a queue that fills or stands does not. So no baseline is needed.
type jitter struct {
	mean    micros
	samples micros
	// On our clock: when the link has sent all so far, and when the latest small packet and the latest sample left.
	freeAt, smallAt, sampledAt micros
	delay, step                micros // of the latest sample, and from the one before
}

func (j *jitter) noise() micros { return j.mean + leastNoise }

// add takes a packet that has arrived, and the time that the link is thought to take over it. Only one that had none of ours
// to wait for is a sample. Where small packets come, only they are, so that a link that has slowed down does not pass for jitter.
func (j *jitter) add(packet *record, own micros, steady bool) {
	if ahead := j.freeAt - packet.sent; ahead > 0 && ahead < historyAge {
		j.freeAt += own
		return
	}
	j.freeAt = packet.sent + own
	if packet.bytes <= smallPacket {
		j.smallAt = packet.sent
	} else if packet.sent.within(historyBehind, j.smallAt) {
		return
	}
	if packet.sent.within(sampleGap, j.sampledAt) {
		return
	}
	step := packet.delay() - own - j.delay
	zigzag := min(max(0, min(step, -j.step), min(-step, j.step)), 2*j.noise())
	j.sampledAt, j.delay, j.step = packet.sent, j.delay+step, step
	j.samples = min(j.samples+1, jitterMemory)
	if j.samples <= 2 {
		j.mean = usualJitter
	} else if steady {
		j.mean = min(j.mean+(3*zigzag-j.mean)/j.samples, mostJitter)
	}
}
