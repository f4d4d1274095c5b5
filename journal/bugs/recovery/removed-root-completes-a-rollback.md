# A removed root completed a rollback (partly open)

**Found by** an independent test of recoveries, by a model.

**How it showed.** Two of five roots came back from old images, beside one that had been removed. They leased 198 kW under a saved cap of 150 kW, and overwrote the other three logs (`faults/recovery/removed-root-completes-a-rollback.sh`).

**Cause.** The three were all the members that their logs knew, so they went on in a later term.

**Fix.** A root takes a peer for foreign if that has gone on without a change of members that its own log shows to be committed. A leader serves no manager that knows a later list than it does. So the cap holds and the lowering survives, once an operator has emptied the old disks (`faults/recovery/rolled-back-founders-overwrite-nothing.sh`).

**Left.** The old three still lead and answer until then, so the first script fails. Their disks are byte for byte those of a plain power cut, after which they must go on. To recover unasked they would have to delete their own data, with any changes that they have since confirmed. A manager with no cache is still served.

**Tests.** `TestFoundersThatGoOnAloneOverwriteNoLaterMembersLog`.
