# Rebuilt roots lease the first cap if nothing remembers the cluster (open)

**Found by** a model, by reading [an earlier fix](rebuild-after-power-cut-raises-cap.md). It was then shown on real processes.

**How it shows.** The cap is lowered from 190 kW to 100 kW. Every machine is installed again from the safe copy, and the roots get a plain `--create`. The nodes get 190 kW (`rebuild-with-no-caches-raises-cap`).
The same happens if the caches are kept and all keys are new (`rebuild-with-new-keys-raises-cap`).

**Why no fix is possible.** A process goes by its files, its flags, its messages and the time. Take a second site that ran `init` on the same day, and first installs its machines on the day of the rebuild.
Both have the same files and flags at the same time, and so the same messages. The second must lease the file's cap, so the first does too.

| Way around that | Why it fails |
|---|---|
| Tell a copy of the directory by its inodes, as for [tokens](../access/safe-copy-revives-admin.md) | On the first day every root's directory is a copy too |
| Distrust a file above some age | A rebuild within that age still passes, and the script's takes 15 s |
| Have the first start change the safe copy | No process can reach it |
| Make every new cluster wait for `confirm` | It holds the cap, but every documented first start would leave the nodes at their floors |
| For new keys: believe the caches from the old ones | That equals a new `init` after a trial on the same machines, which is a first start too |

None of these was built.

**What avoids it.** `--create --accept-loss` or a restore, as the manual says.
