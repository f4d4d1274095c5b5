// Operators' requests and the cluster's own events.
import { count, counted, localTimes, when } from "../plot/format.js";
import { byId, element, setRows, setText, userText } from "./dom.js";

/** How many lines are listed: of all time, and of a chosen period. */
const LATEST_ROWS = 50;
const PERIOD_ROWS = 500;

const HOUR_MS = 3600000;

/**
 * Returns a section's period, for a query: the chosen number of hours up to the chosen end, or up to now.
 * @param {string} section
 * @returns {{since?: string, until?: string}}
 */
export function periodOf(section) {
  const hours = Number(element(`${section}-hours`, HTMLSelectElement).value);
  const until = new Date(element(`${section}-until`, HTMLInputElement).value).getTime();
  const iso = (/** @type {number} */ ms) => new Date(ms).toISOString();
  return { ...(hours > 0 && { since: iso((until > 0 ? until : Date.now()) - hours * HOUR_MS) }), ...(until > 0 && { until: iso(until) }) };
}

/** @param {import("./api.js").Client} client @param {import("./types").Pending[]} pending */
export async function loadHistory(client, pending) {
  const period = periodOf("history");
  const limit = period.since ? PERIOD_ROWS : LATEST_ROWS;
  const query = new URLSearchParams({ limit: String(limit), who: element("history-who", HTMLInputElement).value.trim(), ...period });
  /** @type {import("./types").Entry[]} */
  const entries = await client.call(`/v1/history?${query}`);
  const waiting = new Set(pending.map((change) => change.revision));
  setText(byId("history-note"), entries.length >= limit ? `the last ${count(limit)}` : counted(entries.length, "line"));
  setRows(byId("history"), entries.map((entry) => ({
    key: `${entry.revision} ${entry.summary}`,
    cells: [
      { text: when(entry.time), className: "muted" },
      { text: entry.actor, className: "name" },
      userText(`${entry.revision}: ${describe(entry)}`),
      outcome(entry, waiting.has(entry.revision)),
    ],
  })));
}

/** @param {import("./types").Entry} entry */
export function describe({ summary, was, reason, refusal, replaced_by: replacedBy }) {
  return [
    localTimes(summary),
    was && ` (was ${localTimes(was)})`,
    reason && `: “${reason}”`,
    refusal && `. Refused: ${localTimes(refusal)}`,
    replacedBy && `. Revision ${replacedBy} replaced it before it took effect`,
  ].filter(Boolean).join("");
}

/** @param {import("./types").Entry} entry @param {boolean} pending @returns {import("./dom.js").Cell} */
function outcome(entry, pending) {
  if (entry.event) return { text: entry.action, className: entry.action === "fall" ? "bad" : "muted" };
  if (entry.refusal) return { text: "refused", className: "bad" };
  if (entry.replaced_by) return { text: "replaced", className: "bad" };
  if (entry.advisory) return "advisory";
  return pending ? { text: "not yet enforced", className: "bad" } : "saved";
}
