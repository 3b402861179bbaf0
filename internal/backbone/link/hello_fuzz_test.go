package link

import (
	"slices"
	"testing"

	"trunkline/internal/base/cluster"
)

// FuzzHello signs what it is given, so that it reaches the fields behind the signature.
func FuzzHello(f *testing.F) {
	open := Open(testKey, 1, 2, testHalf(3))
	f.Add(open[:len(open)-macSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		hello, err := ParseHello(slices.Concat(body, derive(testKey, "hello", body)[:macSize]), []cluster.Key{testKey})
		if err != nil {
			return
		}
		unsent := &Half{offer: offer{LinkID: hello.echo.LinkID + 1}}
		if _, secrets := hello.Respond(unsent); secrets != nil {
			t.Errorf("%+v opened a link", hello)
		}
	})
}
