package fec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func symbols(random *rand.Rand, count int) []Symbol {
	all := make([]Symbol, count)
	for i := range all {
		binary.BigEndian.PutUint32(all[i].Header[:], uint32(i))
		all[i].Payload = make([]byte, random.IntN(1200))
		for j := range all[i].Payload[:random.IntN(len(all[i].Payload)+1)] { // some end in zeros
			all[i].Payload[j] = byte(random.Uint32())
		}
	}
	return all
}

func row(all []Symbol, first, end int, number uint8) (sum []byte) {
	for seq := first; seq < end; seq++ {
		sum = Add(sum, number, int64(seq), &all[seq])
	}
	return sum
}

// checker fails on a packet that is wrong or comes twice.
func checker(t *testing.T, all []Symbol, got map[int]bool) func(*Symbol) {
	return func(s *Symbol) {
		seq := int(binary.BigEndian.Uint32(s.Header[:]))
		if seq >= len(all) || got[seq] || s.Header != all[seq].Header || !bytes.Equal(s.Payload, all[seq].Payload) {
			t.Fatalf("packet %d is wrong or repeated", seq)
		}
		got[seq] = true
	}
}

func TestAnyRowsRebuildAsManyPackets(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		all := symbols(random, 2+random.IntN(MaxRun-1))
		lost := 1 + random.IntN(min(len(all), 20))
		var steps []func(*Decoder, func(*Symbol))
		for _, seq := range random.Perm(len(all))[lost:] {
			steps = append(steps, func(d *Decoder, deliver func(*Symbol)) { d.Packet(1, int64(seq), all[seq], deliver) })
		}
		for _, number := range random.Perm(MaxRun)[:lost] {
			steps = append(steps, func(d *Decoder, deliver func(*Symbol)) {
				d.FEC(1, 0, len(all), uint8(number), row(all, 0, len(all), uint8(number)), deliver)
			})
		}
		var d Decoder
		got := map[int]bool{}
		for _, i := range random.Perm(len(steps)) {
			steps[i](&d, checker(t, all, got))
		}
		if len(got) != len(all) {
			t.Fatalf("seed %d: got %d of %d", seed, len(got), len(all))
		}
	}
}

func TestSlidingRowsMendBursts(t *testing.T) {
	all := symbols(rand.New(rand.NewPCG(7, 0)), 3000)
	var d Decoder
	got := map[int]bool{}
	for seq := range all {
		if seq%200 >= 6 || seq < 200 {
			d.Packet(1, int64(seq), all[seq], checker(t, all, got))
		}
		if first := max(0, seq+1-MaxRun); seq%8 == 7 {
			number := uint8(seq / 8 % MaxRun)
			d.FEC(1, int64(first), seq+1-first, number, row(all, first, seq+1, number), checker(t, all, got))
		}
	}
	if len(got) != len(all) {
		t.Fatalf("got %d of %d", len(got), len(all))
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add([]byte{0, 4, 1, 9, 9, 1, 0, 0, 2, 3, 5, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		var d Decoder
		deliveries := int64(0)
		count := func(*Symbol) { deliveries++ }
		for ; len(data) > 3; data = data[3:] {
			if data[1] == 0 {
				d.Packet(1, int64(data[0]), Symbol{Payload: data}, count)
			} else {
				d.FEC(1, int64(data[0]), int(data[1]), data[2], data, count)
			}
		}
		if deliveries > d.End() {
			t.Fatalf("%d deliveries of %d packets", deliveries, d.End())
		}
	})
}
