# A first-time operator, and files that had never run

## The trial

The trial was made by a model, in a fresh clone, from the README and the pages that it links to, before reading any source. It had three
regions of three relays in network namespaces, a link opened in Chromium, and `trunkline load` with 100 attendees. Under that load
a fourth region was added, and all twelve relays were restarted in turn.

| What needed a guess, or went wrong | Fix |
|---|---|
| The README ended with a token, and did not say how to join with it, nor whether a meeting must be created. | It and `init` print a link. |
| The link gave no camera, since the address was plain HTTP. The page said why. | The README says so beforehand. |
| With a region added to the file and no relay reloaded, `status --config` said "All is well". | It compares the file with what the relays run. |
| A relay started right after `trunkline drain` found its data directory locked, 3 times of 4. | The reply waits until the ports and the directory are free. |
| `link lost silent=8µs` read like a fault, and was a drain. | The manual explains the log's lines. |
| `trunkline` alone named five commands and "...". `check` gave a trunk with no delay as `0s`. | It prints the help; the delay is left out. |

Afterwards the same trial passed: no promise broke in 60 s, and the frozen share was 0.0000 for every attendee. One switch of 29
was missed by all. Its speaker's relay was probably drained during that turn, and any notice makes a miss; that was not traced.

## A test that passed by a hair

`TestAnOperatorChangesARunningCluster` once gave up waiting for a session to move to another cell. The guess was that the session had
moved already, and the test was wrong. Timing that wait showed otherwise: in all of six runs one such wait took 29.4 to 30.0 s, and the test allows 30.
A session held its former record for 30 s, and would not move again meanwhile. So a second removal left it in a cell with a
missing member, and a third could have cost it its majority. It now holds any number of former records. The test had taken 44 s or more, and nobody had asked why.

## Packaging

| File | What running or reading it found |
|---|---|
| The unit | `RestartPreventExitStatus=2` was meant for a bad cluster file, but Go also exits 2 on a panic, so a crashed relay would have stayed down. `systemctl reload` would have succeeded on a file that the relay refused. |
| The alert rules | `rate(...[1m])` never fired at Prometheus's default scrape interval of a minute. |
| The dashboard's queries, the package's scripts, fish completion | Nothing. |

There was no Docker engine, no running systemd, and no Grafana in Debian or conda-forge.

## The suite on two cores

With the packages spread over pairs of cores, and nothing else running, all passed. Two runs of `taskset -c 30,31 go test ./...` shared the machine with
full-size lab runs. Six tests failed while those ran, and the browser tests once ran out of their ten minutes. Five look like starvation, and passed when spread out.

- The sixth, of the directory, also failed 4 times of 8 on idle cores. It wanted a full list at once from a relay that was new to the meeting,
  which the protocol does not promise. It now waits until the relay is no longer new.
- Outside those periods, `TestSoundArrivesAndMovesTheFloor` once saw one frame of the new speaker drawn as the old one's. It was not reproduced, and is not fixed.
  The guess is that the video element had moved on while the receiver's list of sources had not.
