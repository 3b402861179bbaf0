# iPhones, with no iPhone

**The problem.** By a reading of the code, an iPhone could not play a recording, and would fall silent after a failover or a call. No device was to be had, so nothing here has run on one.

| Fault | Cure | Evidence |
|---|---|---|
| Each connection made its elements outside a tap | A `Meeting` makes them as it is built, and connections borrow them | WebKit's `HTMLMediaElement.cpp` lifts an element's restrictions when its `autoplay` attribute changes during a gesture |
| Nothing played again after a pause | Play on `pause`, or once the page is in view | A page that is hidden does not try, so a browser that pauses it cannot cause a loop |
| No `MediaSource` | `ManagedMediaSource`, and what it evicts is appended again | Whether an iPhone takes Opus in WebM is unknown. No eviction has been seen. |
| `AbortSignal.any` | Eight lines | The oldest iOS is now set by `toSorted` and container queries: 16 |
| The screen dimmed | A wake lock | |

To call `load()` in the tap is the usual advice. We chose the attribute, since that is the path that we could read in the source.

`web/pagetest/iphone_test.go` has Chromium refuse every element that no tap has touched. It is our model of the rule, and proves only that we keep to that.

## WebKitGTK 2.50.6

It has no WebRTC, so it played over HTTPS. With H.264 and with VP8 from `ingest`, once each, it drew 25 to 31 frames a second, with no error in the page. After a killed relay, the same three audio elements played on.
"Watch from the start" and the test of the connection worked. Its sound went to a null device, so lip sync was not measured.

## Not built

Picture-in-picture and true full screen need a video element for the stage. One that plays a canvas's stream would stand still when the page is hidden, and would lack the captions.
