# Ten safety rules could be removed unnoticed

**Found by** `simulate removals --seeds 0`, run on every rule without the seeds and the slow tests of sharing.

**How it showed.** Eight removals failed no test, and two did not build.

**Cause.** Seven rules had no test in their own package or among the simulator's scripts. One edit removed a line that a later one had made nearly idle. Two left a variable unused.

**Fix.** The seven have unit tests, and the three edits remove what their names say. Each of the ten now fails a test. No rule itself was wrong.
