# A busy relay refused encoders, though it took other senders

Testers of WHIP and of limits both read that an encoder is refused at 80% load, where the manual refuses only attendees.

**Cause.** The early check of CPU took every guest for a viewer.

**Fix.** It is made only for players, and an encoder is judged as any sender is. It costs nothing.

**Test.** `TestABusyRelayTakesAnEncoderButNoPlayer`.
