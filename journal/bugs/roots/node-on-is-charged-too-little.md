# Charging `node on` for waiting jobs made it fail

**Suspected** by an independent reading of the roots' code, by a model. Each `node on` looks up the nodes of all jobs that wait for nodes. With 1,000 such jobs that takes 7 ms, which nobody is charged for, so hundreds at once might hold up the leader. That has never been seen.

**A fix that was undone** counted those nodes as the request's work. An independent test of it, by a model, found that with one job of 9,600 nodes only five calls passed in a second, and 148 of 300 failed (`waiting-job-throttles-node-on`). Slurm marks such nodes down, which is worse.
