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
