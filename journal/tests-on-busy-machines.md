# Tests on busy machines

## The problem

CI failed once in a test that imported 2,501 circuits and found none in `/metrics`. Other tests of the API had got 503 or 504 at load averages above 50,
and one had been made to retry on those (03fd523). We ran the packages with real clusters under the race detector, on 18 cores at load averages of
100 to 220, and had failed tests print their roots' log.

| Cause | Whose fault | Change |
|---|---|---|
| A scrape took its circuits from any capture of the last second. If the capture failed or took over 3 s, it answered 200 without them | The product's | Captures come first, and cover every saved change. A scrape has all of the leader's series or none |
| `status`, `root list` and `root replace` gave up after 3 s or 1 s, whatever `--timeout` said | The product's | Those are only defaults |
| A leader that got no core for 0.2 s was replaced, and the test went on calling it | The tests' | See below |
| Tests with 250,000 nodes or 8 MB bodies stalled the other clusters in their process | The tests' | They run alone |
| A command had to print within 1 s, a sender to fill a socket within 3 s, or the manager to be heard at the instant of a question | The tests' | They wait for the event |

The first guess was a stale read. That fault was real, but cannot have been the one in CI: no earlier capture existed there. The same test failed again
with a change of leader in its log.

## Keeping the leader

| Option | Verdict |
|---|---|
| Longer election timeouts in the product | No. A failover must fit well inside a lease, and a starved leader should be replaced |
| Retry on 503 and 504 (03fd523) | Reverted. That test is there to show that a list does not stall the leader, which a retry hides. Each leader also has its own rates and metrics |
| A slow clock for the tests' roots | Not tried: the same clock times the leases |
| `consensus.Config.Patient`: 50 times the silence for a peer that has not hung up | Chosen (f2bddd3). It costs about 15 lines. A root that a test stops is still replaced at once |

A timeout, `Config.Grace`, has since [taken its place](bug-work-delays-heartbeats.md). Only the clusters inside a test's process have one. The tests of `rootd`, those with real processes and the seeds keep the real timeouts.

`.ci/test` also runs the packages that only compute first. Under the race detector four of them run seeds for one to two minutes each.

## What is left

The lab's tests hold real processes to promises in seconds, and one test of `rootd` demands that a slow entry causes no election. A machine that
is busy enough must fail those. Under the race detector at a load average of 200, one test of the lab did so once, and roots with 250,000 nodes once took over
a minute to start. At the lowest priority under a load average of 300, a manager got too little CPU to keep
any lease, and the one test that we ran so failed in 6 runs of 80.

That test, `TestHeldDevicesAreRememberedThroughSilenceAndAnElection`, once waited in vain for its cap to be enforced. The machine's disk was found full minutes later, which
would explain it, and it did not recur in 116 runs. It now prints the status if it does.
