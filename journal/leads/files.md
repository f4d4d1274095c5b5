# Files as people save them

Each kind of file that users write was saved again in 10 to 74 ways, as Windows, spreadsheets and hand edits do, and read by the product.

| File | Variants | Outcome |
|---|---|---|
| `cluster.yaml`, `sign-in.yaml`, `redfish.yaml`, `meters.yaml`, `partitions.yaml`, a scenario | 26 to 32 each | The same result, or a refusal with its line and cause |
| Circuits' spreadsheet | 62 | Likewise, but for one. `1.480` under a header in kW is 1.48 kW, and not 1,480. That errs low, and the floors refused it |
| Logs of jobs, for `lab import` and `plan`; power; a trace | 11 to 74 each | The same result, or a refusal with its line and cause. Dates with slashes are always refused |
| A token, `ca.pem` | 10, 11 | The same result. A certificate with only CR between its lines is refused |

A meter's `ca_file` was the one file that was read with no look at a byte-order mark, which a reading of the code showed. `TestAnAuthorityThatWindowsHasSavedIsRead` has the fix.
Three more were fixed: a trace's time with a space before its unit was refused, so was a client's secret that looks like a number, and the error for a comment in Latin-1 did not say to save the file as UTF-8.
Loads and nodes have no tables of their own.
