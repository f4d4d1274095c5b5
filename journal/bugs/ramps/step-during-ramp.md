# During a ramp, `cap lower` raised the machine and `cap raise` dropped it

**Found by** a trial of others' leads and an independent test of the page, both by models.

**How it showed.** On a slow rise from 100 to 190 kW, `cap lower 10kW --ramp 600kW/min` took the machine up to 180. On a slow fall from 160 to 100, `cap raise 5kW`
dropped it to 105 at once. The page gave a falling cap's old value as current, so a figure under that ended the ramp and raised power.

**Cause.** Only the state knew where a ramp had got to. The commands counted from its end, and the page showed its higher end.

**Fix.** `Machine.CapNow` gives that figure to the ramp itself, the API, a note on previews, the commands and the page. A lowering counts from the lowest point
that the ramp has yet to pass. A raise moves the ramp's end and keeps its rate.

**Tests.** `operate/ramps.txtar`, and `TestACapOnARampIsShownWhereItHasGotTo` in a browser.

**Cost.** `cap raise` no longer ends a ramp; `cap set` does. Against roots that lack the new fields, the commands count as they used to.

An independent test of this fix, by a model, found the mirror case: `cap lower --ramp` with a slower rate slowed the whole of a fall that was under way. It now keeps the faster rate (`faults/ramps/lower-slows-fall.sh`, `operate/ramps.txtar`).
