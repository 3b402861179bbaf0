# Links are keyed by three signed hellos

## Problem

Relays talk over networks that others can read and write. A link must admit only the cluster's relays, and keep payloads secret.
Three needs of the rest of the design narrow the choice:

- The lab, or an operator, must be able to [count copies on a trunk](../docs/links.md) with no key. So the media header stays readable.
- Links are state machines with no socket, clock or goroutine, so that the simulator runs the real ones.
- A link that has ended never comes back, and either end may dial the next. A relay may restart with an old disk or none, so it
  can remember no counter.

## Options

Only the chosen one was built, in 65a7397, and nothing was measured. The design had considered QUIC: it suits the handshake, but its
congestion control does not suit media at 1% loss. It also encrypts the header that the audit reads.

## The handshake

| Hello | Holds | Its receiver |
|---|---|---|
| open | The sender's half: a random nonce of 16 bytes, and a link id | Answers. It keeps only its own half for that relay. |
| answer | The answerer's half, and the opener's | Starts the link, if that is the half that it holds. |
| confirm | Both, repeated until the peer is heard | Does the same. |

Each names both relays, and is signed with HMAC-SHA256 under a cluster key. Each direction's AES-128-GCM key is derived from that
key and the two nonces, in the direction's order. The packet counter is GCM's nonce, and starts at zero.

- **A half is used up by the link that it starts.** So a replayed hello starts nothing and ends nothing, and no key is used twice, with no state on disk.
- **A relay holds one half for each neighbour**, for its opens and its answers alike. So two opens that cross end in one link, with no tie to break,
  and hellos cannot fill its memory.
- **Replies go to the address in the cluster file**, not to where the hello came from. The lab's shaper sits on that address.
- **A finished handshake replaces the live link** to that relay. A neighbour that restarts is not kept waiting for the old link's lease.

Opens are repeated every 100 ms. Standby gateways [keep idle links](gateway-election.md), so a takeover waits for no handshake.

## Added later

[Key rotation](changing-a-running-cluster.md#keys), in fc699ad, checks a hello against each key, and lets a link outlive the key that started it.
The same change added the **knock** for `trunkline check --peers`: a hello that starts no link. It alone is answered to wherever it came from,
with a packet of the same size.

## Forward secrecy

At first there was no key exchange, so whoever learnt the cluster key could read every recorded link. Link version 4 runs
`Noise_NNpsk0_25519_AESGCM_SHA256` from `flynn/noise` inside the same three hellos.

| Option | Why not |
|---|---|
| An X25519 share in each half, hashed into the keys | The least code, but a construction of our own. |
| Noise, with whoever dials as the initiator | Two opens that cross give two different sessions, and a tie to break. |
| Noise, with only the lesser id allowed to dial | The other end must first ask to be dialled: a fourth flight before a takeover. |
| **Noise, with the lesser id as the initiator, whoever dials** | Chosen. Its message rides in all its hellos, and the reply in the other's answer or confirm. |

Only the last was built. A responder keeps no state for an open: its ephemeral key is derived from its half's seed and the message that it answers.
So it can work the session out again when the confirm comes, and no ephemeral key meets two different messages. Each half remembers its last
step, since opens are repeated every 100 ms to a relay that is down. Packet keys are still mixed with the cluster key, so retiring that key cuts off
whoever has only it. A link's keys last as long as the link: one who takes a running relay's memory reads its present links from their start.

## What it does not give

- **An identity for each relay.** Any holder of the key can speak as any relay.
- **Privacy of traffic.** An onlooker sees which sources flow, their layers, and who has the floor.

`TestHandshakeNeedsTheKeyAndAFreshNonce` and `FuzzHello` in `internal/backbone/link` hold the rule for halves. `internal/e2e/guard` sends changed and replayed
packets, and another cluster's relay, at real relays.
