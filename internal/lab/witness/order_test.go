package witness

import (
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestHandUpsAreIntactOnceAndInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		plant func(p []packet) []packet
		words []string
	}{
		"in order":  {func(p []packet) []packet { return p }, nil},
		"a gap":     {func(p []packet) []packet { return []packet{p[0], p[2]} }, nil},
		"twice":     {func(p []packet) []packet { return []packet{p[0], p[0]} }, []string{"1.000s attendee-0 on west-1", "sender-0 (east) high"}},
		"reordered": {func(p []packet) []packet { return []packet{p[1], p[0]} }, []string{"packet 1 of", "after packet 2"}},
		"damaged":   {func(p []packet) []packet { p[0].payload[200]++; return p }, []string{"damaged"}},
		"misnamed":  {func(p []packet) []packet { p[0].id++; return p }, []string{"as source 101"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			handUp(r.watch(stage), time.Second, test.plant(r.frame(stage, 0, true))...)
			r.expect(audit.OrderedOnce, test.words...)
		})
	}
}

func offer(offset time.Duration, stream Want, seq uint16, origin uint32) *Offer {
	return &Offer{
		At: at(offset), RTP: true, SSRC: uint32(stream.Sender), Seq: seq,
		Source: idOf(stream.Sender), Origin: protocol.NewOrigin(stream.Layer, 1, origin),
	}
}

func repair(origin uint32) *Offer {
	o := offer(0, stage, 1, origin)
	o.Repair, o.SSRC = true, 77
	return o
}

func TestFirstTransmissionsAreInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		plant func(*LastMile)
		words []string
	}{
		"the next, past a wrap": {func(m *LastMile) { m.Offered(offer(0, stage, 0, 1001)) }, nil},
		"a resend asked for":    {func(m *LastMile) { m.NACKed(at(0), 0, 65534); m.Offered(offer(0, stage, 65534, 999)) }, nil},
		"a repair asked for":    {func(m *LastMile) { m.NACKed(at(0), 0, 65534); m.Offered(repair(999)) }, nil},
		"a resend unasked":      {func(m *LastMile) { m.Offered(offer(0, stage, 65535, 1000)) }, []string{"without having asked"}},
		"a repair unasked":      {func(m *LastMile) { m.Offered(repair(999)) }, []string{"without having asked"}},
		"old, renumbered":       {func(m *LastMile) { m.Offered(offer(0, stage, 0, 1000)) }, []string{"sender-0 (east) high", "as new"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			m := NewLastMile(r.watch(stage), west1)
			m.Offered(offer(0, stage, 65535, 1000))
			test.plant(m)
			r.expect(audit.OrderedOnce, test.words...)
		})
	}
}

func TestANewRelayMayNotRepeatWhatWasHandedUp(t *testing.T) {
	r := newRig(t, nil)
	v := r.watch(stage)
	handUp(v, 0, r.frame(stage, 0, true)...)
	NewLastMile(v, west2).Offered(offer(time.Second, stage, 5, r.seqs[stage]))
	r.expect(audit.OrderedOnce, "on west-2", "as new")
}

func TestAStreamEndsOnADrainingRelayBeforeItBeginsOnTheNext(t *testing.T) {
	type sent struct {
		next   bool
		origin uint32
	}
	for name, test := range map[string]struct {
		sent  []sent
		words []string
	}{
		"a clean seam":               {[]sent{{false, 10}, {false, 11}, {true, 12}}, nil},
		"the next outruns the old":   {[]sent{{false, 10}, {true, 12}, {false, 11}}, nil},
		"the next begins too early":  {[]sent{{false, 10}, {false, 11}, {true, 11}}, []string{"by its last relay"}},
		"the old goes on for longer": {[]sent{{true, 12}, {true, 13}, {false, 12}}, []string{"by its last relay"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			v := r.watch(stage)
			miles := map[bool]*LastMile{false: NewLastMile(v, west1), true: NewLastMile(v, west2)}
			miles[true].TakeOver(miles[false])
			for i, packet := range test.sent {
				miles[packet.next].Offered(offer(0, stage, uint16(i), packet.origin))
			}
			r.expect(audit.OrderedOnce, test.words...)
		})
	}
}

