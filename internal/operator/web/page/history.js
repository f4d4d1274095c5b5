// Operators' requests and the cluster's own events.
import { count, counted, when } from "../plot/format.js";
import { byId, element, setRows, setText, userText } from "./dom.js";

/** How many lines are listed: of all time, and of a chosen period. */
const LATEST_ROWS = 50;
const PERIOD_ROWS = 500;

const HOUR_MS = 3600000;

/** @param {import("./api.js").Client} client @param {import("./types").Pending[]} pending */
export async function loadHistory(client, pending) {
  const hours = Number(element("history-hours", HTMLSelectElement).value);
  const limit = hours ? PERIOD_ROWS : LATEST_ROWS;
  const query = new URLSearchParams({ limit: String(limit), who: element("history-who", HTMLInputElement).value.trim() });
  if (hours) query.set("since", new Date(Date.now() - hours * HOUR_MS).toISOString());
  /** @type {import("./types").Entry[]} */
  const entries = await client.call(`/v1/history?${query}`);
  const waiting = new Set(pending.map((change) => change.revision));
  setText(byId("history-note"), entries.length >= limit ? `the last ${count(limit)}` : counted(entries.length, "line"));
  setRows(byId("history"), entries.map((entry) => ({
    key: `${entry.revision} ${entry.summary}`,
    cells: [
      { text: when(entry.time), className: "muted" },
      entry.actor,
      userText(describe(entry)),
      outcome(entry, waiting.has(entry.revision)),
    ],
  })));
}

/** @param {import("./types").Entry} entry */
function describe({ summary, was, reason, refusal, replaced_by: replacedBy }) {
  return [
    summary,
    was && ` (was ${was})`,
    reason && `: “${reason}”`,
    refusal && `. Refused: ${refusal}`,
    replacedBy && `. Revision ${replacedBy} replaced it before it took effect`,
  ].filter(Boolean).join("");
}

/** @param {import("./types").Entry} entry @param {boolean} pending @returns {import("./dom.js").Cell} */
function outcome(entry, pending) {
  if (entry.event) return { text: entry.action, className: entry.action === "fall" ? "bad" : "muted" };
  if (entry.refusal) return { text: "refused", className: "bad" };
  if (entry.missed) return { text: "missed", className: "bad" };
  if (entry.replaced_by) return { text: "replaced", className: "bad" };
  return pending ? { text: "not yet enforced", className: "bad" } : "saved";
}
