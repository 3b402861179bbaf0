# About a second of speech was missing from a recording that was `ready`

**Fixed.** [The seeded test](one-seeded-test.md) found it in about one seed of 2,500. Listeners on the speaker's relay had heard the speech. No copy had it, and nothing named it.

| Plan in `e2e/seeded/testdata` | What happens | Lacked |
|---|---|---|
| `a-power-cut-just-after-a-partition` | The speaker's relay is partitioned from every recorder. It begins to record 0.57 s later, and loses power before its first sync. | 0.57 s |
| `a-voice-moves-out-of-reach` | The speaker's relay loses power, and was the recorders' only way to the speaker's next. That way is back before the next has begun to record. | 0.5 s |
| `every-region-is-split` | The speaker's relay keeps a recorder in reach, but the media takes long to find the new way. | 1.1 s |

**Cause.** Until a speaker's relay records, its cache has the only copy. That relay was named as `unheard` while it was away, but its return with an old disk passed for proof that nothing had been said.

| Option | Verdict |
|---|---|
| Hand the cache to the recorders when a path returns | Not built. It mends the second case alone, and proves nothing in the others. |
| Each speaker's relay always records | It would take the stage and sync ten times a second, for a rare half second. |
| Find holes in a stored voice's sequence numbers | The gate leaves holes for silence, and a voice that ends in a crash leaves none. |
| Keep naming every relay that has restarted | It would mark a recording at each crash of any relay. |
| **Each recorder says when it lost a relay's voices, and when it had them all** | Chosen. What some recorder lost and none had is `unheard` for good, if it is over 0.4 s. |

A recorder has lost a voice if its home is out of reach, or if a packet follows one that never came. The home marks each packet that follows a silence, so that is no guess.
The loss counts from the last packet if that was loud, and else from a second before it was noticed. After 3 s out of reach the other side records, so its disks tell the rest as before.
The account has both sets in milliseconds, since a speaker's relay vouches only as far back as its cache. Both only grow, so copies and the bucket merge them in any order.

**Cost.** The crash of a speaker's relay can now mark a recording for good, though the state stays `ready`. The speaker's words on the way to another relay are lacking too. In a rare case a replay has brought nearly all of what is named.

**What failed.** The first version went only by the relays in reach, which are read five times a second. It missed an absence of 0.14 s, and a speaker who had moved before the home was missed.
Three of 2,350 seeds named a stretch that was whole: twice a crash took a recorder's word before it was saved, which it now is with each piece, and once a paused recorder heard of a move late.
A speaker's relay also stopped recording as soon as a recorder was in reach again, a second before its media was. Now it goes on until the others have answered for 3 s.

Then one seed in 170 still named a stretch that was whole:

| Plan | Cause |
|---|---|
| `a-voice-comes-back-on-air` | A scene put a voice on air in the middle of a word, which passed for a lost opening. It now lacks nothing from before the scene. |
| `a-gone-sender-at-a-stop` | A sender who had gone while loud cut short what counted as followed of that relay. |
| `a-loss-in-a-recorders-first-second` | The recorder that had it vouched for nothing of its own first second. It now does from when each voice of a relay had come. |
| `recorders-lose-a-voice-in-turn` | A recorder vouched for nothing of the second before it missed a relay, though it had every voice from there until later. |

In seeds 9000584 and 9004964 the test was wrong. The speech was lacking, but it took no evidence from a speaker whose relay had yet to hear of the recording, or of the scene that put them on air.

**Tests.** Those plans, and `TestABreakInAVoiceIsNamedUnlessSomeRecorderHadIt`. The seeded test wanted nothing `unheard` in the end unless a disk was lost. It now wants evidence for each second: a sound that was heard and is not played, or a stop or pause of that very relay.
