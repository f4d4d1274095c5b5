# Meters and their readers

## All entries

- [`meter check` understated one feed's overload](check-understates-overload.md)
- [A dead PDU passed for a live feed through Prometheus](dead-pdu-in-prometheus.md)
- [Two mistakes in a file of feeds went unnoticed](feeds-that-show-nothing.md)
- [A value from before a silence was taken for new](frozen-after-a-silence.md)
- [A hall's meter ignored a slower hall](halls-meter-ignores-a-slower-hall.md)
- [An idle meter's margin counted as draw](idle-steady-meter.md)
- [600 circuits locked up the site's Prometheus](many-meters-lock-up-prometheus.md)
- [Thousands of PDUs used up the machine's ports](many-pdus-run-out-of-ports.md)
- [A meter under its own nodes was believed](meter-under-its-nodes.md)
- [Prometheus replayed old readings after its clock was set back](prometheus-set-back.md)
- [A rack's proof kept its old other loads](racks-proof-keeps-old-loads.md)
- [A raise left out the supplies' losses](raise-leaves-out-the-overhead.md)
- [A renamed circuit lost its feeds](renamed-circuit.md)
- [A restore forgot the meter's readings since the backup](restore-forgets-the-peak.md)
- [A scrape was taken for a mean over the scrape interval](scrape-taken-for-a-mean.md)
- [A second reader undid the wait after a brief loss of a feed](second-reader-undoes-a-loss.md)
- [A site counted a hall's margin as draw](site-counts-a-halls-margin.md)
- [A slow meter spoiled the proof of a limit that was kept](slow-meter-spoils-a-proof.md)
- [A steady meter's repeat was dated late](steady-repeat-dated-late.md)
- [`meter check` passed a meter far under its nodes](check-fooled-by-silence.md)
- [An exporter whose clock was ahead was never read](exporter-ahead.md)
- [A mended meter stayed in doubt](mended-meter-stays-in-doubt.md)
- [Rising loads passed for the repair of a meter](rising-loads-pardon-a-meter.md)
- [A scrape was taken for a reading that had just ended](scrape-of-an-old-reading.md)
- [A restarted reader believed a meter that had been caught](restart-forgets-a-caught-meter.md)
- [A dead source whose last sample was dated ahead passed for live](dead-source-dated-ahead.md)
- [A rack's load chased its own swings](rack-chases-its-own-swings.md)
- [A reader on a new machine believed a meter that another had caught](new-reader-believes-a-caught-meter.md)
- [Swings hid that a slow meter read under its nodes](swings-hide-a-slow-meter-under-its-nodes.md)
- [Silent nodes pardoned a broken meter](silent-nodes-pardon-a-meter.md)
- [A catch that came through the roots was misdated, or came back](shared-catches-are-misdated.md)
- [An old fault, or a silence, pardoned a broken meter](wrong-pardons.md)
- [An ended job pardoned a meter that missed whole nodes](ended-job-pardons-a-lost-input.md)
