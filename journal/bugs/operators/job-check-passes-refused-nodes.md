# `job check` passed nodes that could not be switched on

Found by a model, in a review of operators' commands.

**How it showed.** Under a cap with no room for their floors, `node on` refused five nodes, and `job check` said that a job would fit on them.

**Cause.** Its model gave every node its floor, whatever the limits.

**Fix.** It asks the state what `node on` would get. If that is a refusal, the job does not fit, and the answer gives the reason.

**Test.** `TestAJobDoesNotFitOnNodesThatCannotBeSwitchedOn`.

**Cost.** A check that names nodes which are off costs the leader a dry run.
