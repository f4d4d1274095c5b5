# A cancelled array with a long list of tasks failed every reconciliation

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** With `SLURM_BITSTR_LEN=0` in the environment, a pending array with sparse tasks was cancelled. Its id was longer than the API takes, so every list was refused until Slurm forgot the job.

**Cause.** The line of tasks that never started was sent as a job that had ended.

**Fix.** A line that names several tasks is left out, since Slurm gives each task a line of its own as it starts.

**Tests.** `TestTasksThatNeverStartedAreNotListedAsEnded` and `faults/slurm/long-array-blocks-lists.sh`.

**Cost.** None.
