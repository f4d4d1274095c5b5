# A lower base was enforced while the hall ignored it

**Found by** an independent test of halls, by a model (`base-enforced-over-disobeying-hall`). A base of 100 kW was enforced after 1.6 s over a draw of 179.

**Cause.** A change of a base waited only for acknowledgements.

**Fix.** A base, a joining and a leaving wait for the sensors. A lowering and a joining also wait while a device of that hall is overdrawn. That second rule alone was tried first, and the script still failed: the acknowledgements come before any sensor objects.

**Cost.** These changes take as long as a lower cap does.

**Test.** `TestALowerBaseWaitsForTheHallsDevices`.
