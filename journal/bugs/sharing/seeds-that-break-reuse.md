# Seeds that break `reuse`, by cause (open)

**Found by** a sweep of the simulator's seeds 9400000 to 9439999.

**How it showed.** 159 seeds failed. In 96 a revision was not enforced, which comes of devices on trial (`trial-strands-watts`). These are the other 63.

Each was played again with `estimate/` of 0.4.0, and 46 fail with that too. A star marks the 17 that do not. Any change of a setting's timing
redraws the rest of a seed's story, so a star does not show that the estimator is at fault, and later commits may not repeat these seeds.

| Cause | How it is known | Seeds |
|---|---|---|
| A mended device is on trial, and keeps its range from the others (`trial-strands-watts`) | The failure names a node on trial | 9400400 9403225 9403475\* 9404651 9406000 9406676\* 9407116 9407876 9407921 9408755 9409841 9410085\* 9412930 9413916 9415306 9416075 9416335 9417116 9417156 9419350 9420520 9420791 9425960\* 9426380\* 9426525 9427146\* 9428276 9428731 9429056 9429320 9432526 9433100 9434835 9436121\* 9436295 9437105 9438015 9439575 |
| Most likely the same | A device had just obeyed again. They passed on the build that names trials | 9404600 9409602\* 9426265 9437451 |
| A node's higher floor is saved, but the node is still on its old one. The check counts the difference as owed | The check's own figures. Why each raise waits was not traced | 9403121 9411026 9411281 9412549 9423772 9425287 |
| Watts are granted to a node whose device stays at its floor | The failure's list of settings | 9410714\* 9424147 |
| On a few nodes with sensors 2% off and read once a second, the margins leave 48 to 160 W unused | Settings against demands | 9414094\* 9419826 9430809\* |
| A node with such an error and a window of a second is found too slowly, or held 10% under its demand (as in `lone-rise-on-a-noisy-sensor`) | Its settings | 9434697 9437820\* |
| A root has not caught up after 10 s | The message | 9421369\* |
| Not traced. All but the last passed after [a change of room](leaps-outlast-their-evidence.md) | | 9401355\* 9411429 9426969 9433519\* 9435436\* 9437653\* 9437523 |

So about two thirds come of trials, and five are known to come of the estimator, all on poor sensors. No fix was tried for these seeds.

**Test.** `simulate seeds --first 9400000 --count 40000 --failures 1000`.
