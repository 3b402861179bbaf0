# Are we ready?

**The problem.** A firm learnt only on the day who was behind a proxy. `load` needed the cluster key in the office, and behind a line of 20 Mbps it said `VOID` and `resume_3s BROKEN`, not that the line was thin.

## The test of a connection

| Question | Options | Chosen, and why |
|---|---|---|
| What does it join? | The person's own meeting | No: a speaker would take a seat, and each test would count as attendance |
| | Nothing: only ICE checks | No: that is a second client, which would miss TURN, office relays and placement |
| | **An empty meeting, with a token that names nobody** | It is the real library's own join. But no RTP flows, so a firewall that drops only that is missed. |
| Which transport? | The library's own choice | No: it takes HTTPS after a second, and would hide that TLS works |
| | **WebRTC alone, and then HTTPS alone** | A blocked browser waits up to 15 s. |
| The rate | The relay's estimator, on padding | Not built: it needs a way to probe with no media, and could not measure those who get none |
| | **The later half of a download over HTTPS** | It measures TCP and any proxy, and not UDP. Eight run on a relay at once. |
| Where is the result kept? | A field of the visit | No: it changes a stored format, and those whose WebSocket is blocked have no visit |
| | **A topic of the log of visits** | Copies, expiry and erasure come with it, and older relays carry it unread. |

The page's first version gave up in one of about ten runs on a busy machine, on a cluster that had just started. We did not catch the error. Each step now tries again for 8 s.

Behind token buckets of 0.2, 1, 3, 5 and 20 Mbps, Chromium measured 0.21, 0.94, 2.8, 4.8 and 19. With a queue of 1 s, 1 Mbps read as 0.55: nothing was delivered in the last second, most likely behind one lost packet. That wait is now left out.

## `load`

An admin token gets tokens only for meetings whose names begin with `trunkline:load:`, so it still opens no real one.

The lab's witness must know every frame that a sender made. So machines that share a meeting each watch their own senders. At first each also changed its speaker, and ignored the others' floors. Their claims collided, and one machine of two was wrongly `NOT READY` in six of six runs. Such a stage is now fixed. Viewers of another machine's senders would need the merge that `lab run --hosts` has.

The verdict asks the relays, which measure a shared line better than a starved client can. Behind real token buckets of 20 and 60 Mbps, 60 viewers ended with "too thin", with room for 19.5 and 59.1 Mbps.
