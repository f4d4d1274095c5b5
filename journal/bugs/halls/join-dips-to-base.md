# A joining cluster dipped to its base, and its dry run said that no job would lose power

**Cause.** The cluster committed its base as soon as the site named it, and asked for a loan only once it fitted that base. The dry run knew nothing of joining.

**Fix.** It now asks for what it wants above the offered base while only its own cap binds it. It commits the base once the loan has reached its share, or after one `RootTerm`.
That is safe, since the joining is enforced only once the leases fit the base and the loan. On real processes a join takes about 0.5 s, and goes from 189 kW straight to its share.
`TestAJoiningHallGoesStraightToItsShare` checks three kinds of device.

The cluster cannot know its share beforehand, so the dry run now says that the site decides it.
