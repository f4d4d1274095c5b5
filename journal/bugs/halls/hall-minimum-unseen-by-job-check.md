# A hall's checks and previews did not know of its minimum

**Found by** using a site of three halls with minimums by hand.

**How it showed.** `job check` offered 1.5 kW a node to a job whose like had 2.3 kW on the devices. The script that keeps Slurm's jobs waiting would have closed the partition.

**Cause.** The site tells a hall its rivals' wants, with their minimums put first. The hall's model left its own wants in their usual places.

**Fix.** The model puts the hall's own minimum first, as its summaries do.

**Tests.** `TestAHallsAnswersFollowWhatTheSiteWouldLend`, and the script `hall-minimum-unseen-by-job-check`.
