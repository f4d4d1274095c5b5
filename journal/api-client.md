# Finding the leader, and saying what became of a change

**Problem.** A job notice that waits out a dead or paused root strands watts, and an operator who is told "refused" must be able to believe it.

## Finding the leader

Five root processes on a busy machine, 12 trials each. The figure is the time from the new leader's first answer to a saved notice.
The rotation was a throwaway program that raced the real client through the same faults.

| client | leader killed: median, worst | leader paused: median, worst |
|---|---|---|
| try each root in turn, with a 500 ms timeout and 20 ms between tries | 45 ms, 99 ms | 284 ms, 601 ms |
| **after 100 ms or a failure, wait at every other root for it to lead** | 8 ms, 10 ms | about 0 ms, 14 ms |

The elections themselves took a median of 209 and 350 ms. A shorter timeout would help the rotation, but would also abandon slow commits. In the
chosen design the first try stays open, and the request id makes a second harmless. Redirects were not tried: curl drops a token on a
redirect to another host, so followers forward.

## Outcomes

A refusal is final only if it is in the log, since then a late first try meets the same saved result. A 401 on a retry says nothing of an
earlier try whose answer was lost, so the client counts its tries that got a connection and no clear "no", and reports `unknown`.
The stored id is a hash of the caller, the id and the body. With the bare id, a script that reused one would get "saved" for a cap that was never set.

## What went wrong

We assumed that HTTP/2 meant one warm connection. A profile of the roots at 100,000 nodes showed 2.7 s of TLS handshakes in 19 s. Go's transport dials
for every call that finds no free stream, and a server allows 250. 3,700 notices at once, on 8 shared cores:

| | handshakes | time |
|---|---|---|
| Go's defaults (the parent of 864f7b7) | 1,831 to 4,405 | 1.0 to 1.9 s |
| two connections a root, 4,096 streams each | 0 | 0.49 to 0.60 s |

Applying a notice is on every root's loop. A start and an end of 40,000 nodes took 10 to 13 ms, half of it a map that removed repeated names and a
search for each node's enclave. Skipping the map for sorted lists, and searching once for each run of nodes, left 4 ms.

## Details beyond the manual

A limit that starts later is `enforced` as soon as no lease that is out can break it. A job's new priority is enforced once each of its nodes has taken a grant
made with it, and replaced if the job ends first. So is a priority other than `normal` in a start that has a `reason`. A new ramp is enforced once idle nodes have given up their spare watts. A revision at which no change was saved, such as that of a refusal, gets 404.
