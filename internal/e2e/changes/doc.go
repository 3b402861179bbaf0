// Package changes has tests that change all that a Go client can ask for, just before, during and just after
// a fault of its relay, and check what every participant then sees.
package changes
