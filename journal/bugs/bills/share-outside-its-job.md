# A share on a node outside its job was taken

**Found by** a model that used the API as a scheduler's author would.

**Cause.** Only the count of the shares' nodes was checked. The node that was meant got the job's other share, or none, and so was billed wrongly.

**Fix.** A start, a list and dates are refused, with the node's name. The check comes once the request has paid for its nodes, since a short body can name millions, and before other halls' nodes are left out.

**Test.** `TestAShareMustBeOnItsJobsNodes`.
