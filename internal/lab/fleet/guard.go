package fleet

import (
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// guardScript waits for its input to close, which happens however the lab ends. Then it kills its
// process group. When the lab dies while a relay is paused, the system sends the group SIGHUP.
const guardScript = `trap '' HUP INT TERM; read -r line; [ -z "$1" ] || rm -rf -- "$1"; kill -s KILL 0`

// guard leads the process group that the relays run in. Being in a group of their own also keeps
// a terminal's Ctrl-C from reaching them before the lab has stopped looking.
type guard struct {
	command *exec.Cmd
	input   io.Closer
}

// startGuard starts a guard, which also removes a temporary directory if it is given one.
func startGuard(temporary string) (*guard, error) {
	command := exec.Command("/bin/sh", "-c", guardScript, "trunkline-lab-guard", temporary)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the shell that cleans up after the lab: %w", err)
	}
	return &guard{command: command, input: input}, nil
}

func (g *guard) group() int { return g.command.Process.Pid }

func (g *guard) stop() {
	_ = g.input.Close()
	_ = g.command.Wait() // it always dies of its own signal
}
