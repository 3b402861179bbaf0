// Package guard has only tests. They hold real relays on loopback to docs/limits.md: overload, bad
// input and long turnover must leave everybody else playing, and nothing behind.
package guard
