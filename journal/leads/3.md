# Suspected bugs of halls

| Suspicion | Outcome |
|---|---|
| A hall's draw is clipped to its base and loan, which hides a brief or slight overdraw at the site | Only read; it is still so, as the manual says. The site's past is not clipped. Without the clip, `site-draw-counted-twice` passed 6 of 6 runs on `ideal` devices. It stays, since slow sensors were not tried, and a hall's row could pass its loan |
| The site reads its state while that is lent out | [Fixed earlier](../bugs/halls/site-reads-lent-out-state.md) |
| Only `--cap` watches a site's cap | Only read; it is still so, as the manual says |
| The manual lacks `power.token` | Fixed earlier |
| Restoring a hall that has left drops its tie | [Fixed](../bugs/halls/restored-hall-stays-watched.md) |
