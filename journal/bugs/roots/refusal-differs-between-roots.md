# A refusal's text differed between roots

**Found by** an independent test of sites, by a model.

**How it showed.** Two jobs shared `n0002,n0001`. A minimum for one was refused, and the history named another node once a root that had started from a snapshot led (`refusal-differs-between-roots`).

**Cause.** The refusal named the first clash in `Job.Named`. The log has a job's nodes as they were written, and a snapshot has them by enclave. That list also keeps nodes that the job has lost, which a snapshot drops, and the test for a maximum over watched nodes read those too.

**Fix.** From format 7 on, whatever is stored goes by `seatsOf`, which has only the job's present nodes, by name.

**Tests.** `onestate_test.go` in `root/state`.

**Cost.** One sort of a job's nodes for each change of its range. Refusals that were saved before the switch keep the text that each root gave them.
