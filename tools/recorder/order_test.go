package main

import (
	"slices"
	"testing"

	"github.com/pion/rtp"
)

// Each slot is read by a goroutine of its own, so the last packet of a stream in its old slot can be read after the first in its new one.
func TestPacketsAreRecordedInTheOrderOfTheSocket(t *testing.T) {
	for _, arrived := range [][]uint32{{1, 2}, {2, 1}} {
		for _, read := range [][]int{{0, 1}, {1, 0}} {
			k := &call{slots: map[uint32]*slot{}, tap: &tap{streams: map[uint32]*rtpStream{1: {slot: 1}, 2: {slot: 2}}}}
			v := &viewer{client: &client{run: new(run), Person: new(Person), call: k}, streams: map[[2]uint8]*position{}}
			var packets [][]byte
			for _, seq := range arrived {
				tag := Tag{Count: 1, Back: 1, Seq: seq, Frame: seq}
				data, err := (&rtp.Packet{Header: rtp.Header{Version: 2, SSRC: seq}, Payload: tag.picture(100, -1, 0)}).Marshal()
				if err != nil {
					t.Fatal(err)
				}
				packets = append(packets, data)
				(&socket{tap: k.tap}).note(&datagram{data: data}, 0, delivered)
			}
			for _, i := range read {
				v.receive(k, packets[i])
			}
			if got := []uint32{v.Got[0].Seq, v.Got[1].Seq}; !slices.Equal(got, arrived) || v.Got[0].At > v.Got[1].At {
				t.Errorf("%v arrived and were read in the order %v, but the record has %+v", arrived, read, v.Got)
			}
		}
	}
}
