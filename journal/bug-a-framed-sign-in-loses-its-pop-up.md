# A framed page could not sign in at a provider that isolates its pages

A tester of the clients had the provider send `Cross-Origin-Opener-Policy: same-origin`. The frame waited for good, and said nothing.

**Cause.** The pop-up gave the code to its opener, and that header takes the opener away. A frame on another site shares no storage or channel with a window either.

**Fix.** Such a pop-up leaves the reply in the site's own storage, and says to press Sign in once more. The frame's next pop-up first fetches it, with no visit to the provider. Only the frame has the verifier that the code needs.

**Not chosen.** Passing the code through a relay would let whoever begins a sign-in collect the code of anybody who follows its link.

**What failed.** A tester of the fix found that a frame with an unfinished sign-in of the earlier release waited for a reply that no pop-up would pass on. Only a framed one is fetched now.

**Cost.** A second press, at such providers only.

**Test.** The framed steps of `TestOneLinkSignsPeopleIn`.
