# Answers that other stacks accept

**Problem.** Offers were read as browsers write them. GStreamer, with the caps that its users type, offers `OPUS/48000` with no channel count
and H.264 with no mode, and we rejected both. RFC 6184 says that no mode means mode 0, which cannot carry fragments. GStreamer
takes fragments all the same, so the answer states mode 1. An explicit mode 0 is still refused for a player.

## Rejecting a section

Port 0 is the standard way, and it took three tries to find where that fails. A player offered one section that we carry and one that we do not:

| Answer for the other section | GStreamer 1.22 | Chromium 156, `max-bundle` |
|---|---|---|
| Port 0 with the transport's lines, when it is the first | No media | "Failed to setup RTCP mux" |
| The same, when it is the second | Stopped in nearly every run | Plays |
| Port 0, but left in the BUNDLE group, or marked `sendonly` | Stopped | Not tried |
| Port 9, `inactive`, in the group | Plays | Plays |

So a section is kept inactive if it is the first of the bundle, or `bundle-only` as GStreamer's later ones are. All others get port 0.
We did not find out why GStreamer stops.

## Rotation

Rotated video did not play, because the answer left out `urn:3gpp:video-orientation`. The header between relays has no room for it, so the
rotation joins [the colour space](colour-space.md) behind the payload of a frame's last packet. The home repeats it on every frame, for senders that state it only when it changes.
The cost: a sender no longer turns its pixels itself, so a player without the extension shows them unturned. Firefox 153 is one: its offer lacks it.
So on a phone or tablet the browser library leaves the extension out of what it sends, and the pixels are turned as before. That has not been tried on a real phone.
For other senders the directory has the rotation, and the library turns the picture where the browser does not. In Firefox all four angles come out right, up to about a second after a turn.

## Stereo

We guessed that the answer could turn it on. With sound in the left channel alone, Chromium gave 0.25 in both channels with `stereo=1` or `sprop-stereo=1` in the answer.
Only `stereo=1` in its own offer gave 0.5 and 0. So the fix is a line in the documented player, which a test now runs as printed.
