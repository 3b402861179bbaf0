package fleet

import "os/exec"

// PreferCaller does nothing on this system.
func PreferCaller() (undo func()) { return func() {} }

func startAsUsual(command *exec.Cmd) error { return command.Start() }

// StartPrompt just starts the process on this system.
func StartPrompt(command *exec.Cmd) error { return command.Start() }
