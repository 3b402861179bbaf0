# A host's pin that had waited lost to an earlier one from a fast clock

**Found by.** A reading of `datePin`, which had one rule for the API and another for hosts.

**Showed** in a test of the cascade. A pin was made on a relay whose clock was 4 s ahead. A host who knew of it pinned another source, and that request waited a second, as it may after a move. The first pin stood.

**Cause.** A pin that had waited 400 ms was dated after its relay's own last pin, but not after one from elsewhere that the relay had known of before it read the request.

**Fix.** Every pin is dated by when it was asked for, and after the pin that its relay knows. The one exception is a host's that is late, when that pin is news since.

**Ruled out.** Refusing that one, as the API does. A host is told to ask again after `no_quorum`, and the repeat would undo the later pin.

**Tests.** `TestAHostsLatePinBeatsOneThatWasKnownBeforeItWhateverItsClock`.

**Cost.** None.
