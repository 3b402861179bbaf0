// Package structure holds no code. Its tests keep the repository's rules: every package is
// documented, files stay short, and protocol logic stays free of I/O so that it can be simulated.
package structure
