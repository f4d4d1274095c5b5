# Lessons: ramps

- **A ramp makes every brief mistake last.** Without one, a wrong cut costs 100 ms. With one it [costs minutes](ramp-in-seeds.md), so ramps exposed bugs all over the sharing.
- **Follow the draw, and not the bookkeeping.** Splits, new circuits and changed floors [looked like falls of demand](ramp-mistakes-bookkeeping.md). So did [the estimator's guesses](ramp-took-guesses-for-facts.md).
- **Track amounts, and not timers.** A timer that spared all falls after any change was restarted by a change of 1 W, and let 110 kW through ([entry](ramp-followed-shares.md)).
- **A command must count from where a ramp has got to.** Otherwise [`cap lower` raises the machine](step-during-ramp.md).
- **A cap is only an upper bound.** No controller can smooth [a dip that is over before a cut can land](first-dip.md).
- **A difference that two managers may each report needs a version.** A successor [cannot guess](floors-counted-once.md) what its predecessor has told the root.

## All entries

- [A falling cap began too high, or never ended](cap-fall-ends.md)
- [Nodes that never stopped moving kept watts on the ramp that nobody drew](ceaseless-moves-hide-a-fall.md)
- [Changes of a limit or the cap made a rising ceiling jump](changes-rewrite-a-rise.md)
- [An election dropped the watts of a floor that had just been lowered](election-drops-a-lowered-floor.md)
- [A successor evened nodes out while their floors fell](evening-out-under-a-falling-floor.md)
- [After an outage, a quarter of the headroom came back at once](fall-counted-after-its-cut.md)
- [The first cap after a recovery ignored its ramp](first-cap-ignores-ramp.md)
- [A job's first dip comes back at once](first-dip.md)
- [A change of floors moved the draw under a ramp](floors-counted-once.md)
- [Lower floors cost slow nodes watts under a ramp](floors-leave-transit-unread.md)
- [The note on a hasty ramp understated its jump](hasty-ramp-note-omits-the-lead.md)
- [Under a ramp, hung nodes with a hold sent the healthy ones to their floors](hold-under-ramp-floors-others.md)
- [Hung nodes that could not leave switched the ramp off](hung-leavers-switch-the-ramp-off.md)
- [Under a ramp, a moved job had to earn its watts again](moved-high-job-climbs-slowly.md)
- [Under a ramp, each move cost busy nodes the quarantines' reserves](one-move-takes-reserves-off-the-ramp.md)
- [An outage that ended one lease swung another enclave's nodes](outage-of-one-lease-swings-ramp.md)
- [Under a ramp, `keep` nodes dip when the roots return](ramp-cuts-keeping-nodes-at-return.md)
- [A ramp was called enforced over devices in quarantine](ramp-enforced-over-a-quarantine.md)
- [The ramp was jumped, and drained](ramp-followed-shares.md)
- [Harmless changes moved the draw under a ramp](ramp-in-seeds.md)
- [The ramp took bookkeeping for demand](ramp-mistakes-bookkeeping.md)
- [A healthy ramp paged an operator](ramp-pages.md)
- [A ramp was called enforced over devices that ignore their grants](ramp-skips-sensors.md)
- [The ramp took guesses for facts](ramp-took-guesses-for-facts.md)
- [A ramp wore a steady parallel job down (open in part)](ramp-wears-a-steady-parallel-job-down.md)
- [One wrong clock undid a ramp, or finished it at once](ramps-under-wrong-clocks.md)
- [A removal's rise began too early, or needed a third removal](removal-and-its-rise.md)
- [Under a ramp, held nodes that came back floored their neighbours](returning-held-nodes-floor-others.md)
- [Silent, moved and fallen nodes swung a ramp](returning-nodes-swing-ramp.md)
- [Two gaps in the fix that keeps rises and baselines](rise-keeps-a-name.md)
- [A cut was taken off the wrong figure](share-of-the-wrong-baseline.md)
- [Dips shorter than a sensor's window swing past a band (open)](short-dips-swing-past-band.md)
- [A silent node's draw passed for a dip under a band](silence-passes-for-a-dip.md)
- [Under a falling cap, one silent BMC wore all the others](silent-bmc-wears-the-rest.md)
- [During a ramp, `cap lower` raised the machine and `cap raise` dropped it](step-during-ramp.md)
- [A new manager took a cap's cut for a dip](takeover-slows-a-steady-job.md)
- [A takeover spent watts that had left the ramp](takeover-spends-held-watts.md)
- [One move after another hid a fall from the ramp](transits-hide-a-fall.md)
- [Unseen lapses, unheard enclaves and margins broke a ramp](unseen-lapses-and-margins.md)
