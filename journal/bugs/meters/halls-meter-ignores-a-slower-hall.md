# A hall's meter ignored a slower hall

**Who found it.** An independent test of meters, by a model.

**How it showed.** An idle hall's chillers rose within their terms. The site's feed was a whole rise over its cap for 10 s of every 21.

**Cause.** The margin lasted for a cut of the hall's own nodes, but the cut fell on another hall, whose devices took 30 s.

**Fix.** If a hall's base cannot pay for its loads at their fallbacks, its site tells it the site's time for a lowering. The hall's log keeps that, and its readers use it, with 1 s for the way.

**Test.** `TestAHallsReaderWaitsForTheHallsThatItsLoadMayCut`, and `halls-meter-ignores-a-slower-hall`.

**Cost.** Such a hall's margin may have one more rise for each 20 s. Both the site and the hall need format 7.
