# What the fixes of 0.3.0 and 0.4.0 cost

These two releases only fixed bugs, and most fixes had a price. The figures are of their day.

## 0.3.0

| Fix | Cost |
|---|---|
| No packet enters a region twice | After a gateway's crash, each stream from its trunks waits for a keyframe. |
| Base layers go last | A new trunk carries only base layers for three round trips, and is sent up to 1 MB of padding. A new viewer is sent 512 kB. Beside a download the stage stays on its base layer. |
| No collapse | A machine that is only just large enough [lowers more pictures](../docs/figures.md#the-all-hands), and its largest relay needs nearly twice the memory. |
| No old request wins | A host's request and a `take_floor` take one more round trip, and a ruling at the API 100 ms more. A hand waits for its save. A pin waits for a second relay: with the other of a region of two down, it holds but gets `no_quorum`. |
| No stale disk is believed | After a restart, joins wait up to 0.7 s while a region is down. |
| No webhook event is lost in a restart | After a start with a relay missing, nothing is reported for 30 s. |
| A drain ends in 4 s | Clients have 2.5 s to move, and are then cut off. |
| One client cannot freeze a relay | Offers, feedback and costly requests have [lower limits](../docs/limits.md). |

## 0.4.0

| Fix | Cost |
|---|---|
| No stale disk is believed | After a power cut, a cluster of three with one relay still down admits nobody. |
| Base layers go last | A trunk is silent for up to 90 ms before a base packet, so [a new speaker shows later](../docs/figures.md#the-all-hands). A last mile that may have a download gets only base layers for 3 s, and one that was wrongly taken for that, for 10 s. |
| An ending voids every earlier token | Its reply takes 5 s at the API, and up to 2 s for a host. |
| No old request wins | Every HTTP reply closes its connection, so each of the page's files takes a handshake. |
| No webhook event is lost | Every relay holds and saves the waiting events, and each event waits for the slowest relay in reach. |
| No webhook event is lost with a disk | With one relay of three down and another's disk new, events wait for the first. |
| A pin outlives its relay | Its reply waits for two more relays of its region, or for every neighbouring region. It is safe once those are upgraded. |
| A cut path is noticed | Every client pings every 0.4 s, and leaves a relay whose signalling is 2 s late. With the other fixes, the all-hands takes 6% more CPU. A request for a keyframe that a sender reads over 5 s late can come within a second of another. |
| Clients are not sent away while trunks are dialled | A relay that is really cut off says so up to two round trips later, and within 1 s. |
| A line proves its room | On jittery, lossy lines with short queues, the asked layer plays 96% of the time, not 98%. |
| Voices leave room for pictures | On a nearly full trunk that loses 1%, up to 1.0% of speech is lost, not 0.7%. |
| No slide is skipped | A screen sends one more frame after each slide, and its VP8 reaches viewers as one temporal layer. |
| A backup is not heard twice | Sound stops for up to 1 s when the first encoder fails. |
| No meeting goes unreported | Those beyond a cut come behind later events of other meetings, with their own timestamps. |
| Sessions outlive a removal | If one of the two relays that stay dies within about a second of the reload, that cell's sessions get `no_quorum` until it is back or out of the file. Moving a session takes one more sync and round trip. |
| Sessions outlive a long cut | Resume tokens are about 15 characters longer. |
| A drain ends in time | An ending that is asked for a second or more into it gets no reply from that relay. |
| No muted slide is fetched | The lost end of a slide from before a mute takes a round trip for each packet. |
| No ended source is listed | A client that sends no `gone_in` can wait a round trip to the farthest region, and 0.7 s, for its list. |
| No relay gets a whole rush | A region is less level just after a large crash. |
| Links outlast a wait for a core | For 5 s after one, a hung neighbour is found in 1.2 s, not 0.4. |
