# The lab fell behind 20,736 nodes, and its meter then lied

**How it showed.** On `metered-campus` the reader took 11 MW of other loads for 25 to 31 MW, and said that the meter read 77 MW while the nodes drew 87. The reader was suspected, and was right both times.

**Cause.** The lab plays the work clocks and the meter in ticks of 10 ms, on one thread. A tick of 20,736 nodes took 9.9 ms on a quiet core, and that thread had the lowest priority of the run. It fell 16 s behind, with no word.
The meter's readings were then later than the `late` that the reader had been told, and sensors saw a demand that stood still. Beyond 32 settings the lab's copy of a node lost its lease, and so drew its floor.

**Fix.** A tick looks at a node only when its bound or its demand may have changed, and takes 1.4 ms. The thread has a higher priority, if that is allowed. The lab says so when it is over a second behind.
The shared memory has a node's last 512 changes of demand. It had 2.56 s, which a BMC's sample of 2 s passed if its process was 0.56 s late.

**Test.** `TestTheKeeperMissesNoChangeOfABoundOrADemand`, and `BenchmarkATickOfACampus` for the time.
