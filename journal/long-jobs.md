# What do the networks do with jobs of real length?

They were trained on lessons of 24 to 90 s, and [broke `reuse`](bugs/sharing/long-job-slows-the-next.md) after longer jobs. They are now shown no past that is longer than a lesson.

All figures are simulated, one run a file. The machines have 80 nodes, in five jobs that are drawn as on `lockstep-day` and one that wants all that is left.
Each job runs for 200 s, and another then runs on its nodes for 120 s. Cells are `work_lost_pct`, and the mean and the highest `owed_job_pct`, over 20 files.

| After a job of over 30 s, a node keeps | `bmc` | `gpu` |
|---|---|---|
| Its length and its memory, as in 0.6.0 | 5.25; 2.56; 10.9 | 4.91; 2.06; 9.6 |
| Its memory, and a length of 25 s | 5.19; 1.80; 8.6 | 4.77; 1.70; 7.1 |
| Only a length of 25 s | 5.13; 1.41; 7.8 | 4.58; 1.29; 6.8 |
| **Neither** | 4.94; 0.88; 6.1 | 4.51; 0.84; 3.5 |

All rows but the first also cut the other times that the networks are told. Forgetting short jobs too broke `reuse` for a stream of them on `bmc`, so slow devices keep those.
On `inband`, a node forgets every job: eight days of 1,920 nodes then broke `reuse` in none, against two, and the highest debt of a job fell from 14.5% of its ranges to 0.9%.
