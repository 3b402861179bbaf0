# Captions flashed by, or were garbled

All five were found with an imitated recogniser on a real cluster.

| Fault | Fix |
|---|---|
| An export ended each cue at the next, so three sentences that came together had 0.08, 0.09 and 6 s. | A caption stays for its reading time, up to three are stacked, and further ones wait. An MP4's cues may not overlap, so a stack is one cue. Stacking always, as the page does, would repeat every line of an ordinary transcript. |
| `trunkline caption` dropped its reading time if another line waited: seven captions in 0.8 s. | It always waits. A character counts as two bytes at most, or Thai would fall behind speech. |
| ffmpeg turns WebVTT into ASS on its way to an MP4, and its escapes stayed in the text. | The draft has ASS, with a reset of the style after each brace and backslash. Writing the MP4's text track here would have needed a second muxer. |
| `zh-Hans` and `zh-Hant` were both `zho`. | A track is named by its whole tag. |
| Terminal codes became text, and lines that end in CR ran together. | A line is what a terminal would leave of it. CR may end a line or redraw it, so it ends one only after 1.5 s of rest, and until the recogniser has erased a line, or finished a redrawn one with a line feed. At first any line feed counted, so one line of greeting lost all later speech. |

**Tests.** `captions_test.go` in `internal/recording/export`, and `lines_test.go` in `internal/captioning`. All failed before.
