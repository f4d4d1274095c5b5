# Following jobs whose pods come and go

**Problem.** A Slurm job gets its nodes at once, a hook says so, and `sacct` keeps its past. In Kubernetes a job is only a label on pods. Those start and end one by one,
several tenants' pods share a node, and a deleted pod leaves no trace. The roots must still have each job's priority within 200 ms, and its bill to 1%.

**Choice.** The connector keeps an hour of *stints*, one for each time that a pod held something. Three things are made from them:

| what | when | for |
|---|---|---|
| a notice with the job's whole state and `resize` | at each change; after eight in a row, ten a second | priority, and the bill's exact dates |
| a list | every 30 s, and at each takeover | anything that notices missed |
| dated runs, and a bookmark | every 5 s, for jobs whose notices were over 1 s late; for all jobs at a takeover | the bill |

The bookmark is in the roots, so a connector stores nothing. One that finds a bookmark which it did not write dates everything from there. That one rule covers a restart, a takeover and a restore of the roots.
Dates go through the call that `sacct`'s use, so the roots needed only `resize` and shares.

## What each part gains

`TestBillsAreRightWhilePodsComeAndGo` has three tenants on twelve nodes. Pods last about 20 s, and a fault takes 80 of the 200 s. These are the worst of nine bills (three seeds), in percent, with one part taken out at a time.

| without | no fault | leader of two killed | only connector killed | API server down | roots out of reach |
|---|---|---|---|---|---|
| nothing | 0.00 | 0.30 | 0.58 | 0.46 | 0.14 |
| dated runs | 0.07 | 3.2 | 43 | 38 | 49 |
| moving a job by a notice, below | 0.02 | 0.19 | 29 | 25 | 25 |
| the standby's watch | 0.00 | 1.2 | 0.33 | 0.45 | 0.15 |
| `resize` | 0.02 | 0.27 | 0.91 | 1.9 | 0.19 |

Without `resize` the bills stay nearly right, but 45 runs become 261, and `job show` keeps only 20 of a job's.
Without the empty run that opens each job's dates, a job that lost a pod unseen paid for 176 node-seconds of 140.

**Where 1% was missed.** Over 20 seeds, 295 of 300 bills were within 1%, and the worst was 1.8% off. I blamed the kubelets' whole seconds, and was wrong: those explain about 0.3%.
A dump of the book showed a job that had gone on elsewhere during the outage, and kept its old node for 5 s, so that a neighbour paid a fifth where it owed all. The roots take a dated run's nodes only if it is a resize, and
a run that followed a pause was none. Mostly a notice moved the job first, so it depended on a race. The connector now puts an empty run before each such run. These are the worst bills, in percent.

| | before | after |
|---|---|---|
| only connector killed | 2.6, and 6 of 36 over 1 | 0.73, of 60 |
| API server down | 0.47, of 36 | 0.72, of 60 |
| `TestAJobThatWentOnElsewhereUnseenIsBilledThere`, which makes the notice 1 s late | 11.8 | 1.7, which is that second; the test now takes 0.1 s |

## Wrong guesses

- **"List first, then date" lost up to 29%.** If all of a job's nodes had changed, the list ended its run with no date. The roots then doubt its time since the last list, and dates can lift a doubt only from one end.
  The list now leaves such a job where it is, and a notice moves it.
- **Dates took only a change of nodes for a resize.** A step between two others on the same nodes kept the wrong nodes: up to 6 node-seconds a job. Other shares now count too. It showed only once events were put at the middle of a second, which takes the rounding away.
- **A run with 62 changes took no more dates,** since the roots keep 64 and Slurm never came near that. A rolling service paid 19% too little after an outage of 20 s, and 47% after 100 s. Dates may now take a run to 256, and the connector sends at most 150.
  After two outages of 100 s it is 0.55% off. After two of 400 s it was 1.3% low: counting a slice again drops the folded time in it, and the oldest slice had by then grown into the outage.
  A slice with folded time is no longer joined with a later one that has none, and that bill is 0.08% off.
