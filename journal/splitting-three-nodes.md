# Splitting the quorum, the mesh and the cascade

**Problem.** A limit of 500 lines had split files, and left three types whole. Any method could touch any field, so a reader could not tell what depends on what.

| Type | Methods | Its parts now, each using only those before it |
|---|---|---|
| `quorum.Node` | 210 | Tickets, timer, roster and peers; endings; last copies; acceptor; proposer and leaver |
| `mesh.Mesh` | 156 | View; router, health and linker; standing, warnings, flooder and gateways |
| `cascade.Node` | 145 | Tables; directory; arbiter and forwarder; head counter and inquirer |

| Option | Verdict |
|---|---|
| A package for each part | Messages, peers and entries are shared, so most of their fields would be exported. |
| A chain of embedded types | No call changes, but the last type still sees everything. |
| **Parts that name the parts they use** | Chosen. Only the outer type embeds them all, to keep its callers as they are and to hand out messages. |

We listed the fields and methods that each method uses, and assigned them so that no call goes upwards.
We expected many cycles. The mesh had none. The quorum had three: a leap of age renewed the holders, the roster chose listeners, and the acceptor asked whether a hand-off had stopped it.
Two became return values, and the third a field. The cascade's directory tells of two things through an interface.

**Check.** Sixty seeds of the simulator gave the same trace of packet times and lengths, and as many steps, before and after each move.

**Left.** The quorum's acceptor and proposer still have 81 and 70 methods. `clientcore.Client`, `congestion.Estimator` and `link.Link` have about 100 or more, and were not split.
