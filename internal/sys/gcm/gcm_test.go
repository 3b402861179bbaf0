package gcm

import (
	"bytes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func noise(r *rand.ChaCha8, size int) []byte {
	b := make([]byte, size)
	_, _ = r.Read(b)
	return b
}

func pair(t testing.TB, key []byte, tagSize int) (tested, standard cipher.AEAD) {
	tested, err := New(key, tagSize)
	if err != nil {
		t.Fatal(err)
	}
	standard, _ = newStandard(key, tagSize)
	return tested, standard
}

func TestTheWideCodePassesItsCheck(t *testing.T) {
	if !supported() {
		t.Skip("needs GOEXPERIMENT=simd and VAES")
	}
	if !Wide() {
		t.Fatal("crypto/cipher is used, so the other tests show nothing")
	}
}

// Test cases 1 to 4 of McGrew and Viega's specification of GCM, and section 16.1.1 of RFC 7714.
func TestKnownAnswers(t *testing.T) {
	const (
		zeros  = "00000000000000000000000000000000"
		key    = "feffe9928665731c6d6a8f9467308308"
		nonce  = "cafebabefacedbaddecaf888"
		text   = "d9313225f88406e5a55909c5aff5269a86a7a9531534f7da2e4c303d8a318a721c3c0c95956809532fcf0e2449a6b525b16aedf5aa0de657ba637b39"
		sealed = "42831ec2217774244b7221b784d0d49ce3aa212f2c02a4e035c17e2329aca12e21d514b25466931c7d8f6a5aac84aa051ba30b396a0aac973d58e091"
	)
	unhex := func(s string) []byte { b, _ := hex.DecodeString(s); return b }
	for i, c := range []struct{ key, nonce, header, text, sealed string }{
		{zeros, zeros[:24], "", "", "58e2fccefa7e3061367f1d57a4e7455a"},
		{zeros, zeros[:24], "", zeros, "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf"},
		{key, nonce, "", text + "1aafd255", sealed + "473f59854d5c2af327cd64a62cf35abd2ba6fab4"},
		{key, nonce, "feedfacedeadbeeffeedfacedeadbeefabaddad2", text, sealed + "5bc94fbc3221a5db94fae95ae7121a47"},
		{
			"000102030405060708090a0b0c0d0e0f", "51753c6580c2726f20718414", "8040f17b8041f8d35501a0b2",
			hex.EncodeToString([]byte("Gallia est omnis divisa in partes tres")),
			"f24de3a3fb34de6cacba861c9d7e4bcabe633bd50d294e6f42a5f47a51c7d19b36de3adf8833899d7f27beb16a9152cf765ee4390cce",
		},
	} {
		for tagSize := minTagSize; tagSize <= maxTagSize; tagSize++ {
			aead, _ := pair(t, unhex(c.key), tagSize)
			want := unhex(c.sealed)[:len(c.text)/2+tagSize]
			if got := aead.Seal(nil, unhex(c.nonce), unhex(c.text), unhex(c.header)); !bytes.Equal(got, want) {
				t.Errorf("case %d is sealed as %x", i, got)
			}
			if got, err := aead.Open(nil, unhex(c.nonce), want, unhex(c.header)); err != nil || !bytes.Equal(got, unhex(c.text)) {
				t.Errorf("case %d is opened as %x: %v", i, got, err)
			}
		}
	}
}

