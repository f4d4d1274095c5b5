# A site held elections for a cut that no root could mend

**Found by** an independent test of halls, by a model (`one-way-cut-blames-site-roots`). It changed its leader twice every 30 s, and called two sound roots slow.

**Cause.** A follower that heard a hall's complaint took itself for a better leader, with no sign that the hall would hear it.

**Fix.** A complaint says whether the receiver's [pongs](hall-leader-cut-from-site-stays.md) arrive, and counts only if they do.

**Test.** `TestNoLeaderHandsOverForACutThatNoRootCanMend`.
