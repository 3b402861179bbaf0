package srtp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/rtp"
	pion "github.com/pion/srtp/v3"
)

var profiles = []Profile{AES128GCM, AES128CM}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keying(profile Profile) []byte {
	material := make([]byte, profile.KeyingSize())
	_, _ = rand.NewChaCha8([32]byte{}).Read(material)
	return material
}

func pair(profile Profile) (client, server *Context) {
	return must(NewContext(profile, keying(profile), true)), must(NewContext(profile, keying(profile), false))
}

// reference is pion's context for what the DTLS client sends.
func reference(profile Profile) *pion.Context {
	material := keying(profile)
	return must(pion.CreateContext(material[:keySize], material[2*keySize:][:profile.saltSize()], pion.ProtectionProfile(profile)))
}

const headerSize = 24 // with one CSRC and one word of extensions

func rtpPacket(ssrc uint32, seq uint16, payload int) []byte {
	packet := binary.BigEndian.AppendUint16([]byte{0x91, 96}, seq)
	packet = binary.BigEndian.AppendUint32(append(packet, 1, 2, 3, 4), ssrc)
	packet = append(packet, 9, 9, 9, 9, 0xbe, 0xde, 0, 1, 0x11, 7, 7, 0)
	return append(packet, bytes.Repeat([]byte{byte(seq)}, payload)...)
}

func protect(c *Context, packet []byte) []byte {
	return c.ProtectRTP(nil, packet[:headerSize], packet[headerSize:])
}

func rtcpPacket() []byte { return []byte{0x81, 206, 0, 2, 0xa1, 0xb2, 0xc3, 0xd4, 5, 6, 7, 8} }

func TestMatchesPionAcrossRollovers(t *testing.T) {
	for _, profile := range profiles {
		client, server := pair(profile)
		theirs, random := reference(profile), rand.New(rand.NewPCG(1, 2))
		for i := range 3000 {
			plain := rtpPacket(0xfedcba98+uint32(i%3), uint16(60000+i*50), random.IntN(1300))
			want := must(theirs.EncryptRTP(nil, plain, nil))
			got := protect(client, plain)
			inPlace := append(make([]byte, 0, 1500), plain...)
			inPlace = client.ProtectRTP(inPlace[:0], inPlace[:headerSize], inPlace[headerSize:])
			if !bytes.Equal(got, want) || !bytes.Equal(inPlace, want) {
				t.Fatalf("profile %d: RTP packet %d differs from pion's", profile, i)
			}
			if opened, err := server.UnprotectRTP(want); err != nil || !bytes.Equal(opened, plain) {
				t.Fatalf("profile %d: RTP packet %d: %v", profile, i, err)
			}

			want = must(theirs.EncryptRTCP(nil, rtcpPacket(), nil))
			inPlace = append(inPlace[:0], rtcpPacket()...)
			if !bytes.Equal(client.ProtectRTCP(inPlace[:0], inPlace), want) {
				t.Fatalf("profile %d: RTCP packet %d differs from pion's", profile, i)
			}
			if opened, err := server.UnprotectRTCP(want); err != nil || !bytes.Equal(opened, rtcpPacket()) {
				t.Fatalf("profile %d: RTCP packet %d: %v", profile, i, err)
			}
		}
	}
}

func TestAStreamIsReadThoughAllBeforeItsRolloverWasLost(t *testing.T) {
	for _, profile := range profiles {
		_, server := pair(profile)
		theirs, sealed := reference(profile), map[uint16][]byte{}
		for _, seq := range []uint16{65534, 65535, 0, 1, 2} {
			sealed[seq] = must(theirs.EncryptRTP(nil, rtpPacket(1, seq, 30), nil))
		}
		for _, seq := range []uint16{1, 2, 65535} {
			if opened, err := server.UnprotectRTP(slices.Clone(sealed[seq])); err != nil || !bytes.Equal(opened, rtpPacket(1, seq, 30)) {
				t.Errorf("profile %d, packet %d: %v", profile, seq, err)
			}
		}
		if _, err := server.UnprotectRTP(sealed[1]); !errors.Is(err, ErrReplayed) {
			t.Errorf("profile %d, a repeat of the first to come: %v", profile, err)
		}
	}
}

