// Package ledger keeps each meeting's registers: who is removed, on stage or muted, what is pinned, how it is set up, and whether
// it is backstage or has ended. It is a state machine: it has no clock, socket, disk, goroutine or lock.
//
// A register holds one Ruling, which has a value and a version. A decision is drafted by the leader of a log (package decision),
// and comes here once that has committed it. It stands above every lower version.
//
// Notes need no log, and nor does anything while a relay of release 0e3df26c is a member. Of two such writes (write.go, merge.go):
//   - one by a host of an ended meeting loses to any of the present one (entry.go);
//   - one whose relay or caller knew of the other has the higher version;
//   - of one caller's, the one with the higher sequence number stands, wherever and whenever they arrive;
//   - one that was made on condition of a version loses to any with a higher one that it did not see;
//   - clocks order the rest.
//
// Rulings merge in any order, so any relay may issue one. The issuer pushes it
// to all (push.go). A few relays of each region keep it (partition.go), and compare tables to find what a push
// missed (pull.go). Another relay fetches a meeting's rulings from them before it serves it (follow.go).
// It waits for three replicas, or for fewer if no more answer within reachWait. With none, in any region, it refuses the join.
//
// # Clocks
//
// A relay whose clock is over a minute from most others' goes by theirs, and takes fresh tokens by their median if it is
// behind. A clock counts as behind only by what delay cannot explain. If most clocks leap ahead by over two days, or the
// whole cluster was off for that long, removals and endings go by running time until a relay has run for 90 days. One
// that is made meanwhile can last longer by the leap. After a leap of over 90 days all rulings go by running time. A ruling
// whose time is over stays on disk for another week of running, and comes back if the clocks do.
// Mutes, and what other stores delete by age, follow a leap only once it has stood for a day.
//
// # Endings
//
// An issuer's clock may be ahead, so an ending voids the tokens that are dated up to 5 s later.
// It also voids later dates, up to the newest token that any relay had
// been shown by then. It goes by the median of all clocks. While they are split in halves over 10 s apart, it is refused.
//
// # Starting
//
// A relay's own disk may have been rolled back, so it admits nobody until it has heard from one of these groups, counting itself:
//   - if it restarts while others run: enough other replicas, in any region, which is 1 of 2, 2 of 3 or 4, and 3 of 5;
//     or all of its fellow replicas, and one that has caught up;
//   - if a region or the whole cluster restarts: as many other replicas, and most of its region's with their disks.
//     Joins then wait until the other regions have answered, for at most reachWait;
//   - at the cluster's first start, or if most disks were lost or restored: every relay.
//
// Meanwhile one that has kept its disk still saves rulings.
package ledger
