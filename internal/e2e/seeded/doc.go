// Package seeded holds one test. It draws users' requests and faults from a seed, plays them to whole relays on virtual time,
// and has package oracle judge what the users were told. docs/lab.md says how to run it.
//
// A feature needs a theme that draws its steps (themes_test.go), an action for each kind of step (world_test.go),
// a last read (settle_test.go), and a rule in the oracle. It may use only what users have: the client, the protocol and the API.
package seeded
