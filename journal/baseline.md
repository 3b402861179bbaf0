# The baseline that is not yet tagged

The tag `baseline` is for the first commit whose full-size all-hands is valid and breaks nothing. There is none yet, so there is no tag.
Until there is, measure against `39f32bf`, whose figures are in [the manual](../docs/figures.md).

## Whole runs at the end

`harborline.yaml`, seed 1, on a quiet machine. The crowd may be 25 ms late at p99 and 200 ms at worst.

| Commit | Attendees | Crowd's lag: p99, worst | Violations | Switch excess p50, p99 | Relays' cores |
|---|---|---|---|---|---|
| 64de311 | 12,000 | 15, 249 | 5 `base_last` | 158, 770 | 15.2 |
| 7a9e710, with debugging output | 12,000 | 15, 363 | 9 `base_last` | 203, 794 | 15.8 |
| 39f32bf, with three browsers | 12,000 | 40, 697 | 4 `base_last` | 207, 852 | 15.6 |
| 39f32bf | 12,000 | 13, 291 | 12 `base_last` | 185, 764 | 15.7 |
| bc619e8 | 9,000 | 13, 229 | 0 | 119, 347 | 13.5 |
| 39f32bf | 9,000 | 9, 145: valid | 0 | 133, 405 | 13.6 |

The changes after `64de311` made the crowd more punctual at 9,000. They show no gain at full size, and the switch may be slower.

The violations that we traced were on the fullest relays, which hold 540 attendees after a crash. At a switch they are short of CPU, and visit a
client only every 400 to 650 ms. In the last run some also came at the end of the joins, before any crash. We did not trace those.

## Old against new

Half the audience, alternately, on a machine that ran nothing else. Its host held the cores back by very different amounts, and
more for the old commit in every pair, so the gain is overstated. The third pair is the fairest.

| Seed | Commit | Core-seconds held back | Valid | Violations | Switch excess p50, p99 | Frozen share p99 | Relays' cores |
|---|---|---|---|---|---|---|---|
| 1 | 3de98ec | 615 | no | 7,547 | 230, missed | 0.201 | 13.3 |
| 1 | 6c5b69e | 258 | yes | 0 | 97, 390 | 0.052 | 11.1 |
| 2 | 3de98ec | 336 | no | 8,971 | 149, 1,860 | 0.143 | 13.0 |
| 2 | 6c5b69e | 188 | no | 0 | 97, 371 | 0.039 | 10.8 |
| 3 | 3de98ec | 39 | no | 5,290 | 104, 740 | 0.095 | 12.7 |
| 3 | 6c5b69e | 6 | yes | 0 | 85, 238 | 0.023 | 10.5 |
