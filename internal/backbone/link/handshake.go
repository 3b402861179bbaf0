package link

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"math/rand/v2"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/wire"
)

// The handshake is three hellos, each signed with a cluster key:
//
//	open     my nonce
//	answer   my nonce, and the one from the open
//	confirm  both nonces, repeated until the peer is heard
//
// A link starts only on a hello that echoes a nonce which has not been used yet, so a replayed
// hello changes nothing. The hellos carry the key exchange.
//
// Two opens that cross must end in the same link, so both handshakes must be under one key. That is the first key of the
// relay with the lesser id, unless the other's open shows that it lacks that.
type stage uint8

const (
	stageOpen stage = iota
	stageAnswer
	stageConfirm
	stageKnock
	stageKnockAnswer
)

const macSize, fingerprintSize = 16, 4

// ErrForeignKey says that a hello is not signed with a key of this cluster.
var ErrForeignKey = errors.New("hello is not signed with this cluster's key")

// The fields of a hello, after its first byte, its stage and the two relays' ids.
const (
	helloNonce tagged.Tag = iota + 1
	helloLinkID
	helloEchoNonce
	helloEchoLinkID
	helloExchange
	helloAccepts // in an open: see fingerprint
)

// offer is the public part of a Half.
type offer struct {
	Nonce  [16]byte
	LinkID uint16
}

// Half is one relay's contribution to a link with one neighbour. It is used for one link only.
type Half struct {
	offer
	exchange exchange
}

// NewHalf draws a half. random must be unpredictable, except in a simulation.
func NewHalf(random *rand.ChaCha8) *Half {
	half := &Half{offer: offer{LinkID: uint16(random.Uint64())}}
	_, _ = random.Read(half.Nonce[:]) // it never fails
	_, _ = random.Read(half.exchange.seed[:])
	return half
}

// Hello is a handshake packet whose signature has been checked.
type Hello struct {
	From, To     cluster.RelayID
	stage        stage
	key          cluster.Key
	keys         []cluster.Key // all that the receiver accepts
	sender, echo offer
	exchange     []byte
	accepts      []byte
}

// Open returns the packet that starts a handshake. accepted are all the keys that this relay has.
func Open(key cluster.Key, from, to cluster.RelayID, mine *Half, accepted ...cluster.Key) []byte {
	open := Hello{From: from, To: to, key: key, sender: mine.offer}
	open.exchange, _ = mine.exchange.step(key, from, to, nil)
	for _, key := range accepted {
		open.accepts = append(open.accepts, open.fingerprint(key)...)
	}
	return open.marshal()
}

// fingerprint names a key to those who have it.
func (h Hello) fingerprint(key cluster.Key) []byte {
	return derive(key, "fingerprint", h.sender.Nonce[:])[:fingerprintSize]
}

// senderAccepts takes an open that names no keys to accept any, as each relay does in a rotation.
func (h Hello) senderAccepts(key cluster.Key) bool {
	return len(h.accepts) == 0 || bytes.Contains(h.accepts, h.fingerprint(key))
}

// Respond takes the next step with the half that this relay holds ready for h's sender. It returns
// a packet to send back, or the secrets of a new link, which use that half up, or neither.
func (h Hello) Respond(mine *Half) (reply []byte, secrets *Secrets) {
	if h.stage != stageOpen && h.echo != mine.offer {
		return nil, nil
	}
	if h.stage == stageOpen && h.To < h.From && h.key != h.keys[0] && h.senderAccepts(h.keys[0]) {
		h.key = h.keys[0]
	}
	message, agreed := mine.exchange.step(h.key, h.To, h.From, h.exchange)
	next := Hello{From: h.To, To: h.From, stage: min(h.stage+1, stageConfirm), key: h.key, sender: mine.offer, echo: h.sender, exchange: message}
	switch {
	case h.stage == stageOpen:
		return next.marshal(), nil
	case agreed == nil:
		return nil, nil
	}
	return nil, &Secrets{key: h.key, keys: h.keys, agreed: *agreed, theirLinkID: h.sender.LinkID, confirm: next.marshal()}
}

// Secrets are the outcome of a handshake.
type Secrets struct {
	key         cluster.Key
	keys        []cluster.Key
	agreed      agreedKeys
	theirLinkID uint16
	confirm     []byte
}

// ParseHello reads a packet of type wire.Hello, and checks it against each of keys.
func ParseHello(packet []byte, keys []cluster.Key) (Hello, error) {
	if len(packet) <= macSize {
		return Hello{}, wire.ErrShort
	}
	body, signature := packet[:len(packet)-macSize], packet[len(packet)-macSize:]
	for _, key := range keys {
		if !hmac.Equal(signature, derive(key, "hello", body)[:macSize]) {
			continue
		}
		r := pack.NewReader(body[1:])
		h := Hello{key: key, keys: keys, stage: stage(r.Byte()), From: cluster.RelayID(r.Uint32()), To: cluster.RelayID(r.Uint32())}
		f, ok := tagged.Parse(r.Rest())
		if !ok || !r.OK() {
			return Hello{}, wire.ErrShort
		}
		copy(h.sender.Nonce[:], f.Bytes(helloNonce))
		copy(h.echo.Nonce[:], f.Bytes(helloEchoNonce))
		h.sender.LinkID, h.echo.LinkID, h.exchange = uint16(f.Uint(helloLinkID)), uint16(f.Uint(helloEchoLinkID)), f.Bytes(helloExchange)
		h.accepts = f.Bytes(helloAccepts)
		return h, nil
	}
	return Hello{}, ErrForeignKey
}

func (h Hello) marshal() []byte {
	w := pack.Writer(wire.Prefix{Type: wire.Hello, KeyID: keyID(h.key)}.Append(nil)[:1])
	w = w.Byte(byte(h.stage)).Uint32(uint32(h.From)).Uint32(uint32(h.To))
	w = w.Fixed(tagged.Writer(nil).Bytes(helloNonce, h.sender.Nonce[:]).Uint(helloLinkID, uint64(h.sender.LinkID)).
		Bytes(helloEchoNonce, h.echo.Nonce[:]).Uint(helloEchoLinkID, uint64(h.echo.LinkID)).Bytes(helloExchange, h.exchange).
		Bytes(helloAccepts, h.accepts))
	return append(w, derive(h.key, "hello", w)[:macSize]...)
}

func keyID(key cluster.Key) uint8 { return derive(key, "id", nil)[0] & 3 }

func derive(key cluster.Key, purpose string, data []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(pack.Writer("trunkline link").Text(purpose))
	mac.Write(data)
	return mac.Sum(nil)
}