// compare holds one message to crypto/cipher, in place and not, and then with one bit flipped.
func compare(t *testing.T, key, nonce, header, text []byte, tagSize int, bit uint) {
	tested, standard := pair(t, key, tagSize)
	fail := func(what string) {
		t.Fatalf("%s, with a header of %d, a text of %d and a tag of %d", what, len(header), len(text), tagSize)
	}
	want := standard.Seal(nil, nonce, text, header)
	before, after := []byte("before"), bytes.Repeat([]byte("after"), 8)
	if fmt.Sprintf("%T", tested) == fmt.Sprintf("%T", standard) || len(text) > 2048 {
		after = nil // with a short tag, crypto/cipher writes up to three bytes too far
	}
	room := slices.Grow(slices.Concat(before, make([]byte, len(want)), after), maxTagSize)
	got := tested.Seal(room[:len(before)], nonce, text, header)
	if !bytes.Equal(room, slices.Concat(before, want, after)) || !bytes.Equal(got, room[:len(room)-len(after)]) {
		fail("sealing differs")
	}
	packet := got[len(before):]
	if got, err := tested.Open(nil, nonce, packet, header); err != nil || !bytes.Equal(got, text) {
		fail("opening differs")
	}
	if got, err := tested.Open(packet[:0], nonce, packet, header); err != nil || !bytes.Equal(got, text) ||
		!bytes.Equal(room, slices.Concat(before, text, want[len(text):], after)) {
		fail("opening in place differs")
	}
	if !bytes.Equal(tested.Seal(packet[:0], nonce, packet[:len(text)], header), want) {
		fail("sealing in place differs")
	}
	forged := slices.Concat(nonce, header, want)
	forged[bit/8%uint(len(forged))] ^= 1 << (bit % 8)
	packet = forged[nonceSize+len(header):]
	if got, err := tested.Open(packet[:0], forged[:nonceSize], packet, forged[nonceSize:][:len(header)]); err == nil || got != nil {
		fail("a forgery was opened")
	}
	if !bytes.Equal(packet[:len(text)], make([]byte, len(text))) {
		fail("a forgery's text was left")
	}
}

func TestEverySizeIsAsTheStandardLibrary(t *testing.T) {
	r := rand.NewChaCha8([32]byte{})
	try := func(header, text int) {
		compare(t, noise(r, keySize), noise(r, nonceSize), noise(r, header), noise(r, text), minTagSize+int(r.Uint64()%5), uint(r.Uint64()))
	}
	for size := range 2200 {
		for _, header := range []int{0, 12, 28, int(r.Uint64() % 1200)} {
			try(header, size)
		}
	}
	for header := range 1200 {
		for _, size := range []int{0, 5, 128, 256, 870} {
			try(header, size)
		}
	}
	try(70000, 70000)
}

// Zeros are skipped, wherever one other byte lies among them.
func TestEveryByteOfAPaddedHeaderCounts(t *testing.T) {
	r := rand.NewChaCha8([32]byte{})
	for size := 1; size < 800; size += 13 {
		for at := -1; at < size; at++ {
			header := make([]byte, size)
			if at >= 0 {
				header[at] = 1 << (at % 8)
			}
			compare(t, noise(r, keySize), noise(r, nonceSize), header, noise(r, 40), maxTagSize, uint(r.Uint64()))
		}
	}
}

func FuzzAgainstTheStandardLibrary(f *testing.F) {
	f.Add([]byte("key"), []byte("nonce"), []byte("header"), []byte("text"), uint(0), uint(0))
	f.Add([]byte{}, []byte{}, bytes.Repeat([]byte{0xff}, 256), bytes.Repeat([]byte{0xff}, 2048), uint(4), uint(9999))
	f.Fuzz(func(t *testing.T, key, nonce, header, text []byte, tag, bit uint) {
		fit := func(b []byte, size int) []byte { return slices.Concat(b, make([]byte, size))[:size] }
		compare(t, fit(key, keySize), fit(nonce, nonceSize), header, text, minTagSize+int(tag%5), bit)
	})
}

func TestEveryBitOfATagCountsAndNoneMayLack(t *testing.T) {
	key, nonce := make([]byte, keySize), make([]byte, nonceSize)
	for tagSize := minTagSize; tagSize <= maxTagSize; tagSize++ {
		aead, _ := pair(t, key, tagSize)
		for bit := range 8 * tagSize {
			sealed := aead.Seal(nil, nonce, nil, nil)
			if _, err := aead.Open(nil, nonce, sealed[:bit/8], nil); err == nil {
				t.Fatalf("%d bytes passed for a tag of %d", bit/8, tagSize)
			}
			sealed[bit/8] ^= 1 << (bit % 8)
			if _, err := aead.Open(nil, nonce, sealed, nil); err == nil {
				t.Fatalf("bit %d of a tag of %d was ignored", bit, tagSize)
			}
		}
	}
}

