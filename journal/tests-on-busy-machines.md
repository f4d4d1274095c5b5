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
| `consensus.Config.Patient`: 50 times the silence for a peer that has not hung up | Built (f2bddd3), and taken out (afc49f2). A call that stalled the leader would have passed |
| **The real timeouts, with the heavy tests run alone** | Chosen. The API's tests passed all four runs on two cores of a machine at load averages of 40 to 90, half of them under the race detector |

The test of the pause had been made to retry too (6b54793), and that hid a real fault. A root that had yet to copy a token took the call for a stranger's, and held
a lowering for up to 0.2 s behind another. A call to an urgent path with an unknown token now goes on, within the anonymous budget.

`.ci/test` also runs the packages that only compute first. Under the race detector four of them run seeds for one to two minutes each.

## A gap that was true

CI once found a gap of 0.7 s in the record of a job that ended 0.2 s after its leader's restart. The election looked guilty, and was not. All 64 nodes had the same gap, of exactly
14 samples, which is what agents record when they take no reading for 0.75 s. Stopping the test's process for 0.72 s gave the same failure in 3 runs of 6, with the same 0.7 s in two.

| Option | Verdict |
|---|---|
| Bridge longer pauses | No. It was 1 s once, and [hid whole dips](stays.md#left-out) |
| Simulated sensors keep samples for a late agent | No. The contract's sensors have no memory, and it would serve only the test |
| **The test measures its agents' stalls on their rack's clock, and allows a gap of just that** | Chosen. With no stall it still demands none. Its devices are now in memory, as the lab's are, so that a busy disk stalls no agent |

Another test found "no manager answered" as the cause of a fall that agents had caused. The count came from the best look of a lease term, and the cause from the last look, in which
the manager happened to be late. Both now come from the same look.

## What is left

The lab's tests hold real processes to promises in seconds, and one test of `rootd` demands that a slow entry causes no election. A machine that
is busy enough must fail those. Under the race detector at a load average of 200, one test of the lab did so once, and roots with 250,000 nodes once took over
a minute to start. At the lowest priority under a load average of 300, a manager got too little CPU to keep
any lease, and the one test that we ran so failed in 6 runs of 80.

That test, `TestHeldDevicesAreRememberedThroughSilenceAndAnElection`, once waited in vain for its cap to be enforced. The machine's disk was found full minutes later, which
would explain it, and it did not recur in 116 runs. It now prints the status if it does.
