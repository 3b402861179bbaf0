# Interpreters, translated captions and the page's words

## The problem

In a trial as producer, an interpreter was one more speaker: everybody heard both voices, and saw the interpreter's tile. Nothing translated captions, a German browser got Portuguese ones because they came first, and the page was in English alone.

## Who says which language

The token does. A field of the publication was the first sketch. But then any guest could speak on the Japanese channel, WHIP would need a second way, and a relay of an earlier release would skip the field and play the voice to everybody. Such a relay refuses the role `interpreter`.

The language is part of the source's id, so it never changes under a listing, and nothing has to follow such a change. A renewal into another language is refused.

## Staying safe beside an earlier release

A relay reads each directory entry and writes it anew, so an earlier one drops a new field. Every relay behind it would take the interpreter for a plain microphone. These ways were read against that release's source, and only the last was built:

| Way | Why not |
|---|---|
| A field of the entry | Lost on the way, as above |
| Mark the packets as off air | The earlier relay plays those to the crew, and the release before it has no such mark |
| A payload that it cannot parse | It takes any two bytes for a level and Opus |
| Send it as the medium layer | Sound has its own rules on the base layer in five places, also in relays that only pass it on |
| A room for each language, like the backstage | Safe, but clients, rulings and recorders would all have to follow several rooms |
| Refuse interpreters until all relays are upgraded, as for scenes | A rollback, or an office relay that nobody has upgraded, would still play them |
| **A message kind of its own for such entries** | An earlier relay skips it, so it never lists or asks for the source. It took 5 lines, and as many for office relays. |

The price is that people behind such a relay get the floor alone. Recordings do likewise: an interpreter has a track of its own, which an earlier release stores and does not play.

The trial had two new relays and one of each of the last two releases, as processes, with a 400 Hz floor and a 900 Hz interpreter. Both releases gave the same:

| Listener, who has chosen the language | Packets of the floor in 4 s | Of the interpreter |
|---|---|---|
| On a new relay | 200 | 200 |
| On the earlier relay, or its office relay | 199 to 205 | None, and no listing |
| On that relay, once upgraded | 200 | 200 |

The earlier relay's export had 400 Hz at -14 dB, and 900 Hz at -80 dB. Its copy was counted, and the recording was `ready`.

## Who chooses

The choice is no part of the view. A view is saved, in a format that an earlier relay would write without it, and two views of one version that differ count as a conflict. A client states its language in each join, as it does its hand.

A shard keeps one ring of packets for each language that somebody there has chosen. In the floor's ring, 20 languages would leave room for about 0.1 s, and would mask the floor. An interpreter beats every voice for a slot.

Without interpreters no message gains a byte. Choosing a packet of sound for a listener took a median of 40 ns before and 43 ns after (38 to 43, and 40 to 46; seven runs each of 250 listeners, on a busy machine). That is 0.004% of a core for those listeners.

## Who quietens the floor

Whoever plays or mixes it, since relays decode nothing. The browser sets the volume of each slot's element 20 times a second, and only while a language is chosen. That serves WebRTC and HTTPS alike. A graph of Web Audio gains would also work on an iPhone, which ignores a volume, but it would take the sound past the chosen speakers. There the floor is muted. That has not run on a device.

A relay mixes the replay, so the player needs no second element to keep in step. In a language nearly every piece is mixed: 37 ms for 2 s, against 0.08 ms for a copy. One core thus serves 54 viewers who are all at places that nobody has been to. The cache of mixed sound held 68 minutes, and now holds six times that.

## The words

The English is the key, so the source reads as before, and one line of the catalogue has all languages of a phrase. `tsc` refuses a phrase that is not in it. A test fails on a missing translation, a blank that differs, or a phrase that is no longer shown. Words that never pass through the catalogue escape all that, so a browser test walks the Japanese page and looks for Latin words.

## A translation belongs to its caption

A host who deleted a caption left it standing in every other language. The translator could have deleted its own, but it may be gone by then, and a captioner may delete nothing. A board could have hidden them, but the disks, the recordings and earlier releases all go by marks. So any relay that has both the deletion and the translation writes the mark, whichever came first.

A translator's lines have no ids. To count them would go wrong for good after one skipped line, so it gets one caption at a time.
At first it got the next after 10 s, and a later line was tied to that one. No wait tells a skipped line from a slow one. So its input is now ended, all that it still prints belongs to that caption, and another is started. A first line has a minute, or a slow model would be loaded for ever.

A cut went by the date of the translation, which can be minutes behind. A recording now has it at its caption's time, so a cut takes both or neither, with no new format.

## Wrong guesses

- That a client's fresh items begin at its join. The first test translated the whole meeting's captions again, so `News` now has the join's date.
- That a translator could skip its own participant's captions, to prevent loops. A recogniser and a translator often share a token. A translation now names its caption, and translators skip those that do.
