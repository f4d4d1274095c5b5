// What a job got, and the sums over ended jobs.
import { count, counted, localTimes, watts, when } from "../plot/format.js";
import { byId, element, number, setRows, setText, shorten, userText } from "./dom.js";

const USAGE_ROWS = 50;

/** How long a root may hold an answer from its records, for the last counts of a job or to copy the other roots'. */
export const RECORDS_MS = 8000;

/** @param {number | null} joules */
function energy(joules) {
  if (joules === null) return "unknown";
  const wattHours = joules / 3600;
  return wattHours < 10 ? `${wattHours.toFixed(1)} Wh` : `${watts(wattHours)}h`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {{ energy_j: number | null, gap_s: number }} runs */
export function measured(runs) {
  return (runs.gap_s > 0 && runs.energy_j !== null ? "≥ " : "") + energy(runs.energy_j);
}

/** @param {import("./types").JobReport} job */
function withheld({ withheld_j: estimate, withheld_range: range }) {
  return range ? `${energy(range.least_j)} to ${energy(range.most_j)}; the estimate is ${energy(estimate)}` : `roughly ${energy(estimate)}`;
}

/** @param {import("./types").JobReport} job @returns {Record<string, import("./dom.js").Cell>} */
export function jobFacts(job) {
  const { user, account, qos, partition, mean_draw_w: mean, peak_draw_w: peak } = job;
  const holds = job.throttled_by.map((hold) => `${duration(hold.seconds)} by ${hold.text}`).join("; ");
  return {
    Priority: job.priority,
    ...(user && { User: userText(user) }),
    ...(account && { Account: userText(account) }),
    ...(qos && { QOS: userText(qos) }),
    ...(partition && { Partition: userText(partition) }),
    Started: when(job.started),
    ...(job.ended && { Ended: (job.end_guessed ? "after " : "") + when(job.ended) }),
    Energy: measured(job) + (job.measured_s > 0 ? ` in ${duration(job.measured_s)}` : ""),
    ...(job.gap_s > 0 && { Gap: { text: `${duration(job.gap_s)} not measured`, className: "bad" } }),
    ...(mean !== null && peak !== null && { "Mean, peak": `${watts(mean)}, ${watts(peak)}` }),
    ...(holds && !job.ended && { Throttled: userText(holds) }), // for one that has ended, the answer of why says that
    ...(holds && { Withheld: withheld(job) }),
    ...(job.would_withhold_j ? { "In shadow": `enforcing would have withheld ${energy(job.would_withhold_j)}` } : {}),
    ...(job.total && { [`All ${counted(job.runs ?? 0, "run")}`]: measured(job.total) }),
    Members: userText(shorten(job.members)),
  };
}

/** @param {number} part @param {number} whole */
export function share(part, whole) {
  if (!part) return "–";
  return part < whole / 1000 ? "<0.1%" : `${(100 * part / whole).toFixed(1)}%`;
}

/** @param {import("./api.js").Client} client */
export async function loadUsage(client) {
  const by = element("usage-by", HTMLSelectElement).value;
  const days = Number(element("usage-days", HTMLSelectElement).value);
  const since = new Date(Date.now() - (days - 1) * 86400000).toISOString().slice(0, 10);
  /** @type {import("./types").UsageReport} */
  const report = await client.call(`/v1/usage?${new URLSearchParams({ by, ...(days > 0 && { since }) })}`, { waitMs: RECORDS_MS });
  const lost = (report.lost ?? []).map((period) => `; ${localTimes(period.text)}`).join("");
  const cut = report.rows.length > USAGE_ROWS ? `; the first ${USAGE_ROWS} of ${count(report.rows.length)}` : "";
  setText(byId("usage-note"), `jobs that ended since ${when(`${report.since}T00:00Z`)}${cut}${lost}`);
  const rows = report.rows.slice(0, USAGE_ROWS).map((row) => usageRow(row, row.others ? "others" : "none given"));
  // The list may scroll, so the sums are first. An older root has none.
  setRows(byId("usage"), report.total ? [usageRow(report.total, "total"), usageRow(report.idle, "idle nodes"), ...rows] : rows);
}

/** @param {import("./types").UsageRow} row @param {string} label For one that has no name. @returns {import("./dom.js").Row} */
function usageRow(row, label) {
  return {
    key: row.name ? `name ${row.name}` : label,
    cells: [
      row.name ? userText(row.name) : { text: label, className: "muted" },
      number(count(row.jobs)),
      number(measured({ energy_j: row.energy_j, gap_s: row.gap_node_s })),
      number(share(row.throttled_node_s, row.node_s)),
      number(energy(row.withheld_j) + (row.would_withhold_j ? `, and ${energy(row.would_withhold_j)} more if enforcing` : "")),
      { text: share(row.gap_node_s, row.node_s), className: row.gap_node_s > 0 ? "number bad" : "number" },
    ],
  };
}
