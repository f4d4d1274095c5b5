# No operator could end some holds

**Found by** an independent test of the real programs, by a model.

**How it showed.** After a restore, a node that had been replaced stayed at its floor with 4.3 kW reserved. The removal of a node whose stolen key kept sending never ended. Both forms of `node off` were refused.

**Cause.** Only a plain `node off` ended a hold, and any agent under the name refuses that. `--spare` never covered the machine that has the lease.

**Fix.** In format 5, `--spare` also covers a machine that is losing the lease: one whose successor waits for it, or one that is removed and has no valid key. The first must leave its probes unanswered while the successor answers. An earlier announcement of the successor will not do, since the operator may have just powered that one down beside a machine that only hangs.

**Tests.** `successors_test.go` in the simulator; scripts `restore-strands-replaced-real-node` and `revoked-real-node-cannot-be-dropped`.
