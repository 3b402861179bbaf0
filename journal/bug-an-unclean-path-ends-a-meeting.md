# A path with a dot or an empty name ended a meeting

**Found by.** A tester of the operator's tools.

**How it showed.** `DELETE /meetings/k/attendees/..` was redirected to `/meetings/k`, and a caller that followed that ended the meeting. `DELETE /meetings//pin`, from an empty variable, ended one called `pin`.

**Cause.** Go's `ServeMux` redirects to the cleaned path, and keeps the method.

**Fix.** Such a path gets 400 if it leads into the API. A tester of the fix found that one which began with `//` had still passed.
Another found that a name with `%2F` beside a character that is not encoded was split there. That gets 400 too. A client that cleans the path before it sends it cannot be helped.

**Cost.** None.

**Tests.** `TestAPathWithADotOrAnEmptyNameIsRefused` and `TestAPartlyEncodedNameIsNotSplitAtItsSlashes`.
