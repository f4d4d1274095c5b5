# A hall's previews did not know that its loads count at the site

**Found by** using a site of three halls by hand, just after a hall's loads began to come off its own nodes.

**How it showed.** `load set chiller 60kW --dry-run` said that no job would lose power, and the hall then went from 140 to 100 kW. With that load in place, `job check` promised 64 nodes 1.8 kW each.
The site said that no hall can be held under its base, while one was.

**Cause.** A hall's model of its site had the base and the rivals. It took a load only off the hall's own cap, which was far higher.

**Fix.** The model takes a change of the loads off what the site lends, and the rest off the base. A hall does not know the other halls' loads, or whether the site's meter already sees its own, so such a preview can be too dark.

**Tests.** `TestAHallsAnswersCountItsOwnLoadsAtTheSite`, and the script `hall-load-unseen-by-previews`.
