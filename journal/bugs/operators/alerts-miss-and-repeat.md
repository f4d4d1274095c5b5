# A broken cap paged nobody, and healthy states did

Found by an independent test of alerts, by a model.

**How it showed.** Floors 27 kW over the ceiling raised no alert (`floors-over-cap-never-pages`). A stuck lowering paged twice, a punctual ramp was overdue, and a job's own maximum counted as stranded watts (`stuck-lowering-pages-twice`, `punctual-ramp-called-overdue`, `job-maximum-raises-stranded-alert`). A second cluster restarted alerts (`second-cluster-restarts-alerts`). Held watts hid an unmet minimum, and falls of 48 nodes at a time left no trace (`held-watts-hide-unmet-minimum`, `gradual-fall-not-in-history`).

**Cause.** Each rule was tested alone. A ramp's age was counted from its start, minimums were compared with a headroom that included held watts, and only falls within 2 s were added up.

**Fix.** Floors have their own alert, and each of the three alerts about the ceiling gives way to the one before. A pending cap records when its ramp arrived. Small falls are told once they come to 64 nodes. Telling clusters apart by all their labels alone was rejected, since a label for each root would then keep a dead leader's alerts.

**Test.** Four cases in `alerts_test.yml`, `answers_test.go` in `overview`, and `TestHeldWattsLeaveLessForMinimums`.

**Cost.** A few nodes that keep losing their leases now raise a ticket.