func TestMisuseIsRefused(t *testing.T) {
	b := make([]byte, 200)
	for _, sizes := range [][2]int{{15, 16}, {16, 11}, {16, 17}} {
		if _, err := New(b[:sizes[0]], sizes[1]); err == nil {
			t.Errorf("a key of %d with a tag of %d was taken", sizes[0], sizes[1])
		}
	}
	aead, _ := pair(t, b[:keySize], maxTagSize)
	nonce := make([]byte, nonceSize)
	for name, misuse := range map[string]func(){
		"a long nonce":            func() { aead.Seal(nil, b[:13], nil, nil) },
		"sealing with an overlap": func() { aead.Seal(b[:1], nonce, b[:100], nil) },
		"opening with an overlap": func() { _, _ = aead.Open(b[:0], nonce, b[1:100], nil) },
	} {
		func() {
			defer func() {
				if recover() == nil {
					t.Error(name, "did not panic")
				}
			}()
			misuse()
		}()
	}
}

type sealsWrongly struct{ cipher.AEAD }

func (a sealsWrongly) Seal(dst, nonce, text, header []byte) []byte {
	return a.AEAD.Seal(dst, nonce, text, header[:min(len(header), 32)])
}

type opensAnything struct{ cipher.AEAD }

func (a opensAnything) Open(dst, nonce, sealed, header []byte) ([]byte, error) {
	text, _ := a.AEAD.Open(dst, nonce, sealed, header)
	return text, nil
}

func TestTheCheckFindsAWrongCipher(t *testing.T) {
	for i, wrap := range []func(cipher.AEAD) cipher.AEAD{
		func(a cipher.AEAD) cipher.AEAD { return a },
		func(a cipher.AEAD) cipher.AEAD { return sealsWrongly{a} },
		func(a cipher.AEAD) cipher.AEAD { return opensAnything{a} },
	} {
		agrees := agreesWithStandard(func(key []byte, tagSize int) cipher.AEAD {
			_, standard := pair(t, key, tagSize)
			return wrap(standard)
		})
		if agrees != (i == 0) {
			t.Errorf("cipher %d agrees: %v", i, agrees)
		}
	}
}

func TestNothingIsAllocated(t *testing.T) {
	aead, _ := pair(t, make([]byte, keySize), maxTagSize)
	nonce, packet := make([]byte, nonceSize), make([]byte, 1500)
	if n := testing.AllocsPerRun(100, func() {
		_, _ = aead.Open(packet[:0], nonce, aead.Seal(packet[:0], nonce, packet[:1400], nonce), nonce)
	}); n != 0 {
		t.Fatal(n, "allocations")
	}
}

func BenchmarkPacket(b *testing.B) {
	r := rand.NewChaCha8([32]byte{})
	tested, standard := pair(b, noise(r, keySize), maxTagSize)
	for _, size := range []int{20, 200, 870, 1200} {
		nonce, text, header, out := noise(r, nonceSize), noise(r, size), noise(r, 28), make([]byte, 2000)[28:]
		sealed := standard.Seal(nil, nonce, text, header)
		for i, aead := range []cipher.AEAD{standard, tested} {
			name := fmt.Sprint(size, []string{"/standard", "/ours"}[i])
			b.Run("seal/"+name, func(b *testing.B) {
				for b.Loop() {
					aead.Seal(out[:0], nonce, text, header)
				}
			})
			b.Run("open/"+name, func(b *testing.B) {
				for b.Loop() {
					_, _ = aead.Open(out[:0], nonce, sealed, header)
				}
			})
		}
	}
}
