# On a thin trunk, control packets and dials crowd the base layers out

**What still happens.** With about 300 kbps between two regions, or many voices on 1.5 Mbps, a picture beside voices can freeze for over 3 s.

**Found by.** The review of the release at cb3363e.

**How it showed.** A trunk was squeezed to 300 kbps. Control took up to 380 kbps of it, and a tile stood for over 3 s.

**Cause.** A loop. Loss made the trunk's four links ping and answer every 25 ms, repeat their messages, and dial other standbys. That made more loss, and the active link took it all for a lower capacity.

**Fix.** A gateway's status already gives the trunk's capacity. Below 1 Mbps every link on that trunk keeps its control packets 40 ms apart, and repeats no message ahead of loss. Standbys are dialled once a second while the trunk has a gateway.

**Tests.** `TestControlLeavesAThinTrunkToItsMedia`, and the regression `control-floods-a-thin-trunk-7400888`. On four such scenarios, failures fell from 69 of 124 seeds to 21 of 184.

Keeping the repeats gave 33 of 184. Halving the standbys' heartbeats changed nothing.

**Cost.** On such a trunk a message may wait 40 ms, and a lost one a round trip.

## A voice beside a picture

**Found by.** The simulator's sweep: 7 of the 10 failures in sound seeds 20,001 to 21,000.

A voice took 58 kbps and its parity 29, four links' heartbeats 50, and a base layer 165. So on 300 kbps the picture was shed, with a notice, until the squeeze ended.
The voice's headers were also counted twice, its lost packets were repaired with rows as long as video's though too late to play, and a base layer needed 5% more room to start than to stay.

**Fix.** A thin trunk with less than 1.5 times its voices and base layers is scant. There a voice gets no parity or repair of its own and is counted once, and a base layer starts as soon as it could stay.
On any thin trunk, links with no media beat every 100 ms.

| Seeds that fail | Before | After |
|---|---|---|
| Three scenarios with sound on 300 kbps | 135 of 270 | 32 of 180 |
| One without sound, on 450 kbps | 16 of 200 | 5 of 200 |
| Sound seeds 20,001 to 21,000 | 10 | 4 |

**Test.** `TestAPictureMostlyPlaysBesideAVoiceOn300Kbps`.

**What failed.** Dropping only the parity and the heartbeats freed room that the allocation did not hand out. Holding probes back behind base layers, and giving up older repairs, changed nothing.

**Cost.** On a scant trunk a voice suffers the trunk's own loss. A base layer that only just fits may come and go.

## Many voices on a wider trunk

**Found by.** The simulator's sweep: 6 of the 8 failures in sound seeds 1,000,001 to 1,001,500.

Several meetings shared a trunk of 1.2 to 2 Mbps, and their voices took a third of it or more. That is not thin, so each voice was booked at 72 kbps for its 60, and had its parity on top. Pictures that would have fitted were shed, with a notice, for over 3 s.

**Fix.** A trunk of any capacity can be scant, if its voices take over a tenth of it. A base layer then stays up to 100 kbps over the budget at most.

| Seeds that fail | Before | After |
|---|---|---|
| Those 1,500, which guided the fix | 8 | 2 |
| The 431 with many small meetings among sound seeds 2,000,001 to 2,004,000 | 15 | 3 |

**Test.** `TestPicturesMostlyPlayBesideManyVoicesOnAWiderTrunk`, of whose 16 seeds 8 failed.

**What failed.** On three of those scenarios, 39 of 72 seeds failed before and 7 with the voices' parity dropped. With the parity kept until base layers waited 100 ms, 22 did. Only counting the headers once changed little.

**Cost.** With 20 meetings on 7 to 13 Mbps and 1% loss, 0.5 to 1.0% of the speech was lost, where 0.4 to 0.7% had been. That holds also where some higher layers fit.

## Two voices on 300 kbps

**Still open.** When a second voice speaks, two voices and a picture need 280 kbps besides control. The picture is rightly shed, but returns only a keyframe after each such overlap, and may not play steadily for over 3 s. The viewer has a notice.
Just after a squeeze, repairs and trains also take the trunk for half a second. `testdata/open/voices-and-pictures-on-300-kbps.yaml` in the simulator shows it, on 23 of 60 seeds.

Two voices take 120 kbps with their headers, the picture 165 and control about 50, so no order of sending carries them on 300. The judge allows for one voice of 32 kbps.
Only leaving the second voice out would keep the picture, and sound goes first. Dropping sound that has waited 250 ms changed little: 25 failures of 90, against 27.
Booking only one voice against a picture that already flows, so that it queues through an overlap and is not shed, did not help either: 19 of 60 new seeds, against 18.

With one voice on 300 kbps, or many on 1.5 Mbps, 2 of 100 seeds each still break `resume_3s`. `TestAPictureAlwaysPlaysBesideAVoiceOn300Kbps` and `TestPicturesAlwaysPlayBesideManyVoicesOnAWiderTrunk` are expected to fail.

Carrying only the loudest voice on a trunk of under 400 kbps took the two voices' file from 18 failures of 60 to 13. It silences a speaker and is no cure, so it was not kept.

Sound seed 8800368 is of this kind, with a new speaker every 1.8 s. `quick-speakers-on-300-kbps-8800368.yaml` fails on 10 of 30 seeds, and on none without its sound.
