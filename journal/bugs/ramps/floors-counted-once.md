# A change of floors moved the draw under a ramp

**Found by** 2 of the first 20,000 ramp seeds. Writing them as scripts showed two more causes, and 18,000 new seeds another two.

The ramp's allowance is for the watts above the floors, so managers tell the root by how much each change of a floor moves it. Nothing made that happen exactly once.
The figures are from the scripts in `rampfloors_test.go`, on four nodes.

| Case | The draw | Cause | Fix |
|---|---|---|---|
| Floors rise while a takeover has cut their nodes for a moment (seed 6982) | +0.35 to 0.55 kW | The floor was measured against the node's setting at that instant | It is measured against what the node's sensor has shown that it uses |
| A manager grants lower floors, cannot reach the roots, and is replaced (seed 10403) | -1.2 kW | The successor took a granted floor to be counted | Each offer says up to which roster the root has counted floors, and an agent tells a new manager its former floor |
| A manager tells the root, cannot reach its nodes, and is replaced | +0.7 kW or more | The successor took a floor that was not granted to be uncounted | The same |
| Lower floors take a while to be granted or to settle | +0.35 to 0.7 kW | Other nodes got the uncovered watts while the old floor still gave them to its node | They stay outside the sharing, for that node alone, until it has acknowledged the floor |
| A node's floor falls while it moves in a takeover (seed 7719) | +0.77 kW | The successor counted the change and released the node before it could grant anything, so the next enclave counted it too | Under a ramp, a node that is served leaves only once it has been sent its floor |
| Floors rise on the nodes of an enclave that is being merged (seed 15972) | +1.46 kW | The root took off at most the enclave's offer, which leaves out leaving nodes | It counts their watts too |

**A wrong guess.** The third case still rose by 0.7 kW once it was counted only once. That was the fourth, which hid behind it.

**Weighed, and not built.**

| Design | Why not |
|---|---|
| Grant a floor only after the root has confirmed the summary that counts it | Mends the second case and not the third, and makes a lease wait for a policy |
| The root counts floors from its own log | That is exactly once, but only a manager knows which nodes are idle. Its correction would be a difference too, and a lost one would be a jump |
| Managers report, as whole state, what their nodes draw within their floors | Moves, silence and sensors' noise all change that sum, and each would move the allowance |

## When the leader is replaced too

A new leader did not know what the last one had counted, so a new manager guessed. A script changes two floors, and kills both 0 to 250 ms later. It does so on three
devices, with the manager cut from the roots, from its nodes or from neither, and with or without stalled disks: 324 cases. Each row adds one change:

| Change | Cases in which the draw moved |
|---|---|
| None | 216: half rose by up to 1.4 kW, and half fell |
| Each entry says, beside the allowance, which roster and which of each manager's sums that has counted. Managers get no allowance that is ahead of the log | 54 |
| A successor no longer takes a higher floor to have lowered its node's draw | 18, all on `bmc` |
| A claim that still counts headroom above the former floor is not granted above the new one | 2 |
| A node whose floor has risen asks for no more until the root has taken its enclave's unused offer away | 0 |

Logging the roster alone would not do. A new leader prefers a manager's copy of the allowance if that is newer, and the copy could count a change that the log did not.
Until every root has format 4, the log has no counts and the successor still guesses.
