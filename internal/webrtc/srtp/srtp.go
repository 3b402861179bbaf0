// Package srtp encrypts and authenticates RTP and RTCP (RFC 3711, RFC 7714) without allocating.
//
// It keeps a connection's state in a few cache lines beside the AES keys, because a relay turns to
// another connection every few packets. The tests check it against pion/srtp.
package srtp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"trunkline/internal/base/places"
)

// Profile is a DTLS-SRTP protection profile, by its registered number.
type Profile uint16

// The profiles.
const (
	AES128CM  Profile = 0x0001 // SRTP_AES128_CM_HMAC_SHA1_80
	AES128GCM Profile = 0x0007 // SRTP_AEAD_AES_128_GCM
)

const (
	keySize        = 16
	rtpHeaderSize  = 12
	rtcpHeaderSize = 8
	indexSize      = 4
	encryptedFlag  = 1 << 31
	// maxStreams bounds the SSRCs that a peer can make a Context remember.
	maxStreams = 256
)

// Why a packet was not accepted.
var (
	ErrInvalid  = errors.New("srtp: packet is malformed or not authentic")
	ErrReplayed = errors.New("srtp: packet is a repeat, or too old to tell")
)

func (p Profile) saltSize() int {
	if p == AES128GCM {
		return 12
	}
	return 14
}

// KeyingSize is how much keying material NewContext needs.
func (p Profile) KeyingSize() int { return 2 * (keySize + p.saltSize()) }

// Context protects what one end of a connection sends, and checks what it receives.
// One goroutine owns it.
type Context struct {
	profile        Profile
	rtcpIndex      uint32 // one count for all SSRCs
	nonce          [12]byte
	sentSSRCs      places.Index
	sent           []uint64 // the highest index of each
	rtpOut, rtpIn  transform
	received       windows
	rtcpOut        transform
	rtcpIn         transform
	receivedRTCP   windows
	associatedData [rtcpHeaderSize + indexSize]byte
}

// NewContext derives a Context from the keying material that DTLS exports (RFC 5764, section 4.2).
func NewContext(profile Profile, keying []byte, dtlsClient bool) (*Context, error) {
	if profile != AES128CM && profile != AES128GCM {
		return nil, fmt.Errorf("srtp: unsupported profile %#04x", uint16(profile))
	}
	if len(keying) != profile.KeyingSize() {
		return nil, fmt.Errorf("srtp: got %d bytes of keying material, need %d", len(keying), profile.KeyingSize())
	}
	salts, size := keying[2*keySize:], profile.saltSize()
	local, remote := master{keying[:keySize], salts[:size]}, master{keying[keySize : 2*keySize], salts[size:]}
	if !dtlsClient {
		local, remote = remote, local
	}
	c := &Context{profile: profile}
	return c, errors.Join(
		c.rtpOut.init(profile, local, rtpLabels), c.rtpIn.init(profile, remote, rtpLabels),
		c.rtcpOut.init(profile, local, rtcpLabels), c.rtcpIn.init(profile, remote, rtcpLabels))
}

// Overhead is how many bytes ProtectRTP adds.
func (c *Context) Overhead() int {
	if c.profile == AES128GCM {
		return gcmTagSize
	}
	return cmTagSize
}

// ProtectRTP appends the SRTP packet for a whole RTP header and its payload to dst. Each of the two
// may already lie where it will end up; otherwise it must not overlap dst's free space.
//
// An SSRC and sequence number may be used again only for the very same bytes, header included:
// anything else reuses a nonce. Resend through RTX when a header extension would differ.
func (c *Context) ProtectRTP(dst, header, payload []byte) []byte {
	ssrc := binary.BigEndian.Uint32(header[8:])
	index := c.sentIndex(ssrc, binary.BigEndian.Uint16(header[2:]))
	start := len(dst)
	if cap(dst) > start && &dst[:start+1][start] == &header[0] {
		dst = dst[:start+len(header)]
	} else {
		dst = append(dst, header...)
	}
	t := &c.rtpOut
	if t.gcm != nil {
		return t.gcm.Seal(dst, t.gcmNonce(&c.nonce, ssrc, index), payload, dst[start:])
	}
	dst = append(dst, payload...)
	t.cm.crypt(dst[start+len(header):], &t.salt, ssrc, index)
	return append(dst, t.cm.rtpTag(dst[start:], index)...)
}

func (c *Context) sentIndex(ssrc uint32, seq uint16) uint64 {
	place := c.sentSSRCs.Find(ssrc)
	if place < 0 {
		place, c.sent = c.sentSSRCs.Add(ssrc), append(c.sent, uint64(seq))
	}
	index := extend(c.sent[place], seq)
	c.sent[place] = max(c.sent[place], index)
	return index
}

