# Placement

**Problem.** Everybody who opened one link landed on its relay: 996 of a region's 1,000. A restarted relay stayed empty.

| Option | Outcome |
|---|---|
| Clients pick at random from the hello | Not built. It spreads small meetings over relays for nothing, and never refills one. |
| The relay refuses, and names another | Not built. Existing clients would take it for a failure. |
| The relay advises, in its hello and later by a message | Built. A client that ignores the advice loses nothing. |

Counts go only to the neighbours that can name a relay, so their cost does not grow with the region. They are up to 250 ms old. A relay adds whom it has sent since, and draws by lot
in step with what each neighbour lacks. With no report at all during a rush of 1,200, no relay of six ends over 220 if they come through one door.

On `one-link.yaml`, with 2,800 real clients on one 8-core machine, the fullest relay had 1.04 of its region's mean at the start and at the end. The run was void, since the lab's
feedback ran late. The counts do not depend on that.

**A wrong guess.** A relay first offered room only after 2 s of being fit. A rush right after a cold start then all stayed on one relay.

**A fault that it found.** After `hand_over` the old relay went on sending sound with each visit, as long as anybody else there listened. In a drain everybody leaves at once, so it had never shown.

## A neighbour's crash, on a relay with little CPU

A relay at 140% of its need takes all 300 clients of its only neighbour, because they come within 50 ms and it learns of its quota only by running out.
f41ed9f paced such a surge over 750 ms, and refused the rest if its turns came late.

| Two seeds | Stages playing during the throttle | Displaced clients' median resume |
|---|---|---|
| No pace | 0.940, 0.977 | 1.5 s, 1.6 s |
| Paced | 0.944, 0.979 | 1.6 s, 1.3 s |

No promise broke either way, and the difference is noise, so it was removed. Such a relay lowers its pictures for some seconds instead. It hands attendees only to its own region.
