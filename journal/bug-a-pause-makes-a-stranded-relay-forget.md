# A relay that was cut off and then paused no longer sent its clients away

**Found by.** A search for unsteady tests, which stopped test processes at random. `TestStrandedRelayTakesOnlyALastResort` then waited in vain for `move`.

**How it showed.** A relay had lost all others, and its process then stood still for longer than a link's lease. If it had not yet told its clients to move, it never did. If it had, it told them to stay, and took new joins that it could not save. That lasted until a route changed.

**Cause.** On waking, a relay forgot since when it had been cut off, so that it would have time to find the others. It judges that anew only when routes change. A relay with no links has none to lose in a pause, so nothing changed.

**Fix.** A pause keeps the finding. Only a relay that lost the others since it woke gets time to find them.

**What failed.** At first each pause started that wait again. A tester of the fix stopped a cut-off relay every second, and a browser stayed on it for up to 15 s.

**Cost.** If the cut healed during the pause, the relay is stranded until its links are back.

**Tests.** `TestARelayThatIsCutOffIsStillStrandedAfterAPause` and `TestARelayThatIsCutOffAndPausedAgainAndAgainIsStranded`, on a simulated clock.
