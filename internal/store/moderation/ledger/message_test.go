package ledger

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/tagged"
)

var named = Ruling{Question: Question{"m", "ada", Removed}, Yes: true, At: 300, Value: "Ada"}

// These bytes are what running relays send, and must never change.
var goldens = []struct {
	message message
	bytes   string
}{
	{message{kind: kindPush, rulings: []Ruling{named}}, "08014a140a016d12036164611801200128ac023203416461"},
	{message{kind: kindHave, hash: 2}, "0802210200000000000000"},
	{message{kind: kindPull, nonce: 1, digest: digest{decisions: 2}, before: position{3, 4}}, "08031101000000000000001902000000000000002803310400000000000000"},
	{message{kind: kindPage, nonce: 1, last: true, past: caughtUp, rulings: []Ruling{{Question: Question{Meeting: "m"}}}}, "0804110100000000000000380140034a030a016d"},
	{message{kind: kindHave, hash: 2, unsaved: true}, "08022102000000000000005001"},
	{message{kind: kindPull, meeting: "m", without: 1, offer: true}, "08035a016d6101000000000000007801"},
	{message{kind: kindPage, past: caughtUp, unsure: 2}, "08046902000000000000007003"},
}

func TestMessagesKeepTheirBytesAndSkipLaterFields(t *testing.T) {
	for _, golden := range goldens {
		encoded := golden.message.encode()
		if got := hex.EncodeToString(encoded); got != golden.bytes {
			t.Errorf("kind %d is %s", golden.message.kind, got)
		}
		if got, err := decode(tagged.Writer(encoded).Text(30, "later")); err != nil || !reflect.DeepEqual(got, golden.message) {
			t.Errorf("kind %d reads as %+v, %v", golden.message.kind, got, err)
		}
	}
}

func TestNamesAndLaterTopicsSpreadAndAreSaved(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	long := strings.Repeat("x", MaxText)
	var want []Ruling
	for i := range 9 {
		want = append(want, Ruling{Question: Question{long, long, Topic(maxTopic - i)}, At: someDay + Date(i), Value: long[:i%2*MaxText]})
		w.relays[0].node.learn(want[i])
	}
	w.relays[0].node.learn(Ruling{Question: removal("ada"), At: someDay + 4})
	w.wait(5 * time.Second)
	w.start(w.relays[1])
	if got := w.relays[1].node.Rulings(long); !reflect.DeepEqual(got, want) {
		t.Errorf("after a restart: %v", got)
	}
}
