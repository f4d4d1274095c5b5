// The lists of jobs and of past changes.
import { count, counted, timeOfDay, watts } from "../plot/format.js";
import { byId, element, number, setRows, setText, userText } from "./dom.js";
import { drawOf } from "./readings.js";

const JOB_ROWS = 50;

/** @param {string} id @param {string} [name] */
export const jobLabel = (id, name) => (name && name !== id ? `${id} ${name}` : id);

/** @param {string} time */
export function when(time) {
  const date = new Date(time);
  const today = date.toDateString() === new Date().toDateString();
  return today ? timeOfDay(date) : `${date.toLocaleDateString("en-GB", { dateStyle: "medium" })} ${timeOfDay(date)}`;
}

/**
 * Jobs go by size and not by how throttled they are, which would shuffle the rows under the pointer.
 * @param {import("./types").Job[]} jobs
 * @param {(id: string) => void} onSelect
 */
export function showJobs(jobs, onSelect) {
  const throttled = jobs.filter((job) => job.throttled > 0);
  const listed = element("all-jobs", HTMLInputElement).checked ? jobs : throttled;
  const cut = listed.length > JOB_ROWS ? `; the largest ${JOB_ROWS} are listed` : "";
  setText(byId("jobs-note"), `${count(throttled.length)} of ${counted(jobs.length, "job")}${cut}`);
  setRows(byId("jobs"), listed.toSorted((a, b) => b.nodes - a.nodes || a.id.localeCompare(b.id)).slice(0, JOB_ROWS).map((job) => ({
    key: job.id,
    cells: [
      userText(jobLabel(job.id, job.name), () => onSelect(job.id)),
      job.pinned ? `${job.priority} (pinned)` : job.priority,
      number(`${count(job.throttled)} of ${count(job.nodes)}`),
      number(drawOf(job)),
      number(watts(job.setting_w / Math.max(job.nodes, 1))),
    ],
  })));
}

/** @param {import("./types").Entry[]} entries @param {import("./types").Pending[]} pending @param {number} limit */
export function showHistory(entries, pending, limit) {
  const waiting = new Set(pending.map((change) => change.revision));
  setText(byId("history-note"), entries.length >= limit ? `the last ${limit}` : counted(entries.length, "line"));
  setRows(byId("history"), entries.map((entry) => ({
    key: `${entry.revision} ${entry.summary}`,
    cells: [
      { text: when(entry.time), className: "muted" },
      entry.actor,
      userText(entry.summary + (entry.was ? ` (was ${entry.was})` : "") + (entry.reason ? `: “${entry.reason}”` : "")),
      outcome(entry, waiting.has(entry.revision)),
    ],
  })));
}

/** @param {import("./types").Entry} entry @param {boolean} pending @returns {import("./dom.js").Cell} */
function outcome(entry, pending) {
  if (entry.event) return { text: entry.action, className: entry.action === "fall" ? "bad" : "muted" };
  if (entry.refusal) return { text: `refused: ${entry.refusal}`, className: "bad text" };
  if (entry.replaced_by) return { text: `replaced by revision ${entry.replaced_by} before it took effect`, className: "bad text" };
  return pending ? { text: "saved, not yet enforced", className: "bad" } : "saved";
}
