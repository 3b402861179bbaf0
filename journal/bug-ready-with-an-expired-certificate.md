# A relay was ready with an expired certificate, or with another authority's

**Found by.** A tester of the operator's tools, with a mock authority.

| How it showed | Cause | Fix |
|---|---|---|
| After a failed renewal every client refused the certificate, while `/readyz` was 200. | Readiness was set once, by the first certificate. | It goes by the present one's expiry, for files too. |
| The log had nothing on it. | The ACME library drops a renewal's error. | The relay watches the expiry, and logs an error once half of the time for a renewal has passed. |
| After a change from a staging authority to a real one, the staging certificate was served until it was due. | The cache was by host name alone. | The first authority keeps `acme/`, and each later one has a folder in it. |

**Tests.** `TestAFailedRenewalIsLoggedAndEndsReadiness`, `TestAnExpiredCertificateFileIsNotReadyUntilItIsReplaced`, `TestAChangeOfAuthorityChangesTheCertificate`.

**Cost.** A relay whose certificate has expired is not ready, even behind a proxy that does not check it. A cache of an earlier release is taken to be of the authority that is set at the upgrade.