// UnprotectRTP decrypts in place and returns the RTP packet, whose header is known to fit in it.
// With ErrReplayed the packet is authentic, and is returned too.
func (c *Context) UnprotectRTP(packet []byte) ([]byte, error) {
	size, end := HeaderSize(packet), len(packet)-c.Overhead()
	if size == 0 || size > end {
		return nil, ErrInvalid
	}
	ssrc, seq := binary.BigEndian.Uint32(packet[8:]), binary.BigEndian.Uint16(packet[2:])
	seen, index := c.received.find(ssrc), uint64(seq)
	var authentic bool
	if seen != nil {
		index = extend(seen.highest, seq)
		authentic = c.open(packet, size, ssrc, index)
	} else {
		// All that the stream sent before its first rollover may have been lost. A failure spoils the packet.
		sealed := bytes.Clone(packet)
		authentic = c.open(packet, size, ssrc, index)
		if !authentic {
			copy(packet, sealed)
			index += 1 << 16
			authentic = c.open(packet, size, ssrc, index)
		}
	}
	if !authentic {
		return nil, ErrInvalid
	}
	return packet[:end], c.received.admit(seen, ssrc, index)
}

// open decrypts in place what follows an RTP header of size bytes, and reports whether the packet is authentic.
func (c *Context) open(packet []byte, size int, ssrc uint32, index uint64) bool {
	t, end := &c.rtpIn, len(packet)-c.Overhead()
	if t.gcm != nil {
		_, err := t.gcm.Open(packet[size:size], t.gcmNonce(&c.nonce, ssrc, index), packet[size:], packet[:size])
		return err == nil
	}
	if !equalTags(t.cm.rtpTag(packet[:end], index), packet[end:]) {
		return false
	}
	t.cm.crypt(packet[size:end], &t.salt, ssrc, index)
	return true
}

// ProtectRTCP appends the SRTCP packet for a compound RTCP packet to dst. The packet may already lie
// where it will end up. Once the 2^31 indexes are used up it appends nothing.
func (c *Context) ProtectRTCP(dst, packet []byte) []byte {
	if c.rtcpIndex == encryptedFlag-1 {
		return dst
	}
	c.rtcpIndex++
	ssrc, index, trailer := binary.BigEndian.Uint32(packet[4:]), uint64(c.rtcpIndex), c.rtcpIndex|encryptedFlag
	t := &c.rtcpOut
	if t.gcm != nil {
		dst = append(dst, packet[:rtcpHeaderSize]...)
		dst = t.gcm.Seal(dst, t.gcmNonce(&c.nonce, ssrc, index), packet[rtcpHeaderSize:], c.rtcpAssociated(packet, trailer))
		return binary.BigEndian.AppendUint32(dst, trailer)
	}
	start := len(dst)
	dst = append(dst, packet...)
	t.cm.crypt(dst[start+rtcpHeaderSize:], &t.salt, ssrc, index)
	dst = binary.BigEndian.AppendUint32(dst, trailer)
	return append(dst, t.cm.tag(dst[start:], nil)...)
}

// UnprotectRTCP decrypts in place and returns the compound RTCP packet. It refuses unencrypted ones.
func (c *Context) UnprotectRTCP(packet []byte) ([]byte, error) {
	end := len(packet) - c.Overhead() - indexSize
	if end < rtcpHeaderSize {
		return nil, ErrInvalid
	}
	t, trailerAt := &c.rtcpIn, end
	if t.gcm != nil {
		trailerAt += gcmTagSize
	}
	ssrc, trailer := binary.BigEndian.Uint32(packet[4:]), binary.BigEndian.Uint32(packet[trailerAt:])
	index := uint64(trailer &^ encryptedFlag)
	switch {
	case trailer&encryptedFlag == 0:
		return nil, ErrInvalid
	case t.gcm != nil:
		sealed := packet[rtcpHeaderSize:trailerAt]
		if _, err := t.gcm.Open(sealed[:0], t.gcmNonce(&c.nonce, ssrc, index), sealed, c.rtcpAssociated(packet, trailer)); err != nil {
			return nil, ErrInvalid
		}
	case equalTags(t.cm.tag(packet[:end+indexSize], nil), packet[end+indexSize:]):
		t.cm.crypt(packet[rtcpHeaderSize:end], &t.salt, ssrc, index)
	default:
		return nil, ErrInvalid
	}
	return packet[:end], c.receivedRTCP.admit(c.receivedRTCP.find(ssrc), ssrc, index)
}

func (c *Context) rtcpAssociated(packet []byte, trailer uint32) []byte {
	copy(c.associatedData[:], packet[:rtcpHeaderSize])
	binary.BigEndian.PutUint32(c.associatedData[rtcpHeaderSize:], trailer)
	return c.associatedData[:]
}

// HeaderSize is the length of an RTP packet's header with its CSRCs and extensions, or zero if the
// packet is too short to hold it.
func HeaderSize(packet []byte) int {
	if len(packet) < rtpHeaderSize {
		return 0
	}
	size := rtpHeaderSize + 4*int(packet[0]&0x0f)
	if packet[0]&0x10 != 0 {
		if len(packet) < size+4 {
			return 0
		}
		size += 4 + 4*int(binary.BigEndian.Uint16(packet[size+2:]))
	}
	if size > len(packet) {
		return 0
	}
	return size
}
