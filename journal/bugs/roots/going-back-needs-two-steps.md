# Going back to 0.3.0 passed the cap, or could not start

**Found by** an independent test of upgrades, by a model.

**How it showed.** Devices with `keep` stayed at 338 kW under 280 kW (`faults/roots/going-back-leaves-kept-settings.sh`). After an exchange of roots, 0.3.0 refused the cluster file (`faults/roots/going-back-cannot-read-roots.sh`).

**Cause.** 0.3.0 knows neither settings with no deadline nor empty places, and the manual's steps left both behind.

**Fix.** The steps now end the holds and renumber the roots.

**Left.** The first two scripts skip the steps, and still fail, since 0.3.0 cannot be changed. A device's file that it read as expired would mislead every other reader too. A file with no empty place would renumber running roots.

**Tests.** `faults/roots/going-back-by-the-manual.sh` takes both cases through those steps.
