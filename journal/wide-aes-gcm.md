# Wide AES-GCM

**Problem.** Sealing was a sixth of a relay's CPU in the all-hands, and opening as much of the lab's. Go's `crypto/cipher` takes one block with each instruction, though
processors since Zen 3 and Ice Lake can take two or four. No Go module does that, and the system has no assembly of its own. So `sys/gcm` uses `simd/archsimd`, which needs `GOEXPERIMENT=simd`.

## Result

Nanoseconds to seal / open one packet with a warm key: the best of 300 rounds of 200, with the variants in turn, on a busy Xeon (Emerald Rapids). `BenchmarkPacket` times the first and the last column.

| Header, text | `crypto/cipher` | Two passes, 256 bits | Two passes, 512 bits | **One pass, 256 bits** |
|---|---|---|---|---|
| 28, 20 | 93 / 76 | 1,336 / 1,326 | 932 / 915 | **47 / 47** |
| 28, 200 | 167 / 127 | 1,309 / 1,300 | 912 / 894 | **69 / 65** |
| 28, 870 | 299 / 254 | 1,814 / 1,805 | 1,456 / 1,432 | **155 / 145** |
| 28, 1,200 | 300 / 269 | 1,653 / 1,633 | 1,590 / 1,568 | **189 / 173** |
| 750, 400: a padded tile | 260 / 242 | 1,610 / 1,596 | 1,534 / 1,517 | **132 / 126** |

**The version in two passes was faster than `crypto/cipher` on a Zen 4 (197 / 193 against 332 / 322 at 870 bytes), and six times slower here.** Go moves and spills 128-bit vectors with the old SSE encoding,
and we take the microsecond to be Intel's price for changing between that and AVX. So the loop now keeps only 256-bit values and calls nothing. A test reads its machine code, and fails on SSE, on AVX-512 or on a call.

On an EPYC with no AVX-512 (Zen 3), 870 bytes took 194 / 200 ns against 368 / 303. There `harborline`, cut to 19 s with no faults, ran in turn without and with the experiment, on seeds 41 to 43:

| | Plain build | Wide |
|---|---|---|
| Relays' cores | 13.20, 13.23, 12.88 | 12.86, 12.44, 12.16 |
| The lab's cores | 12.90, 12.71, 11.90 | 12.79, 11.96, 11.13 |
| Asked-layer share | 0.953, 0.978, 0.988 | 0.982, 0.986, 0.990 |

So it saves **3 to 6% of the relays and 1 to 6% of the lab.** In the first pair the plain build also delivered 2% less. The shaper [differed between the pairs](the-rest-of-the-cost.md), but not within one.

## The roofline

Each 32 bytes take 22 vector instructions: 10 rounds, 3 carryless products, 3 shuffles and 6 exclusive ors. On three ports that is 7.3 cycles, or about 70 ns for 870 bytes at 3 GHz.
A further 32 bytes cost us 3.7 ns, which is 1.5 times that floor, on cores that may share their ports with a busy thread. About 45 ns are fixed: the first block's ten rounds, the header, and the last reduction wait for each other.

| Tried, at 870 bytes | Gain | Kept |
|---|---|---|
| The last vectors' rounds unrolled, and the sizes kept in a register | 175 to 155 ns | Yes |
| Unsafe pointers in place of bounds checks | 0 to 10% | [Later](#fewer-instructions) |
| No copies of the ends of header and text, as masked loads could give | At most 10 ns | No |
| One call for a batch | Leaving out `VZEROUPPER`, which is what a batch would share, gained 0 to 4 ns | No: it stays a `cipher.AEAD` |
| A second path of 512 bits | 10% on the Zen 4, in two passes | No: with one path, any machine tests what all run |

Counter blocks come from a table, which saves two instructions a vector. It ends at 2,048 bytes, and a longer text goes to `crypto/cipher`.

## Fewer instructions

In a running relay the samples lay evenly over the loop's 215 instructions for 128 bytes, of which 88 did the work. Two threads share a core there, so the count is what matters.
A chunk of 256 bytes now takes about 275, and a header's zeros, which are most of the padding, are skipped. The header is sent in the clear, so that branch tells nothing.

| 870 bytes on the Xeon, in ns to seal / open | The best of 25 | Their median |
|---|---|---|
| Before | 167 / 165 | 292 / 222 |
| Eight vectors at a time, hashed a turn later, in slices | 183 / 161 | 268 / 242 |
| **That with pointers that step, and loads in order** | 154 / 140 | 192 / 189 |

Go folds a constant offset into a load only from a pointer that the loop carries. It also orders inlined code by its depth, so the first form loaded a whole chunk and spilled it.
In small runs of the lab the cipher fell from 14.8 to 12.5% of a relay. [The gain at full size](what-an-attendee-still-costs.md) is measured apart.

## What guards it

Published answers; every size of text to 2,200 and of header to 1,200 against `crypto/cipher`, in place and with a bit flipped; headers of zeros with one other byte in each place; buffers that begin or end at a forbidden page; a fuzz target; and a comparison with `crypto/cipher` as each process starts, after which a mismatch is logged and the standard code is used.
It is constant-time by construction, which no timing test has confirmed. A later Go than 1.26 gets `crypto/cipher` until the code has been checked against that release's `archsimd`.

**Found on the way:** with a tag of under 16 bytes, Go 1.26.8's own `Seal` can write up to three bytes behind its result. Links have tags of 12, so keep nothing right behind their packets.
