// The list of jobs.
import { count, counted, watts } from "../plot/format.js";
import { byId, element, number, setRows, setText, shorten, userText } from "./dom.js";
import { drawOf } from "./readings.js";

const JOB_ROWS = 50;

/** @param {string} id @param {string} [name] */
export const jobLabel = (id, name) => (name && name !== id ? `${id} ${name}` : id);

/** For a row of a table, which one long name would fill. @param {string} id @param {string} [name] */
export const shortJobLabel = (id, name) => shorten(jobLabel(id, name), 40);

/**
 * Jobs go by size and not by how throttled they are, which would shuffle the rows under the pointer.
 * @param {import("./types").Job[]} jobs
 * @param {(id: string) => void} onSelect
 */
export function showJobs(jobs, onSelect) {
  const throttled = jobs.filter((job) => job.throttled > 0);
  const all = element("all-jobs", HTMLInputElement).checked;
  const listed = all ? jobs : throttled;
  const cut = listed.length > JOB_ROWS ? `; the largest ${JOB_ROWS} are listed` : "";
  const silent = throttled.filter((job) => !job.answering).length;
  const unknown = silent ? `, and perhaps ${count(silent)} whose nodes are all silent` : "";
  setText(byId("jobs-note"), `${all ? "throttled: " : ""}${count(throttled.length - silent)} of ${counted(jobs.length, "job")}${unknown}${cut}`);
  setRows(byId("jobs"), listed.toSorted((a, b) => b.nodes - a.nodes || a.id.localeCompare(b.id)).slice(0, JOB_ROWS).map((job) => ({
    key: job.id,
    cells: [
      userText(shortJobLabel(job.id, job.name), () => onSelect(job.id)),
      job.pinned ? `${job.priority} (pinned)` : job.priority,
      number(job.answering ? `${count(job.throttled)} of ${count(job.nodes)}` : `${count(job.nodes)} silent`),
      number(drawOf(job)),
      number(watts(job.setting_w / Math.max(job.nodes, 1))),
    ],
  })));
}