func TestBaseLastOnALastMile(t *testing.T) {
	const trouble = 3 * time.Second // the second from here on
	for name, test := range map[string]struct {
		overflows                    int
		noHigher, withheld, upstream bool
		words                        []string
	}{
		"all is sent":                 {},
		"three overflow":              {overflows: 3},
		"four overflow":               {overflows: 4, words: []string{"2.200s attendee-0 on west-1", "4 of 20 base packets"}},
		"overflow with base alone":    {overflows: 10, noHigher: true},
		"withheld":                    {withheld: true, words: []string{"nothing of sender-1"}},
		"withheld with base alone":    {withheld: true, noHigher: true},
		"never reached its own relay": {withheld: true, upstream: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			m, neighbour := NewLastMile(r.watch(stage, tile), west1), r.watch(Want{-1, 0}, tile)
			for i := range 140 {
				now := time.Duration(i) * frameTime
				troubled := now >= trouble && now < trouble+time.Second
				if !test.noHigher || now < trouble-time.Second || now > trouble+2*time.Second {
					m.Offered(offer(now, stage, uint16(i), uint32(i)))
				}
				base := offer(now, tile, uint16(i), uint32(i))
				if troubled && now < trouble+time.Duration(test.overflows)*frameTime {
					base.Outcome = netem.Overflowed
				}
				if !troubled || !test.withheld {
					m.Offered(base)
				}
				if !troubled || !test.upstream {
					handUp(neighbour, now, r.frame(tile, now, true)...)
				}
			}
			r.finish(7 * time.Second)
			r.expect(audit.BaseLast, test.words...)
		})
	}
}

func TestKeyframeRate(t *testing.T) {
	r := newRig(t, nil)
	camera := NewCamera(r.collector, &r.cast.Senders[0])
	camera.KeyframeRequest(at(0), east1, protocol.High)
	camera.KeyframeRequest(at(10*ms), east1, protocol.Low)
	camera.KeyframeRequest(at(1000*ms), east1, protocol.High)
	r.expect(audit.KeyframeRate)

	camera.Home(at(1500*ms), east2)
	camera.KeyframeRequest(at(1999*ms), east2, protocol.High)
	r.expect(audit.KeyframeRate, "sender-0 on east-2", "high", "999ms")
	figures := r.finish(2 * time.Second)
	r.near("the least gap", figures.KeyframeMinGap, 999)
	if figures.KeyframesPerSecond != 2 {
		t.Errorf("keyframes_per_s_max = %d, want 2", figures.KeyframesPerSecond)
	}
}

func TestASendersNewSessionIsANewStream(t *testing.T) {
	r := newRig(t, nil)
	v := r.watch(stage)
	handUp(v, 0, r.frame(stage, 0, true)...)
	v.Listed(at(time.Second), stage.Sender, 999, true)
	m, fresh := NewLastMile(v, west2), offer(time.Second, stage, 5, 1)
	fresh.Source = 999
	m.Offered(fresh)
	r.expect(audit.OrderedOnce)
	m.Offered(offer(time.Second, stage, 6, 1))
	r.expect(audit.OrderedOnce, "as new")
}

func TestAnAttendeesNewSessionStartsAfresh(t *testing.T) {
	r := newRig(t, nil)
	v, packets := r.watch(stage), r.frame(stage, 0, true)
	handUp(v, 0, packets...)
	v.NewSession()
	handUp(v, time.Second, packets...)
	r.expect(audit.OrderedOnce)
	handUp(v, time.Second, packets[0])
	r.expect(audit.OrderedOnce, "packet 1 of")
}

