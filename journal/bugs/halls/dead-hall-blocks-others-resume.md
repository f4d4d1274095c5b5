# One dead hall kept every hall's nodes from booting

**Found by** an independent test of halls, by a model (`dead-hall-blocks-others-resume`). `slurm on` said that nothing was changed, though the sound hall had switched its nodes on.

**Cause.** The errors of all halls were joined, each worded as if it were alone.

**Fix.** A hall is given up, with no error, once the others are known to have all the nodes. Otherwise the error says if any hall has saved a change.

**Cost.** One more list of nodes from each hall.

**Test.** `TestAHallThatHangsFailsOnlyNodesThatMayBeItsOwn`.
