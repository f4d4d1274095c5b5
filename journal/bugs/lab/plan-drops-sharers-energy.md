# A plan left out the energy of jobs that shared a node

**Found by** an independent test, by a model. Four jobs shared each node of 2.4 kW, and each had a quarter of its energy. The nodes drew 600 W in the plan, so a cap that costs 15% of the work cost nothing.

**Cause.** A shared node counted for its first job, with that job's figure. That is right for Slurm, which gives each job the whole node's energy.

**Options.** Always adding the figures counts Slurm's node four times. The numbers cannot tell: four equal figures are four equal shares, or one node's draw four times.

**Fix.** The column's name says which it is. Shares are added to the job that counts for the node in that time. A name that says neither is refused, if the two readings differ by over 3%.

**Test.** `TestASharedNodeDrawsWhatItsColumnSays`; on the program `plan-drops-sharers-energy`.
