package link

import (
	"bytes"
	"crypto/ecdh"
	"io"
	"slices"

	"github.com/flynn/noise"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
)

// A link's keys come from Noise_NNpsk0_25519_AESGCM_SHA256, so a cluster key that is learnt later opens no
// recorded link. The relay with the lesser id is the initiator, whichever dials. Each of its hellos carries
// the first Noise message, and each of the other's but an open carries the second.
func newSuite() noise.CipherSuite {
	return noise.NewCipherSuite(&ephemeral{DHFunc: noise.DH25519}, noise.CipherAESGCM, noise.HashSHA256)
}

// ephemeral is noise.DH25519 for one key, at half the cost: that works the public key out again at each use.
type ephemeral struct {
	noise.DHFunc
	key *ecdh.PrivateKey
}

func (e *ephemeral) GenerateKeypair(random io.Reader) (_ noise.DHKey, err error) {
	private := make([]byte, e.DHLen())
	_, err = io.ReadFull(random, private)
	if err != nil {
		return noise.DHKey{}, err
	}
	e.key, err = ecdh.X25519().NewPrivateKey(private)
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private, Public: e.key.PublicKey().Bytes()}, nil
}

func (e *ephemeral) DH(_, public []byte) ([]byte, error) {
	theirs, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	return e.key.ECDH(theirs)
}

// agreedKeys are what an exchange gives one end.
type agreedKeys struct{ out, in [32]byte }

// exchange is one end's share of the Noise handshake. Its ephemeral key follows from the seed and from all
// that it answers, so a hello that is repeated gets the same answer, and no other meets the same key.
type exchange struct {
	seed [32]byte

	// The last step, which is repeated for as long as hellos are lost:
	key             cluster.Key
	theirs, message []byte
	agreed          *agreedKeys
}

// step takes the other end's message, if there is one yet. It returns this end's, and the keys once they are agreed.
func (e *exchange) step(key cluster.Key, self, other cluster.RelayID, theirs []byte) (message []byte, agreed *agreedKeys) {
	if self > other && len(theirs) == 0 {
		return nil, nil
	}
	if e.message == nil || key != e.key || !bytes.Equal(theirs, e.theirs) {
		e.key, e.theirs = key, slices.Clone(theirs)
		e.message, e.agreed = e.run(self, other)
	}
	return e.message, e.agreed
}

// run gives no keys for a message that Noise refuses.
func (e *exchange) run(self, other cluster.RelayID) ([]byte, *agreedKeys) {
	initiator, psk := self < other, derive(e.key, "noise", nil)
	answered := e.theirs
	if initiator {
		answered = nil
	}
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: newSuite(), Pattern: noise.HandshakeNN, Initiator: initiator, PresharedKey: psk,
		Prologue: pack.Writer("trunkline link").Uint32(uint32(min(self, other))).Uint32(uint32(max(self, other))),
		Random:   bytes.NewReader(derive(e.seed, "ephemeral", slices.Concat(psk, answered))),
	})
	if err != nil {
		panic(err) // the configuration is fixed
	}
	var message []byte
	var out, in *noise.CipherState
	if initiator {
		message, _, _, _ = state.WriteMessage(nil, nil) // the first message cannot fail
		_, out, in, err = state.ReadMessage(nil, e.theirs)
	} else {
		_, _, _, err = state.ReadMessage(nil, e.theirs)
		if err == nil {
			message, in, out, err = state.WriteMessage(nil, nil)
		}
	}
	if err != nil {
		return message, nil
	}
	return message, &agreedKeys{out.UnsafeKey(), in.UnsafeKey()}
}
