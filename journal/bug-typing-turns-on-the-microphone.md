# Typing a message turned on the microphone and the camera

**Found by** a tester of the event page. A muted speaker pressed Chat and typed "welcome everyone". The box stayed empty, and both devices went on air.

**Cause.** The footer's button gave the focus to the tab's handle, and shortcuts were off only inside a field. So `m` and `v` were taken.

**Fix.** The button now gives the focus to the box, except on a touch screen, where a keyboard would cover the list. That alone left the same fault after a click on a tab, a checkbox or Send, and when the row that had the focus was deleted.
So a letter that is typed anywhere in the open panel goes into its box. Elsewhere, a letter within a second of one that was no shortcut is none either.

**Cost.** `M` does not mute while the focus is in the panel, and `P` does not close it. Escape does. A text that begins with a shortcut's letter, typed with no panel open, still presses that one button: it cannot be told from the shortcut.

**Test.** `TestNobodyGoesOnAirUnawares` types with the browser's own key events, from five places. Each failed before.
