# Restores got quarantines wrong

**Found by** an independent test of quarantines, by a model. No release had these.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `restore-repeats-a-clearing` | 165 kW under an enforced 150 kW | The backup held a clearing that the agents had yet to hear, and it ended a later quarantine | A recovery forgets clearings, so an agent that missed one must be cleared again | `TestARecoveryRepeatsNoClearing` |
| `quarantine-stops-a-restored-sites-loans` | A restored site lent nothing to any hall | A hall did not settle until its loan covered its quarantine, and the site did not lend until all halls had settled | A hall that has joined, and raises no floor, settles with no loan. The site counts its quarantine anyway | `TestARestoredSiteLendsThoughAQuarantinePassesABase` |
