# A twelfth check

[The recorder](../tools/recorder/README.md) was set on this release's new mechanisms, by a model that wrote none of them.

## Findings

| Found | Cause | What became of it |
|---|---|---|
| Nine relays left at once. For 2.5 s, two clients had a `complete` list that lacked about 100 acknowledged questions, and had a deleted one. | A stream's node learned only once, at its start, that a whole replica was among its peers. All three replicas of its region were now new. | Fixed. A node that is no whole replica answers only while it has one as a peer, or is the first. |
| A recording played nothing more of a speaker who was sent back, and whose renewed token made her a host. She was live. | A recorder noted a source's role only once. | Fixed. It was found by reading the code. |
