package quorum

import (
	"encoding/hex"
	"reflect"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
)

// These bytes are what running relays send, and must never change.
func TestMessagesKeepTheirBytesAndSkipLaterFields(t *testing.T) {
	const key = "121001000000000000000000000000000000"
	cell := Cell{Membership: 2, size: 2, members: [MaxCell]cluster.RelayID{3, 4}}
	written := entry{epoch: epoch{5, 6}, version: 7, expires: 8, value: Value{9, []byte("v")}}
	copied := message{kind: kindCopy, key: Key{1}, cell: cell, promised: epoch{5, 6}, keep: 10, entry: entry{ended: true}, unsure: true}
	for want, m := range map[string]message{
		"0801" + key + "190b0000000000000020022a08000000030000000430053806":     {kind: kindPrepare, ticket: 11, cell: cell, promised: epoch{5, 6}},
		"0802" + key + "400548065007580860096a01767001":                         {kind: kindPromised, entry: written, counts: true},
		"0803" + key + "20022a080000000300000004400548065007580860096a01767801": {kind: kindAccept, cell: cell, entry: written, fresh: true},
		"0804" + key + "7001":     {kind: kindAccepted, counts: true},
		"0805" + key + "30053806": {kind: kindRefused, promised: epoch{5, 6}},
		"0806" + key:              {kind: kindPull},
		"0807" + key + "980101a2012d0808" + key + "20022a0800000003000000043005380680010188010a900101": {kind: kindPage, last: true, copies: []message{copied}},
		"0809" + key:            {kind: kindVoid},
		"080b" + key:            {kind: kindAsk},
		"0803" + key + "a80101": {kind: kindAccept, claimed: true},
		"080c" + key:            {kind: kindPing},
		"080d" + key:            {kind: kindPong},
		"080a" + key:            {kind: kindUnknown},
	} {
		m.key = Key{1}
		encoded := m.append(nil)
		if got := hex.EncodeToString(encoded); got != want {
			t.Errorf("kind %d is %s", m.kind, got)
		}
		var read message
		if err := read.read(encoded.Text(31, "later")); err != nil || !reflect.DeepEqual(read, m) {
			t.Errorf("kind %d reads as %+v, %v", m.kind, read, err)
		}
	}
	h := header{boot: 1, yourBoot: 2, age: 3, settled: 4, partial: true, pieces: 2, piece: 1, split: 5}
	packet := h.append(nil).Bytes(tagPieceData, []byte("p"))
	if got := hex.EncodeToString(packet); got != "15010000001d02000000200328043001380240014d05000000520170" {
		t.Errorf("a piece is %s", got)
	}
	if got, body, err := parsePacket(packet.Uint(31, 1)); got != h || string(body) != "p" || err != nil {
		t.Errorf("a piece reads as %+v, %q, %v", got, body, err)
	}
}

func TestARelayServesPacketsWithLaterFieldsAndKinds(t *testing.T) {
	w := newWorld(t, 1, 3)
	later := tagged.Writer{}.Item(tagMessage, tagged.Writer{}.Uint(tagKind, 99)).Text(31, "later")
	for _, r := range w.relays {
		w.start(r)
		r.node.config.Send = func(to cluster.RelayID, packet []byte) {
			w.send(r, to, append(later[:len(later):len(later)], packet...))
		}
	}
	w.join(w.relays[0], "view").readOn(w.relays[1]).gives("view")
}
