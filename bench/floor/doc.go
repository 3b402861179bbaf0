// Package floor benchmarks a bare sender, which is the least that fanning out one-relay.yaml can
// cost: it encrypts for each receiver and sends, with no ingest, feedback, repair or signalling.
//
// It shares no code with the relay, so that a change there cannot move it.
package floor
