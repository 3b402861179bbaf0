# A removal with a bad query reported success, and removed nobody

**Found by.** A tester of the operator's tools.

**Seen.** `DELETE …/attendees/-?participant=a;b` was answered as done. It had removed a participant named `-`. So it was with an empty name, or a stray `%`.

**Cause.** Go's `URL.Query` drops what it cannot parse, and the `-` then stood as the name.

**Fix.** A query that cannot be parsed, or that leaves the name for a `-` empty, gets 400.

A second tester found the same with a mistaken key, such as `?subject=bob`, and with a repeated one. Those get 400 too.
A third left out one of two names, and sent `DELETE /meetings/k?participant=bob`, which ended the meeting. So the query of a change must fill each `-`, and hold nothing else.

**Cost.** A caller that adds keys of its own to a change is refused.

**Tests.** `TestAQueryThatNamesNobodyIsRefused` and `TestAChangeWithANameTooManyOrTooFewIsRefused`.
