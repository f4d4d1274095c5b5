# A stale copy of a guest took its host's time

**Found by** billing seed 950000331.

**How it showed.** After a restore, a host's right bill was corrected into one that lacked 0.9 s on seven nodes, a fifth of its own time. The gap was shown, and nobody was overcharged.

**Cause.** The guest's end notice was lost, so a kept file had a copy of it as running 7 s after its end. Once a list had dated that end, the host gave way to the copy for those 7 s, although nobody is billed by such a copy.

**Fix.** A copy of a running run takes nothing after an end that the book knows. A guessed end does not count, since the guest may have run on. Only the leader's proposals change, so logs replay as before.

**Left.** Time that was given up before the end became known stays a gap. That lies within the time that the restore lost.

**Test.** `TestACopyOfARunningGuestTakesNothingAfterItsKnownEnd`, which had a gap of 6 s for 2 s. The checker is unchanged.
