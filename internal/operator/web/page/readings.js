// Readings in words. What no sensor has read is unknown, never zero.
import { watts } from "../plot/format.js";

/** @param {number | null} w */
export const wattsOrUnknown = (w) => (w === null ? "unknown" : watts(w));

/** A range where some nodes do not answer. @param {import("./types").Usage} usage */
export function drawOf({ draw_w: most, unmeasured_w: unmeasured }) {
  if (!unmeasured) return watts(most);
  return unmeasured === most ? `at most ${watts(most)}` : `${watts(most - unmeasured)} to ${watts(most)}`;
}

/** What is left under a circuit's limit. @param {import("./types").Circuit} circuit */
export const marginOf = (circuit) => `${circuit.unmeasured_w ? "at least " : ""}${watts(circuit.margin_w)}`;

/** That of a meter which sees the nodes too, unless it is silent. @param {import("./types").Status} s */
export const meterReading = (s) => s.loads.find((l) => l.meter?.includes_nodes && !l.silent)?.meter?.reading_w;
