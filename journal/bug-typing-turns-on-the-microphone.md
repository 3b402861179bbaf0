# Typing a message turned on the microphone and the camera

**Found by** a tester of the event page. A muted speaker pressed Chat and typed "welcome everyone". The box stayed empty, and both devices went on air.

**Cause.** The footer's button gave the focus to the tab's handle, and shortcuts were off only inside a field. So `m` and `v` were taken.

**Fix.** The button now gives the focus to the box, except on a touch screen, where a keyboard would cover the list. That alone left the same fault after a click on a tab, a checkbox or Send, and when the row that had the focus was deleted.
So a letter that is typed anywhere in the open panel goes into its box. Elsewhere, a letter within a second of one that was no shortcut is none either.

**Cost.** `M` does not mute while the focus is in the panel, and `P` does not close it. Escape does. A text that begins with a shortcut's letter, typed with no panel open, still presses that one button: it cannot be told from the shortcut.

**Test.** `TestNobodyGoesOnAirUnawares` types with the browser's own key events, from five places. Each failed before.

## The second time

A muted speaker opened Chat, clicked a reaction and typed "Many thanks". The focus had left the panel, so the `M` was a shortcut. The first fix had asked where the focus is, and had accepted the first letter as a cost. Both were the fault.

| Option | Verdict |
|---|---|
| Count more places as the panel's | It leaves the closed panel, and the next new button. |
| Keep `M`, but wait to see whether text follows | A slow typist, or one stray key, still goes on air. |
| No letter shortcuts at all | Mute must stay one key, for somebody who fumbles for it. |
| **Only a chord turns a device on. A letter acts only if it stands alone for 0.4 s.** | Chosen. A wrong guess can at worst mute, and the letter still reaches the box. |

Text that is typed with no box open opens the chat. It may have been meant for another window, so the first Enter does not send it. The chords are those of Teams. Where a layout is not Latin, a key counts by its place.

**What failed.** At first the page inserted every character itself, and cancelled the key. A driver that sends its own `char` event then doubled it. The page now moves the focus, and inserts only the letters that it had held back.

**Test.** `TestNoLetterTurnsADeviceOnAndNoLineIsLost`. Whether each desktop browser lets the page have the chords was not tried, since a driver's keys do not pass through its menus.
