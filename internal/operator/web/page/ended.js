// The search among jobs that have ended.
import { count, counted, localTimes, when } from "../plot/format.js";
import { byId, element, number, setRows, setText, userText } from "./dom.js";
import { periodOf } from "./history.js";
import { shortJobLabel } from "./jobs.js";
import { duration, measured, RECORDS_MS, share } from "./past.js";

const FIRST_ROWS = 50;
const MOST_ROWS = 1000;

/** @param {import("./api.js").Client} client @param {(id: string) => void} onSelect */
export async function loadEnded(client, onSelect) {
  const typed = (/** @type {string} */ field) => element(`ended-${field}`, HTMLInputElement).value.trim();
  const period = periodOf("ended");
  const limit = period.since ? MOST_ROWS : FIRST_ROWS;
  const query = new URLSearchParams({ name: typed("name"), user: typed("user"), account: typed("account"), limit: String(limit), ...period });
  /** @type {import("./types").EndedJobs} */
  const list = await client.call(`/v1/ended?${query}`, { waitMs: RECORDS_MS });
  setText(byId("ended-note"), [
    list.next ? `the last ${count(limit)}; narrow the search, or see wattlease job ended` : counted(list.jobs.length, "job"),
    list.oldest && `none is kept from before ${when(`${list.oldest}T00:00Z`)}`,
    ...(list.lost ?? []).map((lost) => localTimes(lost.text)),
  ].filter(Boolean).join("; "));
  setRows(byId("ended"), list.jobs.map((job) => ({
    key: `${job.started} ${job.id}`,
    cells: [
      userText(shortJobLabel(job.id, job.name), () => onSelect(job.id)),
      userText(job.user ?? "–"),
      userText(job.account ?? "–"),
      number((job.end_guessed ? "after " : "") + when(job.ended)),
      number(count(job.nodes)),
      number(duration((Date.parse(job.ended) - Date.parse(job.started)) / 1000)),
      number(measured(job)),
      number(share(job.throttled_s, job.measured_s)),
    ],
  })));
}
