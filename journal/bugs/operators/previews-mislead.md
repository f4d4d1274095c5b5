# Previews said that nobody loses, or promised watts that were set aside

**Found by** an independent test of the clients, by a model.

| how it showed | cause | fix |
|---|---|---|
| A job was promised 100.5 kW and got 77.7 (`preview-ignores-overdraw`) | The model shared the cap as if every device obeyed | It sets aside what the roots do, under the cap and each circuit |
| `job priority 50 high --dry-run` moved nothing for `50+0` and `50+1`, and `why 50` found no job (`het-priority-preview`) | Only the state knew of parts | Both use `state.JobsCalled` |
| A meter's dry run said that no job would lose power (`narrow-preview-says-nobody`) | An empty list meant both "none" and "not for you" | The preview has `hidden` |

**Tests:** `TestAPreviewLeavesRoomForDevicesThatIgnoreTheirGrants`, `TestAHeterogeneousJobsIDCoversItsParts`, `TestANarrowTokensPreviewSaysThatItHidesJobs`.

**Cost.** None.
