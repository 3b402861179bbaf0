package session

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"math"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/store/quorum"
)

const (
	tokenVersion = 1
	tokenTagSize = 16
	// maxToken is well above any real token. It bounds the work done before the signature is checked.
	maxToken = 1024
)

// claims is what a resume token says. The token is, in unpadded base64url:
//
//	version:8 | id | counter | cell | meeting | [record | [relay | began | [holder | [hand | [alive | 0 | [terms | [draw | [0 | saved | [process]]]]]]]]] | tag
type claims struct {
	id      ID
	record  quorum.Key // where it is saved; a token that names none means its id
	counter uint32     // how many Answers the session has had
	cell    quorum.Cell
	meeting string
	// relay issued the token, and began is when the session did, in milliseconds since 1970. See Arrive.
	relay cluster.RelayID
	began uint64
	// holder is a hash of whose session it is, or zero if the token does not say.
	holder holderHash
	hand   Hand // see Carry
	// alive is when the client was last known to be connected, in milliseconds since 1970. See Alive.
	alive uint64
	terms Terms
	draw  byte   // see Redraw
	saved uint64 // see Reached
	// process is the one that sends the client all its media, or zero. See ServedBy.
	process uint64
}

// Terms are those on which a session is held. A relay must know them before it answers a resume, even beyond a cut.
type Terms struct {
	// Issued and Generation are those of the entry token with which the session began. Issued is in milliseconds since 1970, or zero if unknown.
	Issued, Generation uint64
	// Backstage is the mark of a sender that rehearses.
	Backstage uint64
}

type holderHash [8]byte

func hashHolder(name string) holderHash {
	sum := sha256.Sum256([]byte(name))
	return holderHash(sum[:])
}

// handTo gives a session to somebody who has these names, unless it is another's.
func (c *claims) handTo(names []string) bool {
	if c.holder != (holderHash{}) && !slices.ContainsFunc(names, func(name string) bool { return hashHolder(name) == c.holder }) {
		return false
	}
	if len(names) > 0 {
		c.holder = hashHolder(names[0])
	}
	return true
}

// tokenKeys are derived from the cluster keys. The first signs, and any verifies.
type tokenKeys [][]byte

func deriveTokenKeys(keys []cluster.Key) (derived tokenKeys) {
	for _, key := range keys {
		derived = append(derived, mac(key[:], []byte("trunkline resume token")))
	}
	return derived
}

func mac(key, data []byte) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write(data)
	return hash.Sum(nil)
}

func (keys tokenKeys) sign(c *claims) string {
	body := c.cell.Append(pack.Writer{tokenVersion}.Fixed(c.id[:]).Uint(uint64(c.counter))).Text(c.meeting)
	reached := c.saved != 0 || c.process != 0
	drawn := c.draw != 0 || reached
	bound := c.terms != Terms{} || drawn
	dated := c.alive != 0 || bound
	held := c.holder != holderHash{} || c.hand != Hand{} || dated
	if c.record != c.id || c.relay != 0 || held {
		body = body.Fixed(c.record[:])
	}
	if c.relay != 0 || held {
		body = body.Uint32(uint32(c.relay)).Uint(c.began)
	}
	if held {
		body = body.Fixed(c.holder[:])
	}
	if c.hand != (Hand{}) || dated {
		body = c.hand.appendTo(body)
	}
	if dated {
		body = body.Uint(c.alive).Uint(0)
	}
	if bound {
		body = body.Uint(c.terms.Issued).Uint(c.terms.Generation).Uint(c.terms.Backstage)
	}
	if drawn {
		body = body.Byte(c.draw)
	}
	if reached {
		body = body.Uint(0).Uint(c.saved)
	}
	if c.process != 0 {
		body = body.Uint64(c.process)
	}
	return base64.RawURLEncoding.EncodeToString(body.Fixed(mac(keys[0], body)[:tokenTagSize]))
}

func (keys tokenKeys) verify(token string) (claims, error) {
	if len(token) > maxToken {
		return claims{}, ErrBadToken
	}
	raw, err := base64.RawURLEncoding.Strict().DecodeString(token)
	if err != nil || len(raw) <= tokenTagSize || raw[0] != tokenVersion {
		return claims{}, ErrBadToken
	}
	body, tag := raw[:len(raw)-tokenTagSize], raw[len(raw)-tokenTagSize:]
	if !slices.ContainsFunc(keys, func(key []byte) bool { return hmac.Equal(tag, mac(key, body)[:tokenTagSize]) }) {
		return claims{}, ErrBadToken
	}
	r := pack.NewReader(body[1:])
	c := claims{
		id:      ID(r.Fixed(len(ID{}))),
		counter: uint32(r.UintUpTo(math.MaxUint32 - 1)),
		cell:    quorum.ReadCell(&r),
		meeting: r.Text(),
	}
	c.record = c.id
	if r.More() {
		c.record = quorum.Key(r.Fixed(len(c.record)))
	}
	if r.More() {
		c.relay, c.began = cluster.RelayID(r.Uint32()), r.Uint()
	}
	if r.More() {
		c.holder = holderHash(r.Fixed(len(c.holder)))
	}
	c.hand = readHand(&r)
	if r.More() {
		c.alive, _ = r.Uint(), r.Uint()
	}
	if r.More() {
		c.terms = Terms{r.Uint(), r.Uint(), r.Uint()}
	}
	if r.More() {
		c.draw = r.Byte()
	}
	if r.More() {
		_, c.saved = r.Uint(), r.Uint()
	}
	if r.More() {
		c.process = r.Uint64()
	}
	if !r.OK() {
		return claims{}, ErrBadToken
	}
	return c, nil
}
