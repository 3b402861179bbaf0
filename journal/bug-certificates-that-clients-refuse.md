# A relay is ready with a certificate that clients refuse

**Found by** a tester of disks and reloads. A pair for another name, or one that had expired, replaced a good one. With the first, `/readyz` and the status said that all was well.

**Cause.** Only the end date was checked, and only for readiness.

**Fix.** Both dates and the host are checked. A pair replaces none that is better, and one that is not valid yet is taken up when it is. Readiness goes by the dates, and gives the cause.

At first another name made a relay unready too. A tester of this fix put a proxy with the public certificate on the same port, and the relay was never ready.
A relay cannot tell that from a mistake. So `trunkline status` tries each URL as a client would.

A second tester found three more:

- With ACME, a handshake for any other name failed, so nobody could join at a shared one. The relay now shows its own certificate.
- A relay that joined ran two ACME clients at once, which spoiled each other's challenges. It now keeps the first.
- `check` passed a `cert_file` that did not exist. It now warns.

**Shown by** `TestAPairThatClientsWouldRefuseIsNamedAndReplacesNoGoodOne`, `TestACertificateOfAnotherNameFailsTheStatusAndLeavesItsRelayReady`, `TestACMEAgainstALocalMock` and `TestCheckTellsOfACertificateThatCannotBeRead`. The two clients were checked only on real processes, against Pebble.
