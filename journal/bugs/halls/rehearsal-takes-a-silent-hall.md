# A confirmed rehearsal took the place of a silent hall

**Found by** a model, by reading [an earlier fix](rehearsal-deposes-live-hall.md). It was then shown on real processes (`rehearsal-takes-a-silent-hall`).

**How it showed.** The hall's roots were paused for 15 s. The site followed the rehearsal, and the hall stayed at its base until it joined again.

**Cause.** Only the hall's silence told a restore from a rehearsal.

**Fix.** The site goes by the rule that agents have: a true restore keeps one of the roots. A hall's pings carry checksums of its roots' addresses, which the site saves. A copy with none of them must run `site join`.

**What the first fix missed.** An independent test, by a model, had the rehearsal heard before its ping by a new leader (`site-restart-admits-a-left-halls-rehearsal`), and first of all by a restored site (`restored-site-prefers-a-rehearsal`). Any leader with no base now waits for its ping, for up to 1.8 s.

**Options that lost.** Going back to the earlier leader once the later falls silent would let replaced roots return with an old cap. Letting the copy compare its roots with its backup's would pass a rehearsal on retired machines.

**Cost.** A hall that is restored on all new machines stays at its floors until it joins again, as `status` says at both levels. A rehearsal that runs 0.4.0 sends no pings, and is not told apart.

**Tests.** `TestSiteFollowsAHallsRestoreOnOtherRootsOnlyOnceThatJoins`, `TestARestoredSiteFollowsNoRehearsalThatItHearsFirst`, and `hall-restored-on-new-roots`.
