package fleet

import "os/exec"

// PreferCaller does nothing on this system.
func PreferCaller() (undo func()) { return func() {} }

// Start just starts the process on this system.
func (Cores) Start(command *exec.Cmd) error { return command.Start() }

// Rotate does nothing on this system.
func Rotate([]int) (stop func()) { return func() {} }
