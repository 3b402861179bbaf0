# Relays without `webhook` reported no meetings, and made the last one with it hang

**Found by** testers of the operator's tools.

**How it showed.** A relay that had not been restarted since `webhook` was added reported none of its meetings. If it was the first in the file, no relay reported. When the setting was taken out, the last relay to restart could not leave: it waited for the others to save its outbox.

**Cause.** A relay without the setting ran no reporter, so it neither wrote facts nor answered. At first only the manual was changed, to ask for the setting on every relay. But every change of it passes through that state.

**Fix.** Every relay runs a reporter. One with no receiver is passive: it votes, saves and writes facts, and declines to report. It is dormant, with no writes and no traffic, until a relay with a receiver asks it something. It then restates what is going on. It is dormant again once every relay has said that it is passive.

**Tests.** `TestMeetingsOnRelaysWithNoWebhookAreReported` and `TestTheLastRelayWithAWebhookCanLeave`.

**What is left.** A meeting that is over before its relay has heard that anybody has a receiver gets no event.
