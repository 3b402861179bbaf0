package feedback

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"trunkline/internal/sys/mono"
)

// parse reads what this package wrote with an independent parser.
func parse[T rtcp.Packet](t *testing.T, data []byte) T {
	t.Helper()
	packets, err := rtcp.Unmarshal(data)
	if err != nil || len(packets) != 1 {
		t.Fatalf("%x gave %d packets: %v", data, len(packets), err)
	}
	packet, ok := packets[0].(T)
	if !ok {
		t.Fatalf("%x is a %T", data, packets[0])
	}
	return packet
}

func TestNACKAndPLI(t *testing.T) {
	want := []uint16{65530, 65531, 10, 11, 27, 28, 900}
	var got []uint16
	for _, pair := range parse[*rtcp.TransportLayerNack](t, AppendNACK(nil, 1, 2, want)).Nacks {
		got = append(got, pair.PacketList()...)
	}
	if !slices.Equal(got, want) {
		t.Errorf("NACKed %v, want %v", got, want)
	}
	if pli := parse[*rtcp.PictureLossIndication](t, AppendPLI(nil, 1, 2)); pli.SenderSSRC != 1 || pli.MediaSSRC != 2 {
		t.Errorf("PLI is %v", pli)
	}
}

func TestArrivalsReportEveryTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var arrivals Arrivals
	seq, at := uint16(65000), mono.Time(time.Hour)
	for range 200 {
		want, got := map[uint16]time.Duration{}, map[uint16]time.Duration{}
		for range 1 + random.IntN(600) {
			steps := []time.Duration{0, tick, 9 * tick, -3 * tick, 300 * tick}
			at = at.Add(steps[random.IntN(len(steps))])
			if random.IntN(300) == 0 {
				at, seq = at.Add(9*time.Second), seq+500
			}
			seq += 1 + uint16(random.IntN(12)/10)
			arrivals.Record(seq, at)
			want[seq] = time.Duration(at)
		}
		for arrivals.Pending() {
			readArrivals(parse[*rtcp.TransportLayerCC](t, arrivals.Append(nil, 1, 2)), got)
		}
		if !maps.Equal(got, want) {
			t.Fatalf("reported %v, want %v", got, want)
		}
	}
}

func readArrivals(report *rtcp.TransportLayerCC, into map[uint16]time.Duration) {
	var symbols []uint16
	for _, chunk := range report.PacketChunks {
		switch chunk := chunk.(type) {
		case *rtcp.RunLengthChunk:
			symbols = append(symbols, slices.Repeat([]uint16{chunk.PacketStatusSymbol}, int(chunk.RunLength))...)
		case *rtcp.StatusVectorChunk:
			symbols = append(symbols, chunk.SymbolList...)
		}
	}
	at, deltas := time.Duration(report.ReferenceTime)*64*time.Millisecond, report.RecvDeltas
	for i, symbol := range symbols[:report.PacketStatusCount] {
		if symbol != rtcp.TypeTCCPacketNotReceived {
			at, deltas = at+time.Duration(deltas[0].Delta)*time.Microsecond, deltas[1:]
			into[report.BaseSequenceNumber+uint16(i)] = at
		}
	}
}

func TestReceptionReport(t *testing.T) {
	var reception Reception
	at := mono.Time(time.Hour)
	for i := range 400 {
		if i%4 != 1 { // frames are 10 ms apart, and every other one is 2 ms late
			late := time.Duration(i%2) * 2 * time.Millisecond
			reception.Record(uint16(65400+i), uint32(i*900), 90000, at.Add(time.Duration(i)*10*time.Millisecond+late))
		}
	}
	reception.SenderReport(0x1122334455667788, at)
	got := parse[*rtcp.ReceiverReport](t, reception.Append(nil, 1, 2, at.Add(time.Second/2))).Reports[0]
	if got.Jitter < 110 || got.Jitter > 130 { // 180 ticks in two frames out of three
		t.Errorf("jitter is %d, want about 120", got.Jitter)
	}
	want := rtcp.ReceptionReport{
		SSRC: 2, FractionLost: 64, TotalLost: 100, LastSequenceNumber: 65799,
		Jitter: got.Jitter, LastSenderReport: 0x33445566, Delay: 1 << 15,
	}
	if got != want || reception.Pending() {
		t.Errorf("report is %+v, want %+v", got, want)
	}
}
