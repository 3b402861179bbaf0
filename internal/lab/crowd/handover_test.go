package crowd

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"trunkline/internal/clientcore"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// waitingPort is a socket that holds some packets.
type waitingPort struct {
	udp.Port
	packets []udp.Packet
}

func (*waitingPort) Descriptor() int { return 0 }

func (p *waitingPort) Receive(packets []udp.Packet, most int) []udp.Packet {
	count := min(most, len(p.packets))
	packets, p.packets = append(packets, p.packets[:count]...), p.packets[count:]
	return packets
}

// readyPoller always finds a waitingPort readable.
type readyPoller struct{ udp.Poller }

func (readyPoller) Wait(_ time.Duration, ready []int) []int { return append(ready, 0) }

func TestMergingSocketsKeepsTheOrderOfEach(t *testing.T) {
	for reader, read := range map[string]func(*member){
		"in a handover": func(m *member) { m.readBoth(0) },
		"in an office": func(m *member) {
			m.office.waiter, m.office.lines[0] = udp.WaiterOn(readyPoller{}), line{m, m.home}
			m.readOffice(mono.Time(time.Second))
		},
	} {
		for name, c := range map[string]struct {
			seqs       []uint16
			dates      []int // in microseconds
			violations int64
		}{
			"the clock is set back": {[]uint16{1, 2, 3, 4, 5}, []int{0, 500, 500, 200, 900}, 0},
			"the kernel reorders":   {[]uint16{1, 3, 2}, []int{0, 200, 100}, 0},
			"the relay reorders":    {[]uint16{1, 3, 2}, []int{0, 100, 200}, 1},
		} {
			t.Run(reader+"/"+name, func(t *testing.T) {
				s := smallMeeting(1)
				s.Offices = []scenario.Office{{Name: "branch"}}
				s.Meetings[0].Attendees, s.Meetings[0].InOffices, s.Meetings[0].AttendeeTurnover = []int{0}, []int{1}, 0
				l := NewVirtual(Config{Scenario: s, URLs: []string{"ws://relay"}}, nil).loop
				l.reader = udp.NewReader(2)
				m, port, start := l.members[len(l.members)-1], new(waitingPort), audit.ToMono(mono.Time(time.Minute))
				for i, seq := range c.seqs {
					header := append(binary.BigEndian.AppendUint16([]byte{rtpVersion2, 96}, seq), 0, 0, 0, 0, 0, 0, 0, 7)
					port.packets = append(port.packets, udp.Packet{Data: header, At: start.Add(time.Duration(c.dates[i]) * time.Microsecond)})
				}
				m.home = &call{socket: udp.SocketOn(port, netip.AddrPort{}, nil), layout: readLayout("a=ssrc:7")}
				m.role.enter(new(clientcore.Config))
				m.role.joining(m.home)
				read(m)
				records := l.collector.Close()
				if got, want := records.Counts.OfferedBytes, int64(len(c.seqs)*rtpHeaderSize); got != want {
					t.Errorf("the audit saw %d bytes, want %d", got, want)
				}
				if got := records.Promises[audit.OrderedOnce]; got.Violations != c.violations {
					t.Errorf("got %d violations, want %d: %v", got.Violations, c.violations, got.Examples)
				}
			})
		}
	}
}
