# A host's second mute was dropped, and a second host's mute lifted the first

**Found by.** The review of the release at cb3363e.

**Seen.** A mute 350 ms after another did nothing, with no word. When two hosts muted one person 200 ms apart, the later click met "Allow to unmute". Rows moved under the pointer.

**Cause.** The whole list ignored clicks for 500 ms after this host's own action. That is the wrong moment and the wrong place: the danger follows a change, whoever made it, and only where something changed.

**Fix** (`web/page/aim.js`).

- A click is refused, in words, if its spot had another button or another label within the last second. Every other click acts.
- Rows keep their places until the pointer has been still for 3 s. One that goes leaves a gap meanwhile.
- The dialog grows downwards. It was centred, so each new row moved all the others.

Holding the rows for as long as the pointer is over them was ruled out: on a touch screen that never ends.

**Siblings.** A failure was shown only in the dialog, so a host who had closed it never knew, and the next action wiped it. It now names its action, and is a notice if the dialog is closed.

**Cost.** A host who wants to undo a ruling waits a second.

**Test.** `TestAHostsClickDoesWhatItWasAimedAt`.
