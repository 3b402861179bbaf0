# In an intranet page, a reload put people out

**Found by** a tester of the clients. They landed in the lobby, with their unsent text and their hand gone.

**Cause.** A frame's navigation is `navigate` when its parent is reloaded, so the page took it for a new visit.

**Fix.** A frame goes back in if its last page went within a minute.

**Cost.** Its camera and microphone stay off, since a tab that is closed and reopened looks the same.

**Test.** `TestOneLinkSignsPeopleIn`.
