# Lessons: the word "enforced"

- **Success must not be the default.** "Enforced" first meant that nothing was known against a change, so refused, lost and undone changes all got the word
  ([1](outcome-without-evidence.md), [2](lost-revision-enforced.md), [3](undone-change-enforced.md)).
- **An acknowledged write is not a lower draw.** A device that ignores its setting reads it back like a sound one, and only its sensor differs ([entry](enforced-before-sensors.md)).
- **No reading is not a good reading.** A pause, a restart, a takeover, a move and a short silence each made a doubt vanish ([1](no-reading-is-no-proof.md), [2](cuts-that-no-sensor-confirmed.md)).
- **A rule that each kind of request must remember gets forgotten.** The wait for sensors was added to caps, then to floors and loads, then to [`node on`](enforced-before-sensors-again.md), then to ramps.
  Comparing what is asked of each node before and after [replaced such a list](undone-change-enforced.md) with one rule.
- **Add up the time; do not ask for an unbroken run.** "A second of high readings in a row" never comes from [a job that dips](swinging-overdraw.md).
- **Delay the word and not the watts.** Making every handover wait for a sensor would have slowed the main job for the sake of a message.
- **One word needs one rule.** Outcomes learned to wait for sensors while `status`, the page and the metrics [each went by the ledger](shown-before-sensors.md).
- **Count in readings, and not in seconds.** A memory of 250 ms [holds nothing](short-dip-on-slow-sensor.md) on a sensor that reads once a second.
