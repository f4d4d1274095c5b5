# Time under a named limit was still blamed on the cap

**Found by** an independent test of the jobs' records, by a model.

| how it showed | cause | fix | script |
|---|---|---|---|
| After each root had been down for 30 s in turn, a job had 18 s "by the cap", which never bound | A limit got at most 13 s of any tally's news, and the cap got the rest | It gets all, if it was the tightest both before and after the silence | `rolling-reboot-blames-cap` |
| The time under a job's ninth and later limits went to the cap | A record names eight | The rest are summed as limits with no name | `ninth-limit-blamed-on-cap` |

**Test.** `TestALimitIsBlamedThroughARootsOutageAndBeyondThoseThatAreNamed`.

**Cost.** A root that was down while a limit was lifted and set again blames it for the time between. Another root's record then wins, unless all were down.
