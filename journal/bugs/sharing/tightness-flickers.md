# A lone job on slow nodes lost its watts each time that it got them

**Found by** the script `lone-job`, which had come to fail with new weights.

**How it showed.** The only job on 1,024 idle `bmc` nodes had 1,980 to 2,250 W a node, under a cap with room for its 3,100 W.

**Cause.** Between two probes its want was met, so watts were no longer scarce and the machine no longer tight. All the idle nodes then took their margins back, which cut the job, and so on every few seconds. Most of the headroom was always settling.

**Fix.** A machine stays tight for 16 s after watts were last scarce. In the simulator the job has 2,400 to 2,450 W, against 2,180 to 2,260.

**What failed.** Holding idle nodes at their floors between probes added nothing. Probes in three turns gave 2,600 W, but would find an unannounced job 8 s later.

**Tests.** `TestALoneJobOnAnIdleSlowMachineKeepsMostOfItsHeadroom`, and the script `lone-job`.

**Left.** The probes still take over a third of that headroom.
