# Messages between relays have tagged fields

## Problem

Three releases in a row changed the link version, and each made every relay restart together. Messages were fields in a fixed order, so a new one could
only go at the end, and not at all inside a list: a status had grown two loops over its crossings, just to append to them.

## Options

| Option | For | Against |
|---|---|---|
| Keep the order, and add a trailer of options | No bytes on old fields | Two encodings in each message, and lists still cannot grow. |
| Generated Protocol Buffers | A schema | A generator in the build, and a heap object for each message on the backbone's one loop. |
| **Their wire format by hand, through `protowire`** | No allocation to read; the library was linked already | Tags are constants that a golden test must hold. |

Only the last was built. `tagged.Parse` checks a message once and notes where each tag begins, so readers have no error path and need no order.
A zero is not written, which pays for most of the tags: an idle relay's control in a region of twelve went from 1,716 to 1,732 bytes in 100 ms.

Flooded records and routed letters are passed on as they came, so their new fields cross older relays. Directory entries are written anew at each hop,
so a new field there arrives only once the relays on the way know it. The media header stays fixed, since every byte of it is paid on each packet.

## What it showed

Packets of other sizes draw other losses, and two tests of the cascade failed. One had passed by luck: it compared rings of 3 and 15 regions, and the old code
failed it at 8, 12, 14 and 16, since a lost hello decided whether the relay had one standby link or two. It now runs that second without loss. The other is a
real freeze of the base layer after a squeeze, at 12 of 300 phases before the change and 18 after.
