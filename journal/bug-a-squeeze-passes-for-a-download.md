# A line that shrinks sharply passes for one with a download

A phone's line has 1,400 kbps, a queue of 150 ms, 5 ms of jitter and 1% loss. It drops to 300 kbps, which has room for one of its four base layers.
In 22 of 40 runs on virtual time the stage stands for 0.6 to 1.7 s. In the other 18 it stands for 4.8 to 25.5 s, and its notice says that it plays low.

`TestALineThatShrinksSharplyPlaysItsStage` holds it now. The earlier test had one lucky run. After 6 s the stage or its notices were wrong in 17 of 40 at 333592bf, and in 13 at cf92b99f.

**Cause.** A second after the drop, the estimator's state is `crowded` in exactly those 18 runs. A crowded line keeps all its base layers and starts no search, since a download would take whatever it left.
So the relay goes on sending 630 to 850 kbps, and up to three quarters of the packets are lost. `refuteCrowd` counts only losses among packets that have not waited, and our own packets keep the queue full.

**Fix.** Only pairs of packets could show that the queue was ours, and so much loss leaves none. But behind others' traffic a loss leaves a gap between our arrivals, and in a queue of our own it leaves none.
So a line that overflows, and delivers no large packet much faster than its mean rate, has a queue of ours (`backToBack`). The stage stood in 30 of 80 runs, and now in none. 300 drawn lines with a download score the same.
Which sign first leads to that state is not traced.
