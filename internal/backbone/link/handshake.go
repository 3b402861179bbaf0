package link

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
)

// The handshake is three hellos, each signed with a cluster key:
//
//	open     my nonce
//	answer   my nonce, and the one from the open
//	confirm  both nonces, repeated until the peer is heard
//
// A link starts only on a hello that echoes a nonce which has not been used yet, so a replayed
// hello changes nothing. Two opens that cross end in the same link.
type stage uint8

const (
	stageOpen stage = iota
	stageAnswer
	stageConfirm
	stageKnock
	stageKnockAnswer
)

const macSize = 16

// ErrForeignKey says that a hello is not signed with a key of this cluster.
var ErrForeignKey = errors.New("hello is not signed with this cluster's key")

// Half is one relay's contribution to a link. It must be random, and used for one link only.
type Half struct {
	Nonce  [16]byte
	LinkID uint16
}

// Hello is a handshake packet whose signature has been checked.
type Hello struct {
	From, To     cluster.RelayID
	stage        stage
	key          cluster.Key
	keys         []cluster.Key // all that the receiver accepts
	sender, echo Half
}

// Open returns the packet that starts a handshake.
func Open(key cluster.Key, from, to cluster.RelayID, mine Half) []byte {
	return Hello{From: from, To: to, key: key, sender: mine}.marshal()
}

// Respond takes the next step with the half that this relay holds ready for h's sender. It returns
// a packet to send back, or the secrets of a new link, which use that half up, or neither.
func (h Hello) Respond(mine Half) (reply []byte, secrets *Secrets) {
	next := Hello{From: h.To, To: h.From, stage: min(h.stage+1, stageConfirm), key: h.key, sender: mine, echo: h.sender}
	switch {
	case h.stage == stageOpen:
		return next.marshal(), nil
	case h.echo == mine:
		return nil, &Secrets{key: h.key, keys: h.keys, mine: mine, theirs: h.sender, confirm: next.marshal()}
	}
	return nil, nil
}

// Secrets are the outcome of a handshake.
type Secrets struct {
	key          cluster.Key
	keys         []cluster.Key
	mine, theirs Half
	confirm      []byte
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
		for _, half := range []*Half{&h.sender, &h.echo} {
			copy(half.Nonce[:], r.Bytes())
			half.LinkID = r.Uint16()
		}
		if !r.OK() {
			return Hello{}, wire.ErrShort
		}
		return h, nil
	}
	return Hello{}, ErrForeignKey
}

func (h Hello) marshal() []byte {
	w := pack.Writer(wire.Prefix{Type: wire.Hello, KeyID: keyID(h.key)}.Append(nil)[:1])
	w = w.Byte(byte(h.stage)).Uint32(uint32(h.From)).Uint32(uint32(h.To))
	for _, half := range []Half{h.sender, h.echo} {
		w = w.Bytes(half.Nonce[:]).Uint16(half.LinkID)
	}
	return append(w, derive(h.key, "hello", w)[:macSize]...)
}

func keyID(key cluster.Key) uint8 { return derive(key, "id", nil)[0] & 3 }

func derive(key cluster.Key, purpose string, data []byte) []byte {
	mac := hmac.New(sha256.New, key[:])
	mac.Write(pack.Writer("trunkline link").Text(purpose))
	mac.Write(data)
	return mac.Sum(nil)
}
