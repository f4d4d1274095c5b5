# The preview of `ramp set` said that no job would lose power

A ramp holds a node where it last dipped. The preview's model shared out present wants and had no ramp, so a job that went on to lose half was shown losing nothing.

A note alone would have been true, but gives no figure and names no job. The root had no data for more: a reading was one instant. So managers now keep each node's last dip,
with the level before it, and readings carry both. That costs 3 bytes for a steady node, and only while someone looks. The level before is needed because a preview may be taken during a dip.

For `ramp-preview-hides-loss` the preview says 198.4 kW to 89.8 kW. The settings 22 s after the change summed to 94.1 kW.

Dips that are over 5 minutes old, or yet to come, are not in the figure, so the first `ramp set` also gives a note.
