# A restored job was billed on if its agents had restarted

Found by an independent test of the jobs' records, by a model.

A job that ran during a backup and ended afterwards was billed up to the first list after the restore: 49 s for 10.
A tally that named no previous job was taken to show that the job had run on, but every new agent sends such a tally.

Now only a tally that began before the restore, or the scheduler, shows that. At first that left out the scheduler's
end notice, which [cost a job that did run on its bill](revived-end-unbilled.md).

`TestAnAgentThatRestartedDoesNotShowThatARestoredJobRanOn` and `faults/bills/restore-after-reboot-bills.sh` show it.
