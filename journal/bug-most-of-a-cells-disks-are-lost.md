# An absent client's session ends if most of its cell lose their disks

**A limit.** A review of the manual's caveats counted it as a bug.

**Shows.** Two of three relays lose their disks while a client is away. Its resume is refused as `ended`, and it joins afresh. `TestASessionThatIsAwayEndsWithMostOfItsDisks` shows it.

**Proof.** A change or a leave is acknowledged once two have it. So the third has the same disk whether or not one followed its copy, and to serve that copy can give an older view.
To wait for all three would refuse every change while one relay is down.

**Not a bug.** The same caveat says that relays remember only four million leaves. A session whose bit and record are both forgotten is still `ended`: `TestASessionStaysEndedOnceItsBitIsForgotten`.

**Closed.** What is left lies outside what [the fault model](../docs/promises.md#the-fault-model) assumes of disks. Its test is no longer marked, and checks what the manual says.
