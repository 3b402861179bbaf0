# The Go client reported packets that it had as missing

**Found by.** A valid run of `ordinary-lines.yaml` (seed 912, half the audience): 69 alarms of `ordered_once`. The 20 examples were of one attendee, within 12 ms.

**Cause.** A probe on a lossy line takes thousands of transport-wide numbers. A resend on a slot's own stream repeats its first number, which can then be over 4,096 back.
The client took that for a fresh start. After a second such resend, its next report named all numbers between the two as missing, though they had come.
The relay resent those, as it may. The lab allows a resend only for a packet that it saw lost, so it raised the alarm. Nothing was handed up twice.

**Fix.** A number up to 16,384 back is ignored. A relay keeps 8,192 packets at most. The lab's check is unchanged.

**Tests.** `TestOldResendsDoNotReportWhatCameBetweenThemAsMissing`. In the simulator, 80 attendees on lines with 3% loss under a quota of 70% showed the alarm on 10 of 42 seeds, and none of those ten shows it now.

**Wrong guesses.** A newcomer's first flight, the kernel's reordering, and a full socket. Fifteen more real runs did not show it, nor 66 simulated ones without a quota.
The real run kept no record, so that it had this cause is an inference from the shape: a run of consecutive base packets on every slot.

**Cost.** None. Browsers write their own feedback.
