# Text on its way was invisible, lost at a reload, or posted twice

**Found by** a tester of the event page, who stopped all relays while writing.

| It showed as | Cause |
|---|---|
| An anonymous question came twice | It skipped the repeats of named posts. After 10 s it went back to the box, and Enter gave it a new key. |
| A chat line was nowhere in sight, and gone after a reload | The box was cleared at once, and the post lived only in memory. |
| After a reload the next question was named | "Ask anonymously" was not remembered. Nor was "Send to the stage only". |

**Fix.** Anonymous and named posts share one loop, which repeats a post until its fate is known. The page keeps each box's text, and each post with its key, in the tab's storage (`web/page/outbox.js`).
It shows a post as "Sending" until a relay has it, and the next page sends it again under that key. A text that comes back for want of a relay keeps its key too, since an earlier page may have delivered it.
Whether a post is backstage is fixed when it is written, or a reload after going live would publish it.

**Cost.** An anonymous question lies in its author's `sessionStorage` until it is acknowledged. Closing the tab or leaving still drops what is shown as "Sending".

**Tests.** `TestWhatIsWrittenOutlastsAReloadInAnOutage`, and "an anonymous question that a lost relay may have is sent on with its key" in `web/test/activity.test.js`.