func TestEachReportAllowsOneResendOfItsPacket(t *testing.T) {
	nack := func(m *LastMile) { m.NACKed(at(0), 0, 2) }
	missed := func(number uint16) func(*LastMile) { return func(m *LastMile) { m.Missed(at(0), number) } }
	unasked := []string{"without having asked"}
	for name, test := range map[string]struct {
		reports []func(*LastMile)
		resends []*Offer
		words   []string
	}{
		"after a NACK":                 {[]func(*LastMile){nack}, []*Offer{repair(2)}, nil},
		"after feedback":               {[]func(*LastMile){missed(502)}, []*Offer{repair(2)}, nil},
		"in its own stream":            {[]func(*LastMile){missed(502)}, []*Offer{offer(0, stage, 2, 2)}, nil},
		"once for each":                {[]func(*LastMile){nack, missed(502)}, []*Offer{repair(2), repair(2)}, nil},
		"twice for one":                {[]func(*LastMile){nack}, []*Offer{repair(2), repair(2)}, unasked},
		"another packet":               {[]func(*LastMile){nack}, []*Offer{repair(1)}, unasked},
		"another under its number":     {[]func(*LastMile){nack}, []*Offer{offer(0, stage, 2, 1)}, unasked},
		"a number that was never sent": {[]func(*LastMile){missed(600)}, []*Offer{repair(2)}, unasked},
		"a repair that hides its name": {nil, []*Offer{{At: at(0), RTP: true, Repair: true}}, unasked},
		"padding":                      {nil, []*Offer{{At: at(0), RTP: true, Repair: true, Padded: true}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			m := NewLastMile(r.watch(stage), west1)
			for seq := uint16(1); seq <= 3; seq++ {
				sent := offer(0, stage, seq, uint32(seq))
				sent.Numbered, sent.Number = true, 500+seq
				if seq == 2 {
					sent.Outcome = netem.Lost
				}
				m.Offered(sent)
			}
			for _, report := range test.reports {
				report(m)
			}
			for _, resend := range test.resends {
				resend.Outcome = netem.Lost // it is judged even so
				m.Offered(resend)
			}
			r.expect(audit.OrderedOnce, test.words...)
		})
	}
}

func TestAStrayMustBeOfAConnectionThatHasHungUp(t *testing.T) {
	for hangsUp, words := range map[time.Duration][]string{time.Second: nil, 2500 * ms: {"attendee-1 on west-1", "SSRC 7"}} {
		r := newRig(t, nil)
		r.watch()
		heir := NewLastMile(r.watch(), west1)
		heir.Offered(offer(0, stage, 1, 1))
		r.collector.HungUp(at(hangsUp), []uint32{7})
		heir.Stray(at(2*time.Second), 7)
		heir.Stray(at(2*time.Second), 7)
		if strays := r.finish(3 * time.Second).StrayPackets; strays != 2 {
			t.Errorf("%d strays", strays)
		}
		r.expect(audit.OrderedOnce, words...)
	}
}

func TestTheLinksShowThatALoneViewersBaseLayerIsWithheld(t *testing.T) {
	const stops = 3 * time.Second
	withheld, high := []string{"nothing of sender-1"}, Want{tile.Sender, protocol.High}
	for name, test := range map[string]struct {
		had                    Want
		gap, reached, keyframe time.Duration
		words                  []string
	}{
		"it reached the relay":         {tile, 1400 * ms, time.Hour, 0, withheld},
		"it did not":                   {tile, 1400 * ms, stops, 0, nil},
		"it awaits a keyframe":         {high, 1400 * ms, time.Hour, 0, nil},
		"its keyframe has come":        {high, 1400 * ms, time.Hour, stops - 10*ms, withheld},
		"it never asks for a keyframe": {high, 3400 * ms, time.Hour, 0, withheld},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			m := NewLastMile(r.watch(stage, tile), west1)
			for i := range 160 {
				now := time.Duration(i) * frameTime
				m.Offered(offer(now, stage, uint16(i), uint32(i)))
				if now < stops || now >= stops+test.gap {
					m.Offered(offer(now, test.had, uint16(i), uint32(i)))
				}
			}
			source := r.collector.sourceKey(tile.Sender, idOf(tile.Sender))
			r.collector.records.Learn(linkaudit.Evidence{
				Decodable: []linkaudit.Decodable{{Source: source, Relay: west1, Span: audit.Span{From: at(0), To: at(test.reached)}}},
				Keyframes: []linkaudit.Keyframe{{Source: source, Relay: west1, At: at(test.keyframe)}},
			})
			r.finish(8 * time.Second)
			r.expect(audit.BaseLast, test.words...)
		})
	}
}

func TestWhatCameBeforeTheKeysMayBeResentOnceIfReported(t *testing.T) {
	r := newRig(t, nil)
	m, sent := NewLastMile(r.watch(stage), west1), offer(0, stage, 2, 2)
	sent.Numbered, sent.Number, sent.Early = true, 502, true
	m.Offered(sent)
	m.Missed(at(0), 502)
	m.Offered(repair(2))
	r.expect(audit.OrderedOnce)
	m.Offered(repair(2))
	r.expect(audit.OrderedOnce, "without having asked")
}
