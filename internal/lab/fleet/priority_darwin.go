package fleet

import "os/exec"

// PreferCaller does nothing on this system.
func PreferCaller() (undo func()) { return func() {} }

func StartAsUsual(command *exec.Cmd) error { return command.Start() }
