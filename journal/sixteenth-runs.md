# The all-hands with scenes and HTTPS

Each run had its faults, as root on a 32-core AMD EPYC virtual machine. "Withheld" is the core-seconds that the host kept back. Times are in ms.
"Missed" means that over 1% of the waits had no end. The new build is 10ee9233, compiled by its profile.

## Full size

`harborline`, seeds 4401 to 4403. Each build ran under its own lab, in turn with the other.

| | 0e3df26c | New |
|---|---|---|
| Withheld | 148, 2, 3 | 20, 1, 2 |
| Valid | All | **Not the last**: the clients' sockets dropped 4 packets |
| Violations | 0, 0, 0 | 0, 0, 0 |
| Figures count | None | The first two |
| Switch excess p50 | 187, 152, 156 | 101, 96, 94 |
| Switch excess p99 | Missed, 452, 363 | **474**, 274, 246 |
| The same with faults, at any layer | 516, 371, 378 | 304, 269, 273 |
| Switches missed | 19,248, 2, 115 | 2, 11, 6 |
| Asked-layer share | 0.959, 0.989, 0.987 | 0.993, 0.994, 0.996 |
| Base layers that fit | 0.927, 0.959, 0.956 | 0.993 |
| Frozen share p99 | 0.098, 0.025, 0.027 | 0.018, 0.017, 0.013 |
| Frozen seconds | 37, 16, 16 | 11, 8, 7 |
| Acknowledgement p50 | 183, 165, 164 | **342, 334, 329** |
| Acknowledgement p99 | 467, 350, 345 | **489, 460, 450** |
| `resume_stage_ms` p99 | Not measured | 812, 582, 806 |
| Worst resume | 1,789, 1,719, 1,865 | 1,857, 1,553, 1,489 |
| Client overhead | 1.14 | **1.20** |
| Relays' cores | 13.0, 12.7, 12.7 | 12.1, 12.0, 11.9 |
| The lab's cores | 13.0, 12.3, 12.2 | 11.1, 10.7, 10.6 |
| Largest relay, MB | 184, 173, 156 | 166, 172, 152 |

The median p99 is as [before](fifteenth-runs.md), and its worst run is slower. Fewer switches are missed, and the slow runs with faults did not recur.

## HTTPS

At half the audience. The first two columns ran in turn, at 1dab9df2. All have seeds 4101 to 4103.

| | `harborline` | `harborline-https` | `harborline-https`, new |
|---|---|---|---|
| Withheld | 475, 45, 70 | 69, 49, 130 | 620, 290, 2 |
| Valid | Not the first | All | **Only the last** |
| Violations | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Switch excess p50 | 79, 71, 72 | | 82, 74, 67 |
| Switch excess p99 | 236, 141, 141 | | 584, 570, 520 |
| Office, WebRTC, p50 | | 68 | 77, 68, 61 |
| Office, WebRTC, p99 | 218, 123, 123 | 135, 156, 177 | 188, 171, 127 |
| Home, WebRTC, p99 | 272, 179, 174 | 185, 231, 261 | 258, 237, 167 |
| Office, HTTPS, p99 | | As on WebRTC | 183, 172, 126 |
| Home, HTTPS, p50 | | 280 | 288, 287, 274 |
| Home, HTTPS, p99 | | **1,860** | **1,848, 1,844, 1,860** |
| Frozen share p99 | | | **0.25** |
| Acknowledgement p99 | 471, 314, 210 | | 469, 373, 156 |
| Relays' cores | 8.8, 8.2, 8.3 | 9.3, 9.1, 9.4 | 9.5, 9.6, 8.8 |

HTTPS is as fast as WebRTC in an office. At home, with 0.3% loss, its p99 is 7 to 11 times as long.
In the new build's void runs, the shaper lagged 6 ms at p99, and the clients' sockets dropped 3 packets.

## Scenes

At half the audience, on seeds 4201 to 4203. At a42b0940, `harborline-show` had 37, 13 and 3 withheld. All were valid with no violation, and the switch's p99 was 416, 248 and 215.
`harborline-scenes` was void three times there, before a change of scene became one message. The runs broke `explicit_refusal` once, `base_last` twice and `base_last` once. Changes reached viewers in 450 to 1,130 at p50, and 700 to 2,100 at p99.

| `harborline-scenes`, new | 4201 | 4202 | 4203 |
|---|---|---|---|
| Withheld | 1,628 | 303 | 9 |
| Valid | **No**: the shaper and attendees ran late | Yes | Yes |
| Violations | **3,128** | **84** | 0 |
| Switch excess p50 | 311 | 77 | 70 |
| Switch excess p99 | **Missed** | **Missed** | 239 |
| The same with faults, at any layer | 1,776 | 1,492 | 179 |
| Switches missed | 33,675 | 5,817 | 682 |
| Nine changes of scene, p50 | 702 to 2,184 | 472 to 1,028 | 448 to 872 |
| Their p99 | 882 to 3,184 | 762 to 1,216 | 690 to 1,136 |
| Viewers who missed the tenth, at 74 s | **350** | **5,994** | **350** |
| Asked-layer share | 0.717 | 0.973 | 0.991 |
| Base layers that fit | 0.820 | 0.950 | 0.975 |
| Acknowledgement p99 | 1,236 | 570 | 422 |
| Relays' cores | 9.5 | 10.0 | 9.8 |

