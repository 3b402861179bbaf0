# Earlier breaches on starved or busy machines, run again

## Order in `members-founded`

On two cores, one of five seeds broke `ordered_once`, for three packets. A host went backstage, and a stream moved to another of its slots.
The record has them in order at the client's socket, within 0.1 ms. They changed places afterwards, inside the recorder's client. So the relay was right. [The recorder is mended](bug-the-recorder-reorders-two-slots.md).

Two of those runs had keyframe requests 0.82 to 0.98 s apart, each beside a stall of the recorder. [That is mended](bug-a-held-up-keyframe-request.md#a-layer-that-stands). One had recorded sound from 212 ms before its sender heard that it was live, where 200 are allowed. That is not traced.

## Other workloads

Each ran once on three cores, with six relays, and so is smaller than the run that first showed it. None gave a wrong answer.

| Workload | Result |
|---|---|
| 500 join in 3 s, some on thin or policed lines, and a relay stutters | Nothing broke. |
| Every relay has a fifth of its CPU for 8 s | 155 breaches of `resume_3s` and 4 of `explicit_refusal`: [known](bug-quota-below-the-fixed-work.md) |
| A relay is cut off among 1,200 | Nothing broke, but the run was void. |
| 160 meetings and 640 senders | Void. Most joins failed, and only deadlines and `base_last` broke. |

## A squeezed office

`zone-and-office.yaml` broke `base_last` once or twice on each of three seeds. In the one that we read, 35 of 1,693 base packets overflowed an office's line, just over a second after it was narrowed.
[That is mended](bug-keyframes-overflow-a-narrowed-line.md).
