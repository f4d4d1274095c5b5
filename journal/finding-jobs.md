# Finding last night's job

**Problem.** Tried as a site's lead would, the records were there and out of reach: an ended job could be asked for only by its id. `usage` summed jobs alone, so it could not be
held against the electricity bill. And after all roots had been down, the history had only an election.

## Searching

The archive has one index, by day of ending and then id. With 700,000 jobs, decoding a record is most of a search's cost: a day of 20,000 takes about 0.1 s.

| option | for | against |
|---|---|---|
| an index for each of user, account and name | a search would take milliseconds | a part of a name still needs a scan. The release before writes no such index, so every upgrade and downgrade would have to rebuild it |
| **walk back day by day, and decode only a record whose bytes have the names** | no new format. The newest page costs one day | a name that nobody has costs the whole month |

Only the second was built. Whole commands, on 32 cores at a load of 48:

| `job ended` | |
|---|---|
| the newest 30, or one user's | 0.15 to 0.2 s |
| one account's 1,750 of the month, or a user that nobody is | 0.6 to 0.7 s |
| a name that no job has | 1.0 s |
| a day's 20,000 as CSV | 1.0 to 1.2 s |
| all 700,000 as CSV | 23 s, written page by page |

A page ends at a run's end, start and id, not at a time alone: one reconciliation can end thousands of jobs in the same millisecond. Jobs are picked by when they ended, not by when they ran as in `sacct`,
so that the exports of two months share no job and agree with `usage`.

## Idle nodes

| option | why not |
|---|---|
| the machine's energy less the jobs' | a job counts on the day that it ends, so a day's rest could be negative |
| the leader's total draw less the jobs' present draws | a job's draw is reported a second or two after its start, so every start would count as idle |
| a job without an id, tallied by the agents | a tally for each node and each gap between jobs would double that traffic |

So each manager adds one item to the draws that it already sends every root each second, and a root sums those into one record a minute. That record is copied, sealed and backed up as a job's is, and
the fullest of the roots' copies wins. The item is a draw and not an energy, so a lost datagram loses nothing. The price: time in which no manager ran is in no row, not even as unmeasured.

At first a root believed any manager. One that could send to the roots but not hear them went on counting its old enclaves, so over 30 s `(total)` grew by 137% of the node-seconds that exist,
and by 163% of the energy once a job had started on those nodes. A manager now counts an enclave only within a second of the root's last confirmation, and the same runs give 101% and 103%.
Waiting for the lease to run out would leave 4.3 s counted twice, although the successor serves long before. The price is that time with no leader is in no row either.

Over 70 s the row grew by 278.9 kW, while `status` said 278.6. A root of the release before shows these records as one job of `(idle)`.

## An outage of all roots

A dated entry in the log every few seconds would cost an idle cluster a commit each time, and a new kind of entry. Each root touches an empty file instead while it knows a leader. Its own file is not enough: on a quiet cluster a root that
was away for an hour can win an election after a gap of two seconds. So a new leader asks the others, and takes the shortest time. With all three killed for 40 s, the history said 41 s. After a power cut the file may be a few seconds old.

## Adding nodes

A note would have left a CPU node with a GPU's floor of 1.2 kW, above its highest setting. So where ranges differ, `node add` is refused until it says which. The roots' log does not know types by name; the API looks them up in the cluster file, so
the log's format stays.

## The page

The stale notice outlasted an outage by up to 30 s, and its time jumped back by as much. Both came from `usage`, which is loaded every 30 s: it was retried as seldom, and the notice took the oldest part's time.
Times in the roots' sentences are rewritten in the browser, which costs one pattern. Fields for each would have changed every warning and summary.

## What made the operator's packages smaller

All this added about 800 lines. One method of the client in place of 33, with each path on its request's type, took 210 away, and a table of phrases 30. No function was unused.
One loop for both the CLI's and the lab's wait for a change saved 5 lines and changed how often the lab polls, so it was dropped. The page's texts repeat the CLI's, but moving them to the roots would add about as many lines as it saved.
