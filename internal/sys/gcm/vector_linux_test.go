//go:build goexperiment.simd && amd64 && !race && !go1.27

package gcm

import (
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"trunkline/internal/lab/needs"
)

// No other test would show AVX-512 on a processor that has it, or the SSE that makes an Intel ten times slower.
func TestTheVectorCodeIsPlainAVX(t *testing.T) {
	if testing.CoverMode() != "" {
		t.Skip("counters change what is inlined")
	}
	objdump, err := exec.LookPath("objdump")
	needs.Program(t, err)
	self, _ := os.Executable()
	for name, function := range map[string]any{"expand": (*schedule).expand, "pass": (*schedule).pass} {
		start := reflect.ValueOf(function).Pointer()
		end := start
		for f := runtime.FuncForPC(end); f != nil && f.Entry() == start; f = runtime.FuncForPC(end) {
			end++
		}
		listing, err := exec.Command(objdump, "--disassemble", "--wide",
			fmt.Sprintf("--start-address=%#x", start), fmt.Sprintf("--stop-address=%#x", end), self).Output()
		if err != nil || !strings.Contains(string(listing), "vaesenc") {
			t.Fatalf("%s was not listed: %v", name, err)
		}
		for line := range strings.Lines(string(listing)) {
			columns := strings.Split(line, "\t") // address, bytes, instruction
			if len(columns) < 3 {
				continue
			}
			words := strings.Fields(columns[2])
			switch {
			case strings.HasPrefix(columns[1], "62 "):
				t.Errorf("%s has AVX-512: %s", name, line)
			case name == "pass" && strings.Contains(line, "%xmm") && words[0][0] != 'v':
				t.Errorf("%s has SSE: %s", name, line)
			case words[0] == "call":
				to, _ := strconv.ParseUint(strings.TrimPrefix(words[1], "0x"), 16, 64)
				if callee := runtime.FuncForPC(uintptr(to)).Name(); !strings.HasPrefix(callee, "runtime.panic") && !strings.HasPrefix(callee, "runtime.morestack") {
					t.Errorf("%s calls %q, which this test does not read", name, callee)
				}
			}
		}
	}
}

// The vector code checks no bounds, so here each buffer begins or ends at a page that faults.
func TestNothingOutsideABufferIsTouched(t *testing.T) {
	page := os.Getpagesize()
	fenced := func() []byte {
		all, err := unix.Mmap(-1, 0, 3*page, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Munmap(all) })
		if err := unix.Mprotect(all[page:2*page], unix.PROT_READ|unix.PROT_WRITE); err != nil {
			t.Fatal(err)
		}
		return all[page : 2*page]
	}
	if !Wide() {
		t.Skip("crypto/cipher writes behind a short tag")
	}
	headers, texts, packets := fenced(), fenced(), fenced()
	aead, nonce := newWide(make([]byte, keySize), minTagSize), make([]byte, nonceSize)
	for size := range maxText + 1 {
		for _, place := range []func([]byte, int) []byte{
			func(b []byte, size int) []byte { return b[:size:size] },
			func(b []byte, size int) []byte { return b[page-size:] },
		} {
			header, text := place(headers, size), place(texts, size)
			sealed := aead.Seal(place(packets, size+minTagSize)[:0], nonce, text, header)
			if _, err := aead.Open(text[:0], nonce, sealed, header); err != nil {
				t.Fatalf("%d bytes: %v", size, err)
			}
		}
	}
}
