# VP8's colour space travels with its keyframes

## Problem

A green of (30, 200, 30), filmed from a canvas in Chromium, was drawn as (36, 250, 29). The browser tests had
[gone over to pure primaries](pictures-on-canvases.md#what-failed), which clip, and so hid it.

There were two guesses: a matrix that the decoder picks by the picture's size, or a colour space that is not signalled.
Two peer connections in one page of Chromium 156, with no relay, told them apart. The offer had the
[colour-space header extension](https://webrtc.googlesource.com/src/+/refs/heads/main/docs/native-code/rtp-hdrext/color-space/README.md), or had it cut out.

| Codec | Extension | Drawn as | The decoded frame says |
|---|---|---|---|
| VP8 | yes | 29, 201, 29 | BT.709, full range |
| VP8 | no | 34, 247, 26 | BT.601, limited range |
| H.264 | yes or no | 29, 201, 29 | BT.709, full range |

The size was 320 pixels wide in every row. H.264 states its colour space in the stream, and VP8 cannot. Relays did not
negotiate the extension, so the fault was ours. Chromium's fake camera gives limited BT.601, and never showed it.

## Options

- **Convert in the sending page.** It costs a copy of each frame, and helps only senders that use our library. Not built.
- **Put it in the source's directory entry.** An entry races the keyframe when a track is replaced. Not built.
- **Widen the link's media header.** Every packet would pay, and a full one would no longer fit a 1,280-byte path. Not built.
- **Append it to the payload of the packet that had it**, and mark that with a reserved bit of the VP8 descriptor. Chosen.

libwebrtc sends the extension on the last packet of each keyframe, and when it changes. Its receiver forgets it at a keyframe that
has none. A slot changes source only at a keyframe, so passing it on packet by packet is right, and no relay keeps any state.
Caches, replays and parity carry it as payload. The four bytes are fewer than the extension took in the sender's packet.

A relay from before this would pass the four bytes to decoders, so the link protocol's version rose.

## Tests

The browser tests film mixed colours again, and allow 20 of 255 in each channel, where they allowed 50. Every drawn frame is checked.
Our first choice of 10 was too tight: in Firefox two single frames of a layer that had just started were off by 11 and 13.
