package link

import (
	"math/rand/v2"
	"testing"

	"trunkline/internal/base/cluster"
)

func testHalf(seed byte) *Half { return NewHalf(rand.NewChaCha8([32]byte{seed})) }

func respond(t *testing.T, packet []byte, mine *Half) ([]byte, *Secrets) {
	t.Helper()
	hello, err := ParseHello(packet, []cluster.Key{testKey})
	if err != nil {
		t.Fatal(err)
	}
	return hello.Respond(mine)
}

func checkAgreed(t *testing.T, a, b *Secrets) {
	t.Helper()
	if a == nil || b == nil || a.agreed.out != b.agreed.in || a.agreed.in != b.agreed.out || a.agreed.in == a.agreed.out {
		t.Fatalf("the ends have %+v and %+v", a, b)
	}
}

func TestEitherEndOrBothMayDial(t *testing.T) {
	for _, ids := range [][2]cluster.RelayID{{1, 2}, {2, 1}} {
		a, b := testHalf(1), testHalf(2)
		answer, _ := respond(t, Open(testKey, ids[0], ids[1], a), b)
		crossing, _ := respond(t, Open(testKey, ids[1], ids[0], b), a)
		_, opener := respond(t, answer, a)
		_, confirmed := respond(t, opener.confirm, b)
		checkAgreed(t, opener, confirmed)
		_, crossed := respond(t, crossing, b)
		checkAgreed(t, opener, crossed)
	}
}

// An onlooker who learns the cluster key has all but the ends' seeds.
func TestTheClusterKeyAndTheHellosDoNotGiveALinksKeys(t *testing.T) {
	for _, ids := range [][2]cluster.RelayID{{1, 2}, {2, 1}} {
		a, b := testHalf(1), testHalf(2)
		answer, _ := respond(t, Open(testKey, ids[0], ids[1], a), b)
		_, genuine := respond(t, answer, a)
		for packet, public := range map[*[]byte]offer{&answer: a.offer, &genuine.confirm: b.offer} {
			_, guessed := respond(t, *packet, &Half{offer: public})
			if guessed != nil && (guessed.agreed.in == genuine.agreed.in || guessed.agreed.in == genuine.agreed.out) {
				t.Errorf("relays %v: the keys follow from what is public", ids)
			}
		}
	}
}

func TestAStaleOpenDoesNotSpoilAHandshake(t *testing.T) {
	a, b := testHalf(1), testHalf(2)
	answer, _ := respond(t, Open(testKey, 1, 2, a), b)
	respond(t, Open(testKey, 1, 2, testHalf(3)), b)
	_, opener := respond(t, answer, a)
	_, answerer := respond(t, opener.confirm, b)
	checkAgreed(t, opener, answerer)
}
