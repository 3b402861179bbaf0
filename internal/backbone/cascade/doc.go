// Package cascade moves media between relays, as a state machine on top of package mesh. It keeps
// the directory of sources, sends each source's combined demand towards its home, forwards packets
// down the tree that this makes, and serves keyframes from its caches. Its taps, the shards of the
// edge, talk to it in the terms of package feed.
//
// # What no stall can break
//
// A relay can stop at any instruction, for any time. For media, no two relays' clocks are compared. Timeouts decide only
// when to give up on a link or a repair, so one that is too short costs only keyframes.
//
//   - A packet crosses a trunk once, and never loops: it enters a region only with that region's one ticket (tickets.go).
//   - FEC is no way round that: a trunk earns each byte of it beforehand, by media that it has carried or lost.
//   - A client that stays gets no packet twice: its relay keeps its place in each stream, until all frames up to there
//     are too old to start from.
//   - Nor does a client that has moved: it names its last packet of each stream. Any other stream starts at a packet that
//     the source's home has shown to be newer than the move.
//   - An ended source is not listed again: a relay remembers each source's last entry, and takes no older one. An entry from
//     another home is listed once that home has had media since. So is every source, for a client that has moved.
//
// # What rests on time
//
//   - One keyframe request a second assumes that two requests' delays to the sender differ by under 80 ms. A sender's new
//     relay waits until the last relay's request is a whole interval old.
//   - Returned tickets assume that "port unreachable" means a dead process, and that no later packet in the region has
//     overtaken the refused one. No stall causes either, but a firewall that rejects link packets would.
//     So does the word that a dead relay's client has had nothing since, which also takes it to show its latest token.
//   - A home's word that a source is live assumes that the sender's line holds no packet for as long as two clients take to
//     move, and that a screen's sender closes a connection that it has left. The kernel dates packets, so a stall does not count.
//   - A complete list of marks covers 2 s if clocks run at about one rate. A delay only makes a stream start at a newer keyframe.
//   - Clients see 6 bits of an incarnation, so no packet may outlive 32 reconnections of its sender. Late media is dropped,
//     and each reconnection takes a save and a handshake.
package cascade
