# A stalled handshake leads to TCP too soon, or never

**Open.** ICE checks pass over UDP, and DTLS does not. That can be a firewall, or a few bad seconds. [The options](paths-that-fail-late.md) leave two cases.

| Who | What happens | Why |
|---|---|---|
| One of our clients, at its first join | It stays on TCP, though UDP works again. | To try UDP later would cost everybody behind a real firewall 6 s. |
| A WHEP player that never posts again | It never plays. | Only the next answer leaves UDP out. Chromium does not move to TCP within one session. |

**Shown by** `TestAStalledFirstHandshakeKeepsNoClientOnTCP` and `TestAPlainPlayerThatNeverRetriesPlaysWhereOnlyChecksPass`.
