// Package structure holds no code. Its tests keep the repository's rules: every package is
// documented, files stay short, protocol logic stays free of I/O so that it can be simulated, the
// lab's audit shares no logic with the relay, and the manual's links lead somewhere.
package structure
