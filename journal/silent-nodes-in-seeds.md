# What may a seed excuse when nodes hang, or are made of parts?

## The 5 s of a lowering

**Problem.** Once any node with a hold had hung, the checker gave every later lowering all the time that it wanted. So did one node that kept its setting. The promise is narrower:
a lowering has its 5 s if the silent nodes' settings and the others' floors fit it.

**Design.** A node with a hold is *silent* while it hangs, overstays, or keeps a setting that no unexpired grant backs. Grants with no deadline still carry the one that they would have had, so the
checker needs no model of the network. While silent nodes leave no room, the lowering's 5 s begin anew. A lowering whose time is over gets no more.

| "The others' floors" were taken as | Seeds that failed | Why that was wrong |
|---|---|---|
| Those of machines that are counted | 1 of 600 | A machine came to be counted after the time was over |
| Those of running machines | 5 of 1,500 | The floor of one that is powered down stays reserved |
| All that are reserved | 1 of 700 | A higher floor had been saved before the lowering, and was reserved during it |
| **All that are reserved or saved** | 0 of 3,000 | |

**What it uncovered.** Only the sharing cut other nodes for a silent node's sake. The kernels fitted *offers* to a limit, and relied on leases to run out. So in seed 400000001049, with the sharing
told nonsense, a node that refused its cut kept the settings above a lower cap after 5 s. The lowering was not called enforced.

**Fix.** Each kernel now fits the other offers around the watts that it knows it cannot cut, and the checker has no excuse for that case.

| Kernel | Takes as stuck | Why |
|---|---|---|
| A manager's | What a node still holds of a lease that has run out, while the limit does not fit | One rule covers a silent node and one that refuses its cut, and needs no new state |
| The root's | In an enclave with holds: what its summary calls stuck, or all that it holds if it is silent | Waiting a term of its own would leave none of the 5 s. A wrong word can only bring cuts |

A summary's stuck watts used to be the sharing's alone, and with no passes they stayed at zero: the other enclave kept 548 W where 100 W were left. They are now at least the kernel's.
Seeds that garble summaries therefore add nonsense to that field, and no longer replace it. A second field would have kept the two apart, at the price of a change of the messages.

Later changes had moved seed 400000001049, and 3,000 seeds of holds passed without the excuse *before* the fix. So `TestTheKernelsAloneCutTheOthersForASilentNode` is the evidence. After the fix
the same seeds break no promise of safety, and 400000000809 misses `reuse`, 14 s after its faults have ended. That was not traced.

**What is left.** With no sharing, a node is found stuck only when its lease ends, up to 2.8 s after its cut. If the cuts for its sake meet a second node that refuses, those take as long again. [That wait is shorter now](lowering-in-doubt.md#a-second-fault).

### A manager that speaks and does not hear

Seed 450000000313 then passed the cap by 4 W at the 5 s; the excuse had covered it by chance. Most roots die 1.4 s after the lowering, and the first guess was that the promise needed a word on that. It did not.
One manager's summaries arrived while every offer to it was lost, so it was not silent, and it called stuck only its hung node's 355 W of 708. The root waited for its answer for all of those 1.4 s, and left the other enclave 109 W where 105 W were free.

An enclave with holds now counts with all that it holds once its summaries have shown no newer offer for 250 ms, while one has news. That includes silence, so it is still one rule.
Counting from the cut itself would have taken every far manager for deaf. With 400 ms between the lowering and the roots' death, the directed test is 948 W over without the fix.

Roots that die before they can know of stuck watts still left a lowering unmet, [until offers told of it](lowering-in-doubt.md).

1,500 fresh seeds of holds then broke the cap twice, for two other reasons.

| Seed | Cause | Fix |
|---|---|---|
| 400020100885, by 18 W | The stuck watts alone passed the cap, so no offer had anything movable, and none was cut. One enclave's then came free, and its manager granted them again before the root knew | While stuck watts alone pass a limit, what a summary calls stuck is taken out of the offer. Doing so for all that a deaf enclave holds would send a machine to its floors at an election during a lowering |
| 400020100679, by 167 W; later changes have moved it | The leader was behind its log for most of the 5 s, and only renewed | It makes these cuts then too. Hearing of stuck watts meanwhile, and the cut for a hall's loan, came later |

### The hall's cut

A test of the hall's own cut found a fault in it. A new leader that has yet to hear its site takes the sum of its offers as its room. If an enclave with a hold owed a cut, each step took those watts from the others anew:
50 W owed cost another enclave 250 W in five steps. The hall now cuts for stuck watts only against a room that does not follow its offers.

## A kept setting in a recovery

The checker lets no grant raise anything while a recovery waits, and took any floor above the announced one for a raise. In seed 400883001767 a node kept 1,500 W through a restore, which the roots
reserved as its floor. An operator then asked for a higher floor still, and the node was granted a floor of 1,500 W: its setting did not move. A floor may now reach the setting that the device keeps at that moment, and no further.

## Parts

**Problem.** Seeds modelled what a guard shows its agent, and the guard's tests had no cluster. Nothing checked that the ledger covers a part that took a raise which never read back.

**Design.** Seeds from 480 billion put the production guard between each agent and two to four parts, which boot uncapped and whose limits never expire. One part at a time refuses or ignores writes, cannot be
read back, answers late, or loses its sensor. The checker adds the parts' true limits and bounds to each node's potential, with no excuse for a faulty part.

Three early failures looked like a guard that admits a new agent too soon. They were the checker's: it charged a pending floor to the enclave's line, or named the wrong enclave.
Three later ones were its too, in 2,300 seeds. A write in a call that hangs did not make its node silent, and the excuse for a wrong `node off` ended before the parts had fallen. The ledger now has to cover such a write from its start.

About 1 in 50 of these seeds misses `reuse`. In the one that was traced, 480000010197 at 97813199, the guard was right. While it moved watts between parts, the node read 20 to 40 W under its
setting though throttled. The manager then kept its want there for 10 s, although nearly every reading was pinned.

A part whose limit is changed from outside, a guard that is killed, and a meter are left to the guard's own tests.
