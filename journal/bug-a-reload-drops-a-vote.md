# A reload in an outage dropped a vote

**Found by** a tester of the clients, on real processes, and on e234fa3c too.

**How it showed.** While the page was reconnecting, a viewer wrote a line, voted and reloaded. The line was delivered. The vote was not, and nothing said so.

**Cause.** Only posts were kept in the page's memory.

**Fix.** Votes and upvotes are kept there too, until a relay has judged them. Each keeps its version. So a repeat undoes no later vote from another tab, and one that was counted before the poll closed is not refused.

**Test.** `TestVotesOutlastAReloadInAnOutage`.
