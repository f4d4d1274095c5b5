// What the page loads and how often, and which part shows it.
import { zonedTime } from "../plot/format.js";
import { ChangeDialog } from "./change.js";
import { Chart } from "./chart.js";
import { CircuitTree } from "./circuits.js";
import { Detail } from "./detail.js";
import { byId, setText } from "./dom.js";
import { Feed } from "./feed.js";
import { showHalls } from "./halls.js";
import { loadHistory } from "./history.js";
import { showJobs } from "./jobs.js";
import { changedLimit, removedLimit } from "./limitform.js";
import { NodeMap } from "./map.js";
import { loadUsage } from "./past.js";
import { loadKeptLimits, PastChart } from "./power.js";
import { compareNoticeWith } from "./progress.js";
import { offerSearch } from "./search.js";
import { showSchedule } from "./schedule.js";
import { showStatus, showThrottled } from "./status.js";

/** The map is refreshed less often on a large machine, so that one page reads at most this many nodes a second. So are the circuits. */
const NODES_A_SECOND = 20000;
const CIRCUITS_A_SECOND = 2000;

/**
 * @param {import("./api.js").Client} client
 * @param {boolean} mayChange
 * @param {(error: unknown) => void} onError
 */
export function startDashboard(client, mayChange, onError) {
  byId("dashboard").hidden = false;
  /** @type {import("./types").Status | undefined} */
  let status;
  /** @type {import("./types").Job[]} */
  let jobs = [];

  /** @param {string} name @param {import("./types").Kind} [kind] @param {import("./types").JobReport} [run] */
  const select = (name, kind, run) => {
    detail.choose(name, kind, run);
    dialog?.offerLimit(undefined); // until the new subject has loaded
    dialog?.offerRange(undefined);
    detailFeed.refresh();
  };
  /** Returns once the page has a status that was asked for after this call. */
  const refreshAll = () => {
    feeds.slice(1).forEach((feed) => feed.refresh());
    return statusFeed.reloaded();
  };
  const chart = new Chart();
  const map = new NodeMap(select);
  const tree = new CircuitTree((name) => selectBelow(name, "circuit"));
  const detail = new Detail(client, map, () => ({ jobs, circuits: tree.all }), select);
  const dialog = mayChange ? new ChangeDialog(client, refreshAll) : undefined;
  /** The lists are under the map, which may be out of sight. @type {typeof select} */
  const selectBelow = (name, kind, run) => {
    select(name, kind, run);
    byId("map-title").scrollIntoView({ block: "nearest" });
  };
  const listJobs = () => showJobs(jobs, (id) => selectBelow(id, "job"));
  byId("all-jobs").onchange = listJobs;

  const statusFeed = new Feed("status", 1000, async () => {
    const first = !status;
    status = /** @type {import("./types").Status} */ (await client.call("/v1/status"));
    showStatus(status);
    showHalls(status);
    showSchedule(status, dialog && { change: (l) => dialog.open(changedLimit(l)), remove: (l) => dialog.open(removedLimit(l)) });
    compareNoticeWith(status);
    dialog?.offerCap(status);
    circuitFeed.everyMs = 1000 * Math.max(2, status.circuits / CIRCUITS_A_SECOND);
    mapFeed.everyMs = 1000 * Math.max(2, status.nodes / NODES_A_SECOND);
    if (status.is_site) feeds = feeds.filter((feed) => !["map", "details", "jobs", "usage"].includes(feed.name));
    if (first) feeds.slice(1).forEach((feed) => feed.refresh());
    return status.time;
  }, onError);
  const mapFeed = new Feed("map", 2000, async () => {
    /** @type {import("./types").Readings} */
    const readings = await client.call("/v1/readings");
    map.setRange(readings.min_w, readings.max_w);
    map.show(readings.enclaves);
    showThrottled(readings.enclaves, status);
    return readings.time;
  }, onError);
  const detailFeed = new Feed("details", 2000, async () => {
    await detail.load();
    dialog?.offerLimit(detail.circuit);
    dialog?.offerRange(detail.job);
  }, onError);
  const circuitFeed = new Feed("circuits", 2000, async () => {
    /** @type {{time?: string, circuits: import("./types").Circuit[]}} */
    const answer = status?.circuits ? await client.call("/v1/circuits") : { circuits: [] };
    tree.show(answer.circuits);
    return answer.time;
  }, onError);
  const historyFeed = new Feed("history", 2000, () => loadHistory(client, status?.pending ?? []), onError);
  byId("history-who").oninput = byId("history-hours").onchange = () => historyFeed.refresh();
  const usageFeed = new Feed("usage", 30000, () => loadUsage(client), onError);
  byId("usage-by").onchange = byId("usage-days").onchange = () => usageFeed.refresh();
  const pastChart = new PastChart();
  const pastFeed = new Feed("past draw", 30000, () => pastChart.load(client), onError);
  byId("span").addEventListener("change", () => pastFeed.refresh());
  offerSearch(client, (run) => selectBelow(run.id, "job", run));
  let feeds = [
    statusFeed,
    mapFeed,
    circuitFeed,
    detailFeed,
    new Feed("plot", 1000, async () => chart.add(await client.call(`/v1/series?since_ms=${chart.newestMs}`)), onError),
    new Feed("jobs", 2000, async () => {
      jobs = /** @type {{jobs: import("./types").Job[]}} */ (await client.call("/v1/jobs")).jobs;
      listJobs();
    }, onError),
    historyFeed,
    usageFeed,
    pastFeed,
    new Feed("kept limits", 5000, () => loadKeptLimits(client), onError),
  ];
  statusFeed.refresh();
  setInterval(() => {
    if (status || statusFeed.stale) showFreshness(statusFeed, feeds);
  }, 250);
}

/** @param {Feed} statusFeed @param {Feed[]} feeds */
export function showFreshness(statusFeed, feeds) {
  const stale = feeds.filter((feed) => feed.stale);
  byId("dashboard").classList.toggle("stale", statusFeed.stale);
  document.title = stale.length ? "Stale · wattlease" : "wattlease";
  if (!stale.length) {
    setText(byId("freshness"), "Live", "good");
    return setText(byId("stale"), "");
  }
  const since = Math.min(...stale.map((feed) => feed.freshAt));
  const what = statusFeed.stale ? "This page has" : `These parts (${stale.map((feed) => feed.name).join(", ")}) have`;
  const why = stale.find((feed) => feed.problem)?.problem ?? "";
  setText(byId("freshness"), `Stale for ${Math.round((Date.now() - since) / 1000)} s`, "bad");
  setText(byId("stale"), `${what} had no new data since ${zonedTime(new Date(since))}. ${why} Still trying.`);
}
