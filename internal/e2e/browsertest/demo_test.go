package browsertest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// relayOf finds a relay among the children of a demo.
func relayOf(t *testing.T, demo int, name string) int {
	for _, list := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", demo)))(t) {
		children, _ := os.ReadFile(list) // a thread or a child may end meanwhile
		for child := range strings.FieldsSeq(string(children)) {
			if command, _ := os.ReadFile("/proc/" + child + "/cmdline"); bytes.Contains(command, []byte("--name\x00"+name+"\x00")) {
				return must(strconv.Atoi(child))(t)
			}
		}
	}
	t.Fatalf("the demo has no process for %s", name)
	return 0
}

func TestTheDemoOutlastsAKillFromTheShellAndAReload(t *testing.T) {
	open := startChromium(t)
	link, demo := startDemoProcess(t)
	p := open.page(link)
	p.fill("#name", "Noor")
	p.fill("#room-choice", "all-hands")
	p.reload()
	p.await("visible('#name')[0]?.value === 'Noor' && visible('#room-choice')[0].value === 'all-hands'")
	p.enter()
	p.reload()
	p.await(inside + " && says('all-hands')")
	p.expect("Noor", "(await import('./page/main.js')).meeting.me.name")

	const run = "(await (await fetch('demo/run.json')).json())"
	p.await(run + ".phase === 'running'")
	for name, signal := range map[string]syscall.Signal{"europe-2": syscall.SIGKILL, "asia-2": syscall.SIGTERM} {
		p.await(run+".relays.some(({name, state}) => name === %s && state === 'running')", name)
		if err := syscall.Kill(relayOf(t, demo, name), signal); err != nil {
			t.Fatal(err)
		}
		p.await(run+".events?.some(({what}) => what.includes(%s))", name)
	}
	p.await(run + ".relays.every(({state}) => state === 'running')")
	p.await("says('45 people') && picture('#stage .tile')")
}