No run's figures count. Each had a trunk overhead above 1.25, and too few base layers on thin lines.

**A valid run broke a promise, by [a slow fetch](bug-totals-after-a-heal.md), as we infer.** Seed 4202 broke `messages_survive` 84 times. The two examples that were kept are from `sa-east`, 5 s after its partition healed. One question had 148 votes where 149 or 150 were due, and another 256 for 257 to 259.

The void run broke `resume_3s` 1,681 times, `messages_survive` 1,397, `base_last` 35, `explicit_refusal` 10, `recording_whole` 3 and `acks_survive` 2. Those two were joins refused as `no_quorum`.

The change at 74 s begins in the partition, though the report calls it calm. `sa-east` has 350 viewers. On 4202 a panelist is in that region, so nobody can play every picture.

## The seeded test

Of fresh seeds, 4,592 of 4,593 passed at 44a02019, and 9,998 of 10,000 at 69e7416d.

| Seed | Cause |
|---|---|
| 14003375 | [A scene was read without its people](scenes.md#where-a-scene-is-kept). Fixed. |
| 14016865 | [An unfit witness dropped its copy](the-account-of-a-recording.md#gaps-that-are-no-loss). Fixed. |
| 14013650 | [A needless `unheard`](bug-a-heal-after-an-ending-is-named-unheard.md). Fixed. |

## Scenes on a quiet host

`harborline-scenes` at half its audience, on seeds 5101 to 5103. The builds ran in turn, before and after the fixes of [a recorded voice](bug-a-detour-takes-a-moment-of-a-recorded-voice.md) and of [late totals](bug-totals-after-a-heal.md).

| | Before, 616ae1d5 | After |
|---|---|---|
| Withheld | 6, 5, 5 | 3, 33, 2 |
| Valid, with no violation | All | All |
| Switch excess p99 | 228, 259, 215 | 205, 267, 210 |
| A message's excess p99 | 1,484, 1,696, 998 | 1,284, 1,704, 952 |
| A change of scene, p99 | 1,084, missed, 1,044 | 1,000, missed, 1,028 |
| The most that the recording lacks | 0, 0, 80 | 0, 0, 0 |
| Relays' cores | 9.3, 9.2, 9.1 | 9.1, 9.3, 8.9 |
| Trunk overhead | 1.32, 1.33, 1.31 | 1.31, 1.34, 1.32 |
| Control on a trunk in its worst second, Mbps | 15, 59, 15 | 15, 44, 16 |

The fixes cost nothing that shows. The runs do not show a gain either, since the earlier build broke nothing here. No figure counts, as the trunk overhead is above 1.25.

## Full size, with sound

`harborline-sound` on one machine, with 380e3cd6 in turn with 0.11.0. Each build ran under its own lab, on seeds 5204 to 5206.

| | 0.11.0 | 380e3cd6 |
|---|---|---|
| Withheld | 173, 1, 1 | 11, 1, 1 |
| Valid | **None**: the lab's feedback ran late | All |
| Violations | 1,183, 1, 0 | 0, 0, 0 |
| Switch excess p50 | 348, 172, 174 | 123, 103, 107 |
| Switch excess p99, for a target of 200 | Missed, 566, 568 | **674, 278, 346** |
| Asked-layer share | 0.799, 0.981, 0.980 | **0.981**, 0.992, 0.991 |
| Frozen share p99 | 0.365, 0.046, 0.052 | 0.049, 0.023, 0.020 |
| Acknowledgement p99 | 694, 420, 435 | **586, 503, 509** |
| Relays' cores | 13.2, 12.8, 13.0 | 13.3, 12.8, 12.9 |

**On a busy host it breaks promises.** Just before, seeds 5201 to 5203 ran in turn with 616ae1d5, and all six runs were void. The same work took about 9% more CPU there, which filled the machine.

| | 616ae1d5 | 380e3cd6 |
|---|---|---|
| Withheld | 1,314, 172, 34 | 309, 39, 19 |
| Violations | 317,532, 3,354, 147 | 398, 105, 98 |
| Asked-layer share | 0.34, 0.65, 0.74 | 0.55, 0.80, 0.85 |

Most were of `resume_3s`, and the rest of `base_last`, `explicit_refusal` and `acks_survive`. The last were in both runs of 5201, and those that we kept are resumes that were refused as `no_quorum`.
None is traced. The host grew quieter with each run, so the columns compare nothing.
