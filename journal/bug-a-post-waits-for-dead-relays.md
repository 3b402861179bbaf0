# An acknowledged post waits for dead relays

**Open.** A post is lost with its relay, unacknowledged, and its client no longer repeats it: the page was reloaded, or the repeat was refused for good. The author's next post names it, and is acknowledged.
While any two relays stay out of reach, that post and the author's later ones are neither shown nor exported. They are on disk, and appear once those relays are back or have been taken out.

**Cause.** Two relays beyond a cut may have acknowledged the first post, so [the wait has no limit](bug-an-authors-lines-out-of-order.md). `messages_survive` wants the second shown within 5 s.

**What to build.** The client knows whether its post was acknowledged, and should say so. Only an acknowledged one needs the endless wait. The client must then also name its last acknowledged post, which the lost one may have followed.

`TestTwoDeadRelaysSilenceNoAuthorForGood` shows it.
