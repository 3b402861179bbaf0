package mesh

import (
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/congestion"
)

// These bytes are link version 4, and every later release must read them so. Each message is also
// read with fields that a later release might add, and after a message of a kind that it might add.
func TestMessagesKeepTheirMeaning(t *testing.T) {
	const laterKind, laterFields = "0f0801", "f80107" + "a206026869"
	layout := &cluster.Layout{Trunks: []cluster.Trunk{{Between: [2]int{0, 1}}}}
	for region, names := range [][]string{{"a0", "a1", "a2"}, {"b0", "b1"}} {
		layout.Regions = append(layout.Regions, cluster.Region{Name: names[0][:1]})
		for _, name := range names {
			layout.Regions[region].Relays = append(layout.Regions[region].Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name, Region: region})
		}
	}
	for _, more := range []string{"", laterFields} {
		m := New(1, Config{Layout: layout, Self: cluster.IDOf("a0"), Random: rand.NewChaCha8([32]byte{}), Log: slog.New(slog.DiscardHandler)}, nil)
		a1, b0 := m.Relay(cluster.IDOf("a1")), m.Relay(cluster.IDOf("b0"))
		near, far := &Peer{Relay: a1, mesh: m}, &Peer{Relay: b0, mesh: m, trunk: m.trunks[0]}
		feed := func(from *Peer, golden string) {
			for _, text := range []string{laterKind, golden + more} {
				message, err := hex.DecodeString(text)
				if err != nil {
					t.Fatal(err)
				}
				(*handler)(from).Message(1, message)
			}
		}
		expect := func(got, want any) {
			if !reflect.DeepEqual(got, want) {
				t.Errorf("with %q added, it reads\n%+v, not\n%+v", more, got, want)
			}
		}

		feed(near, "03080c15630000001a01621a016122081c24b8a71b24b714")
		expect(*near.idTable, idTable{epoch: 12, digest: 99, regions: []string{"b", "a"}, relays: []cluster.RelayID{a1.ID, m.self.ID}})
		expect(near.Claims(Tickets{Regions: 1, Relays: 1}), Tickets{Regions: 2, Relays: 2})

		feed(far, "000a048d2c264f100518012001280132048c2c24bc380142041c24b8a7480650015801")
		expect(far.theirs, greeting{
			claimant: claimant{1, 5}, draining: true, keep: true, offer: true, unheard: 2, yields: true, others: claimant{2, 6}, spurns: true, retired: true,
		})
		feed(far, "006001")
		expect(far.theirs, greeting{holds: true})
		feed(far, "006a041c24b8a7")
		expect(far.theirs, greeting{unlinked: 1})

		feed(near, "010da7b8241c104d1a420a041b24b71412041d24ba3a180122320d4f262c8d12088d2c264f8c2c24bc18052001280130013a041d24ba3a4006480150045801680170017880897a8001d08603")
		expect(a1.report.version, uint64(77))
		expect(a1.report.status, status{hears: 1, knows: 5, draining: true, crossings: []crossing{{
			far: b0, farPart: 3, farReach: 5, farDraining: true, offered: true, accepted: true, others: claimant{4, 6}, spurned: true, joins: 4,
			wide: true, retired: true, inherited: congestion.InheritedEstimate{Measured: true, Capacity: 2e6, Queue: 50 * time.Millisecond},
		}}})
		feed(near, "010da7b8241c104e1a082a041d24ba3a3001")
		expect(a1.report.status, status{accused: 4, busy: true})
		feed(near, "010da7b8241c104f1a11220f0d4f262c8db201041c24b8a7b80101")
		expect(a1.report.status, status{crossings: []crossing{{far: b0, farUnlinked: 1, farYields: true}}})

		feed(near, "020da7b8241c104d1a1f0a081b24b7141c24b8a712130d4f262c8d12088d2c264f8c2c24bc60b0ea01")
		expect(m.records.Get(recordKey{kindAdvert, a1}).advert, advert{part: 3, ends: []trunkEnd{{far: b0, farPart: 3, delay: 30 * time.Millisecond}}})

		feed(near, "020da7b8241c104e1a2e0a081b24b7141c24b8a712200d4f262c8d12088d2c264f8c2c24bc60b0ea019001e807980101a00109a801071801")
		expect(m.records.Get(recordKey{kindAdvert, a1}).advert, advert{part: 3, terminal: true, ends: []trunkEnd{{
			far: b0, farPart: 3, delay: 30 * time.Millisecond, price: time.Millisecond, lossy: true, bars: Bars{Full: 9, Base: 7},
		}}})

		feed(near, "03080c15630000001a01621a016122081c24b8a71b24b714290900000000000000")
		expect(near.idTable.process, uint64(9))
		feed(near, "040d4f262c8d110700000000000000")
		m.receiveDeath(1, m.notices[0])
		expect(b0.buried[0], uint64(7))
	}
}
