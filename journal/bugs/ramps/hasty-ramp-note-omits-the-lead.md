# The note on a hasty ramp understated its jump

**Found by** using a site with nodes on BMCs by hand.

**How it showed.** `limit add --ramp` said that the ceiling would fall at once from 440 to 428 kW, and it fell to 402 kW. With 15 s more notice it fell to 432 kW, and there was no note.

**Cause.** A limit is applied 8 s and the devices' `settle` early. The note asked for the ramp's value now.

**Fix.** It asks over the same window as the ceiling.

**Tests.** `TestAHastyRampsNoteGivesTheCeilingThatFollows`.
