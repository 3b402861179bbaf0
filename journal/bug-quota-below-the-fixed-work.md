# A quota that is below a relay's fixed work still breaks deadlines

**Found by.** The review of the release at cb3363e.

This is open.

**How it shows.** Under a quota of about a quarter of the usual CPU or less, a notice or an answer comes after 3 s, a resume gets `no_quorum`, or a second holds a higher layer and lacks a base layer.
So it does when a crash sends clients to a relay whose quota fitted it while it was nearly empty.

**Cause.** Reading links, senders and pings takes the whole quota. One turn then lasts several periods, and a resume needs several turns on each of several relays.
Media that was handed over before a stop leaves after it. A listener whose speaker's relay is starved gets no notice, since its own relay cannot tell that from silence.

**Tried.** [Notices and answers now go first](bug-no-notice-under-a-deep-quota.md), which halved the failing seeds. Longer slices for signalling starved the links instead.
Not tried: telling senders to ping less or to send only base layers, and a notice from a starved home to its microphones' listeners.

**Test.** `TestOpenBugs`, with the rows of `internal/lab/sim/testdata/open/bug-quota-below-the-fixed-work.txt`.
