# Switches that are off by default

Each has a comment in the code: what it gains, why it is off, when to turn it on, and its entry here.
None hides unfinished or faster code. These have no other entry, and no gain of theirs was measured.

| Switch | Off because |
|---|---|
| `http.tls.acme.accept_terms` | Only the operator can agree to an authority's terms. |
| `trunks[].dscp` | A mark means only what the trunk's network says. |
| `trunkline token --read-only` | An operator's token must make rulings. |
| `client.Config.SendOnly` | Such a client can watch nothing. |
| `client.Config.Standby` | A token that may not send should be refused at once. |
| `clientcore.Config.Patient` | A wrong address should be a quick error. |

Flags that only choose a command's output or a kind of token (`--json`, `--admin`), a test's seeds, or a scenario's events are not counted as switches.