- **A test's bills were 1.1% low, and I blamed the test cluster's clock,** which waits for a starved root. Real processes showed the same. A pod that a *list* showed within a second of its start had been dated by the list. Only a watch is prompt.
- **20,000 pods on 5,000 nodes were one past the most that a list may name.** Lists now have the room for running jobs that they had for suspended ones.
- **A maximum is not only the asker's business.** It holds back the whole node, so a tenant's tiny pod could slow another's training. I guarded the annotation; a tester then did the same with a priority class that has a `max`.
- **A refused notice was taken as answered.** While roots were being upgraded they refused all shares, and two thirds of that time was never billed. Such notices are now sent again, with their first dates.
- **Reaching Kubernetes does not make a good leader.** One that reached no root kept the Lease while a healthy one stood by. Giving it up on a timer would make two take turns through every outage of the roots. So a process competes only while some root answers it.
- **An event from a watch need not be new.** A resumed watch first replays what it missed, and a deletion in that was dated on arrival: 69 s billed for 46. And a watch with no events did not count as heard, so a vanished pod lost 16 s. An open watch now counts as current after 2 s, for as long as the Lease's calls are answered.
- **The real test failed 3 of 10 times while its processes were stalled at random,** each time by 0.3 to 0.65 s of the node. An agent that misses over 250 ms of readings reports a gap, and the test looked only at energy. It now accepts up to 2 s that the bill itself shows as a gap. In 20 more runs, each shortfall was just such a gap.

## Two at once

| option | verdict |
|---|---|
| both send everything | Not built. The slower would start a job again after the faster had ended it, and the roots cannot order two watches |
| client-go's election | Built, in "Take client-go's whole clientset and its leader election". It needs the whole clientset: 423 of Kubernetes' packages against 100, and a first `go vet` of 9 CPU-minutes. It also does not say when a term ends |
| the Lease, held directly | Chosen, in 70 lines. The term's end is each change's deadline, so the roots refuse a leader that wakes from a pause |

A new leader lists the pods again, since its watch may be behind what the last one said. So at 20,000 pods a takeover took 10 to 16 s, of which the Lease is about 7.

Finalizers would keep each deleted pod until it was billed. They were not built: a dead connector would then hold up every deletion.

## Scale

`BenchmarkScale` ran on 20 cores of a Xeon that other work kept at a load of 50 to 170. A wait runs from the API server's answer to the kubelet until a read of the roots shows the node.

| a job's notices | p50 | p99 | longest | most memory |
|---|---|---|---|---|
| always 100 ms apart | 66, 74, 66 ms | 135, 277, 123 ms | 458, 617, 446 ms | 121, 112, 119 MB |
| the first eight at once | 14, 22, 11 ms | 169, 398, 56 ms | 563, 765, 86 ms | 121, 115, 120 MB |

Two of the six runs missed 200 ms at p99, and both were at the highest loads. No quiet machine was tried, so the slow tail has not been traced to any one process.

Pods are cut down to under 1 kB as each page of 500 arrives.

## Pods that no connector saw

A pod that starts and is deleted while no connector watches leaves the same list behind as one that never ran. With the only connector down for 50 s, a rolling Deployment paid for 237 node-seconds of 364, and its neighbour for 1,792 of 1,676.

| option | verdict |
|---|---|
| a gap for every shared node after every outage | Not built. It would throw away far more time that is right |
| Events, which outlast a pod by an hour | They have no share, and no end for a pod that completes, and a kubelet drops some. So they can only [mark a gap](bugs/bills/unseen-pod-is-paid-by-its-neighbour.md) where the replay fails |
| **a watch from the version in the bookmark** | Chosen. The API server replays what it still has, and a deletion carries the pod's last state |

I had written that no connector could know of such pods, and overlooked the replay. With two outages of 40 s in which ended pods are deleted, 36 bills were within 0.72%. `TestAPodThatComesAndGoesWhileNoConnectorRunsIsBilled` has a real API server.
The bookmark's version is one round old, so that the roots have been told of every change before it. Nothing marks a replay's end, so on a quiet cluster a restarted connector's first list is 2 s later.

**What is left.** The API server keeps at least 75 s of changes, and none over its own restart. After a longer outage only an Event shows such a pod. Without one its neighbours pay for it, and the connector logs the period. Two connectors make that rare, since the one that stands by watches too.

## A state that lasts an instant

A service that replaced a pod ten times a second paid for 200.0 to 203.5 node-seconds of 199.4. I had seen the lowest of those and taken it for rounding.
A notice could go between one pod's start and the other's end, and the job's next one had to wait 100 ms. So five nodes stood for four, and never three for four.
Each notice now waits 5 ms before it reads its job, and twelve runs all gave 199.4. The figures for scale are from before that wait.
