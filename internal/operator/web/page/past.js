// What a job got, and the sums over ended jobs.
import { count, counted, exactWatts, watts, when } from "../plot/format.js";
import { byId, element, number, setRows, setText, shorten, userText } from "./dom.js";

const USAGE_ROWS = 50;

/** @param {number | null} joules */
export function energy(joules) {
  if (joules === null) return "unknown";
  const wattHours = joules / 3600;
  return Math.abs(wattHours) < 10 ? `${wattHours.toFixed(1)} Wh` : `${watts(wattHours)}h`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(1)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {import("./types").JobReport} job @returns {Record<string, import("./dom.js").Cell>} */
export function jobFacts(job) {
  const { user, account, qos, partition, mean_draw_w: mean, peak_draw_w: peak } = job;
  const holds = job.throttled_by.map((hold) => `${duration(hold.seconds)} by ${hold.text}`).join("; ");
  const atLeast = job.gap_s > 0 && job.energy_j !== null ? "at least " : "";
  return {
    Priority: job.priority,
    ...(job.min_w && { Minimum: `${exactWatts(job.min_w)} a node` }),
    ...(job.max_w && { Maximum: `${exactWatts(job.max_w)} a node` }),
    ...(user && { User: userText(user) }),
    ...(account && { Account: userText(account) }),
    ...(qos && { QOS: userText(qos) }),
    ...(partition && { Partition: userText(partition) }),
    Started: when(job.started),
    ...(job.ended && { Ended: (job.end_guessed ? "after " : "") + when(job.ended) }),
    Energy: atLeast + energy(job.energy_j) + (job.measured_s > 0 ? ` in ${duration(job.measured_s)}` : "") + (job.corrected ? " (corrected)" : ""),
    ...(job.shared_s && { Shared: `for ${duration(job.shared_s)}, its energy, mean and peak are its share of nodes that other jobs had too` }),
    ...(job.gap_s > 0 && { Gap: { text: `${duration(job.gap_s)} not measured`, className: "bad" } }),
    ...(job.unwitnessed_s > 0 && { Unwitnessed: `${duration(job.unwitnessed_s)} of the gap, which is no node time` }),
    ...(mean !== null && peak !== null && { "Mean, peak": `${watts(mean)}, ${watts(peak)}` }),
    ...(holds && { Throttled: userText(holds) }),
    ...(Boolean(job.withheld_j) && { Withheld: `between 0 and ${energy(job.withheld_j)}` }),
    ...(job.earlier && { Earlier: `${counted(job.earlier.length, "run")}, not counted here` }),
    Members: userText(shorten(job.members)),
  };
}

/** @param {number} part @param {number} whole */
export function share(part, whole) {
  if (!part) return "–";
  return part < whole / 1000 ? "<0.1%" : `${(100 * part / whole).toFixed(1)}%`;
}

/** The days that are chosen, as the API takes them. @returns {Record<string, string>} */
function usageDays() {
  const choice = element("usage-days", HTMLSelectElement).value;
  const daysAgo = (/** @type {number} */ days) => new Date(Date.now() - days * 86400000).toISOString().slice(0, 10);
  if (choice === "last") return { until: daysAgo(new Date().getUTCDate()) };
  return choice === "0" ? {} : { since: daysAgo(Number(choice) - 1) };
}

/** @param {import("./api.js").Client} client */
export async function loadUsage(client) {
  const by = element("usage-by", HTMLSelectElement).value;
  /** @type {import("./types").UsageReport} */
  const report = await client.call(`/v1/usage?${new URLSearchParams({ by, ...usageDays() })}`);
  const { rows, machine_j: machine, machine_unmeasured_s: unmeasured } = report;
  const total = totalOf(rows);
  setText(byId("usage-note"), [
    `jobs that ended from ${report.since} to ${report.until}, UTC`,
    rows.length > USAGE_ROWS && `the first ${USAGE_ROWS} of ${count(rows.length)}`,
    report.incomplete && "some may be missing, as some days had too many users to keep apart",
    report.lost && "some may be missing, as records were lost",
    unmeasured >= 1 && `the total leaves out ${duration(unmeasured)} that nobody measured`,
    total.unwitnessed_node_s > 0 && `node time leaves out ${duration(total.unwitnessed_node_s)} that nothing witnessed after a restore`,
  ].filter(Boolean).join("; "));
  setRows(byId("usage"), rows.slice(0, USAGE_ROWS).map((row) => ({
    key: row.others ? "others" : `name ${row.name}`,
    cells: usageCells(row.name ? userText(row.name) : { text: row.others ? "others" : "none given", className: "muted" }, row),
  })));
  setRows(byId("usage-total"), machine
    ? [
      { key: "outside", cells: ["Outside ended jobs", "", number(energy(report.outside_jobs_j)), "", "", ""] },
      { key: "total", cells: usageCells("Total", total).with(2, number(energy(machine))) },
    ]
    : [{ key: "jobs", cells: usageCells("All ended jobs", total) }]);
}

/** @param {import("./dom.js").Cell} name @param {import("./types").UsageRow} row @returns {import("./dom.js").Cell[]} */
function usageCells(name, row) {
  const unmeasured = row.gap_node_s - (row.unwitnessed_node_s || 0);
  return [
    name,
    number(count(row.jobs)),
    number((row.gap_node_s > 0 && row.energy_j !== null ? "≥ " : "") + energy(row.energy_j)),
    number(share(row.throttled_node_s, row.node_s)),
    number(energy(row.withheld_j)),
    { text: share(unmeasured, row.node_s), className: unmeasured > 0 ? "number bad" : "number" },
  ];
}

/** @param {import("./types").UsageRow[]} rows @returns {import("./types").UsageRow} */
function totalOf(rows) {
  const sum = (/** @type {Exclude<keyof import("./types").UsageRow, "name" | "others">} */ field) => rows.reduce((all, row) => all + (row[field] ?? 0), 0);
  return {
    name: "", jobs: sum("jobs"), energy_j: sum("energy_j"), withheld_j: sum("withheld_j"),
    node_s: sum("node_s"), throttled_node_s: sum("throttled_node_s"), gap_node_s: sum("gap_node_s"), unwitnessed_node_s: sum("unwitnessed_node_s"),
  };
}
