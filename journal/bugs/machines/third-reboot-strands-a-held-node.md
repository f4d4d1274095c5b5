# A held node that kept rebooting at new addresses was stranded

**Found by** an independent test of the real programs, by a model.

**How it showed.** Four nodes with a hold rebooted at new addresses, in a circuit with room to cover only their first machines. After the second reboot, `status` said that they run at their first address, and `node off --spare` left 12.4 kW reserved for that one.
After the third, `--spare` was refused for good, as "agents were heard", and the nodes stayed at their floors.

**Cause.** Three parts assumed one second machine. The leader never replaced a successor that waited for a hold, so the machine that ran looked like a spare. `--spare` freed no stray if the successor was one. And the warning took every stray for running if any was heard.

**Fix.** A waiting successor is replaced once only another machine has been heard for 3 s. In format 6, `--spare` frees every stray but the successor. The warning goes by the ID that was heard.
Since `--spare` now frees more, it is refused while two machines with no lease are heard.

**What failed.** The first replacement never reached the log. The leader took each later handover for a request to cover the first machine, and dropped it for want of room. A change of the successor now asks for none.

**Tests.** `TestOneWordEndsAllEarlierMachinesOfANodeThatKeptRebooting`, `TestAThirdMachineThatRunsKeepsItsFloor`, `TestOnlyTheStrayThatIsHeardIsSaidToRun`; scripts `third-reboot-strands-a-held-node` and `second-reboot-names-the-wrong-machine`.
