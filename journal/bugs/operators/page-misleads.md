# The live page showed another run, and offered what a site lacks

Found by an independent test of the live page in a browser, by a model.

**How it showed.** A click on an earlier run opened the newest of its id, and a requeued job mixed one run's energy with all runs' throttling. A site's page offered a search and a ramp, called bases floors, kept its halls bright when stale, and lost their draw at 360 px. Its warning of devices named no hall. A time that summer time skips was accepted. Previews did not say that a later start shortens a limit, or why devices that disobey change nothing. Errors capitalised names.

**Cause.** The search passed on only an id. The styles listed the sections one by one, and missed the newer ones. The browser reads a skipped time without complaint.

**Fix.** The clicked run itself is shown. All sections turn grey. The page tries both of the zone's offsets. The two notes and the halls' names come from the roots, so the command line has them too.

**Test.** `answers_test.go` in `web` and in `overview`.

**Cost.** On a phone, the table of halls has only the state, the base and the draw.

An independent test of these fixes, by a model, found that a length in hours still ended a limit of whole days for good. It now sets each day's hours, as on the command line.