func TestChangedAndRepeatedPacketsAreRefused(t *testing.T) {
	for _, profile := range profiles {
		client, server := pair(profile)
		for _, c := range []struct {
			packet []byte
			open   func([]byte) ([]byte, error)
		}{
			{protect(client, rtpPacket(1, 1, 30)), server.UnprotectRTP},
			{client.ProtectRTCP(nil, rtcpPacket()), server.UnprotectRTCP},
		} {
			for i := range c.packet {
				changed := slices.Clone(c.packet)
				changed[i] ^= 0x80
				for _, packet := range [][]byte{changed, slices.Clone(c.packet[:i])} {
					if _, err := c.open(packet); !errors.Is(err, ErrInvalid) {
						t.Errorf("profile %d: changed or cut at byte %d: %v", profile, i, err)
					}
				}
			}
			for _, want := range []error{nil, ErrReplayed} {
				if _, err := c.open(slices.Clone(c.packet)); !errors.Is(err, want) {
					t.Errorf("profile %d: got %v, want %v", profile, err, want)
				}
			}
		}
	}
}

func TestWindowAgreesWithASet(t *testing.T) {
	var ws windows
	seen, highest, random := make(map[uint64]bool), uint64(5000), rand.New(rand.NewPCG(3, 4))
	_ = ws.admit(nil, 1, highest)
	seen[highest] = true
	for range 100000 {
		index := highest + 100 - random.Uint64N(1200)
		if random.IntN(500) == 0 {
			index += random.Uint64N(3000)
		}
		highest = max(highest, index)
		want := !seen[index] && highest-index < windowSize
		if got := ws.admit(ws.find(1), 1, index) == nil; got != want {
			t.Fatalf("index %d at %d: admitted %v", index, highest, got)
		}
		seen[index] = true
	}
}

func TestNoAllocation(t *testing.T) {
	for _, profile := range profiles {
		client, server := pair(profile)
		plain, report, buffer := rtpPacket(1, 0, 1000), rtcpPacket(), make([]byte, 0, 1500)
		allocations := testing.AllocsPerRun(100, func() {
			plain[3]++
			must(server.UnprotectRTP(client.ProtectRTP(buffer, plain[:headerSize], plain[headerSize:])))
			must(server.UnprotectRTCP(client.ProtectRTCP(buffer, report)))
		})
		if allocations != 0 {
			t.Errorf("profile %d: %v allocations", profile, allocations)
		}
	}
}

func FuzzUnprotect(f *testing.F) {
	f.Add(rtpPacket(1, 1, 40))
	f.Add(append(rtcpPacket(), bytes.Repeat([]byte{0x80}, 20)...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		for _, profile := range profiles {
			_, server := pair(profile)
			_, rtpErr := server.UnprotectRTP(slices.Clone(packet))
			_, rtcpErr := server.UnprotectRTCP(slices.Clone(packet))
			if rtpErr == nil || rtcpErr == nil {
				t.Error("accepted a packet that nobody protected")
			}
		}
	})
}

// BenchmarkProtect turns to another connection for each packet, with 10 SSRCs on each.
func BenchmarkProtect(b *testing.B) {
	const ssrcs = 10
	plain, buffer := rtpPacket(1, 0, 1026), make([]byte, 0, 1500)
	var header rtp.Header
	makers := map[string]func(Profile) func(){
		"ours": func(profile Profile) func() {
			c := must(NewContext(profile, keying(profile), true))
			return func() { c.ProtectRTP(buffer, plain[:headerSize], plain[headerSize:]) }
		},
		"pion": func(profile Profile) func() {
			c := reference(profile)
			return func() { must(c.EncryptRTP(buffer, plain, &header)) }
		},
	}
	for _, profile := range profiles {
		for _, connections := range []int{250, 12000} {
			for _, name := range []string{"ours", "pion"} {
				b.Run(fmt.Sprint(pion.ProtectionProfile(profile), "/", connections, "/", name), func(b *testing.B) {
					protectors := make([]func(), connections)
					for i := range protectors {
						protectors[i] = makers[name](profile)
					}
					i := 0
					next := func() {
						binary.BigEndian.PutUint16(plain[2:], uint16(i/connections/ssrcs))
						plain[11] = byte(i / connections % ssrcs)
						protectors[i*7919%connections]()
						i++
					}
					for i < connections*ssrcs {
						next()
					}
					for b.Loop() {
						next()
					}
				})
			}
		}
	}
}
