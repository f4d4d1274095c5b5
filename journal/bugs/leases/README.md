# Lessons: leases, floors and limits

- **Do not wait for an instant at which everything fits.** On a busy machine with slow devices it [never comes](floors-under-falling-ceilings.md). Each request should wait only for its own cuts and earlier ones.
- **Hearing a node does not show that the node hears you.** Nor does a short ping show that a long grant arrives ([entry](half-failed-managers.md)).
- **Pages that must all arrive together multiply loss.** At 30% loss, an offer of a dozen pages kept 512 nodes at their floors for 39 to 81% of the time ([entry](paged-offers-lose-leases.md)).
- **Count the round trips in a recovery against the lease.** Replacing a deaf manager took [ten trips to the roots](survey-waits-out-the-distance.md), which set the limit on their distance.
- **A check that was shortened to pass hid a real bug** ([entry](leases-lost-needlessly.md)).
- **A fix that frees watts can break the cap.** [One did](watts-kept-for-no-floor.md), by dropping a reserve that looked idle. Have such fixes tried by someone else.
