# With 65 canvases the browser library showed nothing

**Found by** a tester of the core, with 66 cameras. Not even the stage played, and there was no error.

**Cause.** A relay refuses a view with more tiles than `max_slots`. The library sent them all, and had nobody to give the refusal to.

**Fix.** A view has no more tiles than the connection has receiving sections, which the relay has allowed already. Listed sources come first. The library itself gives the rest the status `no_slot`, unless the stage plays them, which a tester found it had missed.

**Test.** `TestMoreCanvasesThanARelayTakesLeaveTheStagePlaying`.
