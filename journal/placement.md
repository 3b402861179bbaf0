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

## The displaced, by room

They picked a neighbour at random, so a full or busy one took as many as an empty one.

| Option | Verdict |
|---|---|
| The displaced follow `prefer` too | It costs a second dial at the worst moment. Not built. |
| Each neighbour refuses what it has no room for | Kept as the last line. Alone it costs a dial for each neighbour before another region is tried. |
| The home deals its clients out beforehand, as percentages | Chosen. It is one message for all, sent when a tenth of them would go elsewhere, and it lets a client [hold a spare connection](back-in-half-a-second.md). |

A neighbour's room is what its limit allows, and what its load would at its present cost for each attendee. One that is starting, draining or unheard is left out, and if all are, the old shares stand.
Otherwise a restart next door would send everybody to another region for good.

## The nearest region

The browser pinged its first relay once or twice, raced the other regions, pinged the winner, and then dialled the preferred relay. It also never looked beyond the four regions in the first hello.
Both clients now run one race, in which their own region has a head start, and repeat it from each new region. A client that is near its link's relay pays nothing, or one dial if that relay is too full.
A far one pays a dial to its own region and at most one more there. We had aimed at one round trip, which no new connection can meet.

The lab's clients do not race, since the lab gives each a relay of its own region and a busy machine would mislead them.

## Staying together

When a star's hub failed, every other region was apart. A stranded relay's clients waited 300 ms and then took whichever answered next, which depended on each one's line. So a sender and its viewers
went to different regions. They now all take the first such relay in their home's list.

A client also kept to its region while its stranded home reached others. If the home was its region's only relay, that kept a sender from everybody until the partition healed. Such a client now leaves.

With all of this, `one-link.yaml` at 40% of its audience gave a spread of 1.05 or 1.06 at the start and 1.05 at the end, in three valid runs.
