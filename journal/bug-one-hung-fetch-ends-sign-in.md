# One unanswered request for keys ended sign-in on a relay

**Found by** a review of the design, with a mock provider that left one request open.

**How it showed.** Every later sign-in on that relay got 401, which sends nobody to another relay.

**Cause.** go-oidc shares one fetch of the keys among all callers, and ignores their deadlines. The HTTP client had none.

**Fix.** Sign-in fetches keys through package `issuers`, which gives each fetch 5 s. A timeout alone would still have cost that person their code, which is spent before the signature is checked. So the keys are fetched first, and a failure is a 503 while another relay can still use the code.
go-oidc also kept a withdrawn key until it met a new one. Keys are now fetched again once they are a minute old.

**Test.** `TestAnUnansweredRequestForKeysCostsNoSignIn`.

**Cost.** Once a minute, a relay's sign-ins wait for one more request.
