# The preview of a repeated start showed losses

**Found by** an independent test of the clients, by a model, as a lead.

**How it showed.** The dry run of a start that named a running job on the same nodes said that another job would lose 4%. The start itself changed nothing.

**Cause.** The preview took every started node to want its maximum, as managers do for a new run. A repeat is the same run, and they see no start.

**Fix.** The preview of a repeat changes only the priority (`repeatedRun`).

**Test.** `TestARepeatedStartsPreviewAssumesNoNewDemand`, seen to fail.

**Cost.** None.
